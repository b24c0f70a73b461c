package index

import (
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	// ReasonProxyLost is that of the event.Close which the feed adds for a session that ended with its proxy.
	ReasonProxyLost = "proxy_lost"
	// maxLateCloseDelay bounds the time for which a lost proxy can still log a session's close.
	maxLateCloseDelay = 24 * time.Hour
	// maxClosedCount bounds the size of a Position.
	maxClosedCount = 20_000
)

// lossHistory identifies the sessions of lost proxies whose close a consumer has read,
// independently of an index. Its maps are replaced, never modified.
type lossHistory struct {
	// Times is as in proxyLosses.
	Times map[string]time.Time `json:"times,omitempty"`
	// Closed maps the recent ones to the Unix time of their loss.
	Closed map[record.SessionID]int64 `json:"closed,omitempty"`
}

// isLateClose reports whether a lost proxy has logged the activity at its return, and so after the session's end.
func (a Activity) isLateClose() bool {
	details, _ := a.Event.(event.Close)
	return details.Reason == ReasonProxyLost && a.Sequence > 0
}

// isCorrectedClose reports whether activity gives another reason for a close that closeSessions has returned.
func (h *lossHistory) isCorrectedClose(activity Activity) bool {
	_, isClose := activity.Event.(event.Close)
	return isClose && h.Closed[activity.SessionID] != 0 && !activity.isLateClose()
}

// dropRepeatedCloses removes those of a proxy that was only paused or cut off. A close
// that accompanies a migration is the successor's, or void.
func (h *lossHistory) dropRepeatedCloses(activities []Activity) []Activity {
	hasMoved := make(map[record.SessionID]bool)
	for _, activity := range activities {
		if _, isMigration := activity.Event.(event.Migration); isMigration {
			hasMoved[activity.SessionID] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(activities), func(activity Activity) bool {
		return activity.isLateClose() && h.Closed[activity.SessionID] != 0 && !hasMoved[activity.SessionID]
	})
}

// closeSessions returns a close for each session that losses have ended since the last call.
func (h *lossHistory) closeSessions(t *transaction, losses *proxyLosses) (closes []Activity) {
	previous, limit := proxyLosses{Times: h.Times}, time.Now().Add(-maxLateCloseDelay).Unix()
	next := lossHistory{Times: make(map[string]time.Time), Closed: make(map[record.SessionID]int64)}
	maps.Copy(next.Times, h.Times)
	maps.Copy(next.Closed, h.Closed)
	maps.DeleteFunc(next.Closed, func(_ record.SessionID, lossTime int64) bool { return lossTime < limit })
	for proxy, lossTime := range losses.Times {
		if !lossTime.After(h.Times[proxy]) {
			continue
		}
		next.Times[proxy] = lossTime
		t.visitSessions(Filter{conditions: []condition{requireTerm(termLostProxy, proxy)}}, func(state sessionState) {
			if !state.ProxyLost || state.Proxy != proxy || previous.coversSession(&state) || !losses.coversSession(&state) {
				return
			}
			closes = append(closes, Activity{SessionID: state.ID, Time: t.findLastTime(state), Event: event.Close{Reason: ReasonProxyLost}})
			if len(next.Closed) < maxClosedCount {
				next.Closed[state.ID] = lossTime.Unix()
			}
		})
	}
	*h = next
	return closes
}

// findLastTime includes the session's uploads, which its close must follow.
func (t *transaction) findLastTime(state sessionState) time.Time {
	lastTime := state.EndTime
	for _, file := range t.listFiles(state.ID) {
		if file.Time.After(lastTime) {
			lastTime = file.Time
		}
	}
	return lastTime
}
