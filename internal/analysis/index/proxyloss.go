package index

import (
	"cmp"
	"slices"
	"time"

	"decoysplice/internal/protocol/event"
)

// proxyLossKeyPrefix and a proxy's name are the key of its latest event.ProxyLoss.Before.
const proxyLossKeyPrefix = "proxy_loss:"

// proxyLosses caches those times during a transaction.
type proxyLosses map[string]time.Time

func (l proxyLosses) getLossTime(t *transaction, proxy string) time.Time {
	lossTime, isCached := l[proxy]
	if !isCached {
		t.loadState(proxyLossKeyPrefix+proxy, &lossTime)
		l[proxy] = lossTime
	}
	return lossTime
}

// addLoss reports whether loss can end further sessions.
func (l proxyLosses) addLoss(t *transaction, loss event.ProxyLoss) (isNew bool) {
	isNew = loss.Before.After(l.getLossTime(t, loss.Proxy))
	if isNew {
		l[loss.Proxy] = loss.Before
		t.saveState(proxyLossKeyPrefix+loss.Proxy, loss.Before)
	}
	return isNew
}

// applyToSession ends a session without a close if its proxy is lost. It opens the
// session again if a migration turns out to have saved it.
func (l proxyLosses) applyToSession(t *transaction, state *sessionState) (terms []term) {
	if state.StartTime.IsZero() || !state.EndTime.IsZero() && !state.ProxyLost {
		return nil
	}
	if cmp.Or(state.MigrationTime, state.StartTime).Before(l.getLossTime(t, state.Proxy)) {
		state.EndTime, state.ProxyLost = cmp.Or(state.LastTime, state.StartTime), true
		return []term{newTerm(termClosed, "")}
	}
	if state.ProxyLost {
		t.reopenSession(state)
	}
	return nil
}

// closeLostSessions applies the losses to all open sessions.
func (l proxyLosses) closeLostSessions(t *transaction) {
	postings := postingBuffer{}
	t.visitSessions(Filter{conditions: []condition{excludeTerm(termClosed, "")}}, func(state sessionState) {
		postings.addTerms(state.number, l.applyToSession(t, &state)...)
		if state.ProxyLost {
			t.executeQuery(`UPDATE sessions SET state = ? WHERE number = ?`, t.encodeJSON(state), state.number)
		}
	})
	postings.savePostings(t)
}

// applyEpoch returns activities without the close of a proxy that has lost the session
// to another, and undoes such a close if it has arrived first.
func (t *transaction) applyEpoch(state *sessionState, activities []Activity) []Activity {
	previousEpoch := state.Epoch
	for _, activity := range activities {
		state.Epoch = max(state.Epoch, activity.Epoch)
	}
	if state.Epoch > previousEpoch && !state.EndTime.IsZero() {
		t.reopenSession(state)
	}
	return slices.DeleteFunc(activities, func(activity Activity) bool {
		_, isClose := activity.Event.(event.Close)
		return isClose && activity.Epoch < state.Epoch
	})
}

func (t *transaction) reopenSession(state *sessionState) {
	state.EndTime, state.ProxyLost = time.Time{}, false
	t.removeTerm(state.number, newTerm(termClosed, ""))
}

func (t *transaction) removeTerm(sessionNumber int64, removed term) {
	var members, excluded memberSet
	var encoded []byte
	t.scanRow(`SELECT members FROM postings WHERE block = ? AND term = ?`, []any{sessionNumber / blockSize, []byte(removed)}, &encoded)
	members.addEncoded(encoded)
	excluded.addOffset(uint16(sessionNumber % blockSize))
	members.intersectMembers(&excluded, true)
	t.executeQuery(`UPDATE postings SET members = ? WHERE block = ? AND term = ?`, members.encodeMembers(), sessionNumber/blockSize, []byte(removed))
}
