package index

import (
	"cmp"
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
	// CloseTimes has the time of their close in Unix nanoseconds, unless an earlier build has returned that.
	CloseTimes map[record.SessionID]int64 `json:"close_times,omitempty"`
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
	next := lossHistory{Times: make(map[string]time.Time), Closed: make(map[record.SessionID]int64), CloseTimes: make(map[record.SessionID]int64)}
	maps.Copy(next.Times, h.Times)
	maps.Copy(next.Closed, h.Closed)
	maps.DeleteFunc(next.Closed, func(_ record.SessionID, lossTime int64) bool { return lossTime < limit })
	maps.Copy(next.CloseTimes, h.CloseTimes)
	maps.DeleteFunc(next.CloseTimes, func(id record.SessionID, _ int64) bool { return next.Closed[id] == 0 })
	for proxy, lossTime := range losses.Times {
		if !lossTime.After(h.Times[proxy]) {
			continue
		}
		next.Times[proxy] = lossTime
		t.visitSessions(Filter{conditions: []condition{requireTerm(termLostProxy, proxy)}}, func(state sessionState) {
			if !state.ProxyLost || state.Proxy != proxy || previous.coversSession(&state) || !losses.coversSession(&state) {
				return
			}
			closeTime := t.findLostCloseTime(state)
			closes = append(closes, Activity{SessionID: state.ID, Time: closeTime, Event: event.Close{Reason: ReasonProxyLost}})
			if len(next.Closed) < maxClosedCount {
				next.Closed[state.ID], next.CloseTimes[state.ID] = lossTime.Unix(), closeTime.UnixNano()
			}
		})
	}
	*h = next
	return closes
}

// replaceCloses returns a retraction and a later close for each close in previous that the late
// activity among items has moved. previous is the value of h before items.
func (h *lossHistory) replaceCloses(t *transaction, previous lossHistory, items []FeedItem) (activities []Activity) {
	hasClose := make(map[record.SessionID]bool)
	for _, item := range items {
		if id := item.SessionID; previous.Closed[id] != 0 && previous.CloseTimes[id] != 0 && h.Closed[id] != 0 {
			_, isClose := item.Event.(event.Close)
			hasClose[id] = hasClose[id] || isClose
		}
	}
	losses := proxyLosses{Times: h.Times}
	for _, id := range slices.SortedFunc(maps.Keys(hasClose), record.SessionID.Compare) {
		state, _ := t.findSession(id)
		previousTime, closeTime := time.Unix(0, previous.CloseTimes[id]).UTC(), t.findLostCloseTime(state)
		// The index can have a close with another reason, which a later page returns.
		isCorrected := !state.ProxyLost && closeTime.Equal(state.EndTime)
		if isCorrected || !losses.coversSession(&state) || !closeTime.After(previousTime) {
			continue
		}
		if activities == nil {
			h.CloseTimes = maps.Clone(h.CloseTimes)
		}
		h.CloseTimes[id] = closeTime.UnixNano()
		details := event.Close{Reason: ReasonProxyLost}
		activities = append(activities, Activity{SessionID: id, Time: closeTime, Event: event.Retraction{Time: previousTime, Event: details}})
		if !hasClose[id] {
			activities = append(activities, Activity{SessionID: id, Time: closeTime, Event: details})
		}
	}
	return activities
}

// findLostCloseTime returns the time of the session's close if that has ReasonProxyLost.
func (t *transaction) findLostCloseTime(state sessionState) time.Time {
	state.EndTime = cmp.Or(state.LastTime, state.StartTime)
	return t.findLastTime(state)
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
