package index

import (
	"cmp"
	"context"
	"maps"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol/event"
)

// lossSettleDelay exceeds the time from an event.ProxyLoss until the migrations of the
// sessions that were taken over are durable.
const lossSettleDelay = 2 * time.Second

// proxyLosses summarizes the event.ProxyLoss records.
type proxyLosses struct {
	// Times maps the name of a proxy to its latest event.ProxyLoss.Before.
	Times map[string]time.Time `json:"times"`
	// RecordTime is that of the latest record that has changed Times.
	RecordTime time.Time `json:"record_time"`
}

func (t *transaction) loadLosses() *proxyLosses {
	losses := &proxyLosses{Times: make(map[string]time.Time)}
	t.loadState(proxyLossesKey, losses)
	return losses
}

// addLoss reports whether loss can end further sessions.
func (l *proxyLosses) addLoss(loss event.ProxyLoss, recordTime time.Time) (isNew bool) {
	if !loss.Before.After(l.Times[loss.Proxy]) {
		return false
	}
	if l.Times[loss.Proxy] = loss.Before; recordTime.After(l.RecordTime) {
		l.RecordTime = recordTime
	}
	return true
}

// coversSession reports whether a loss follows the session's arrival at its last proxy.
func (l *proxyLosses) coversSession(state *sessionState) bool {
	return cmp.Or(state.MigrationTime, state.StartTime).Before(l.Times[state.Proxy])
}

// settleLosses reads the log again after a new loss, and then adds that to settledLosses.
func (x *Index) settleLosses(ctx context.Context) error {
	var losses *proxyLosses
	err := x.runRead(ctx, func(t *transaction) { losses = t.loadLosses() })
	if err != nil || maps.EqualFunc(losses.Times, x.settledLosses.Load().Times, time.Time.Equal) {
		return err
	}
	sleep.For(ctx, lossSettleDelay-max(time.Since(losses.RecordTime), 0))
	if err = x.applyLog(ctx); err == nil {
		x.settledLosses.Store(losses)
	}
	return err
}

// applyToSession ends a session without a close if its proxy is lost. It opens the
// session again if a migration turns out to have saved it.
func (l *proxyLosses) applyToSession(t *transaction, state *sessionState) (terms []term) {
	if state.StartTime.IsZero() || !state.EndTime.IsZero() && !state.ProxyLost {
		return nil
	}
	if l.coversSession(state) {
		if !state.ProxyLost {
			state.LossRecordTime = l.RecordTime
		}
		state.EndTime, state.ProxyLost = cmp.Or(state.LastTime, state.StartTime), true
		return []term{newTerm(termClosed, ""), newTerm(termLostProxy, state.Proxy)}
	}
	if state.ProxyLost {
		t.reopenSession(state)
	}
	return nil
}

// closeLostSessions applies the losses to all open sessions.
func (l *proxyLosses) closeLostSessions(t *transaction) {
	postings, entries := postingBuffer{}, entryBuffer{}
	t.visitSessions(Filter{conditions: []condition{excludeTerm(termClosed, "")}}, func(state sessionState) {
		postings.addTerms(state.number, l.applyToSession(t, &state)...)
		if state.ProxyLost {
			entries[state.number] = state.buildEntry()
			t.executeQuery(`UPDATE sessions SET state = ? WHERE number = ?`, t.encodeJSON(state), state.number)
		}
	})
	postings.savePostings(t)
	entries.saveEntries(t)
}

func (t *transaction) reopenSession(state *sessionState) {
	state.EndTime, state.ProxyLost = time.Time{}, false
	t.removeTerm(state.number, newTerm(termClosed, ""))
}

func (t *transaction) removeTerm(sessionNumber int64, removed term) {
	members, excluded := t.loadMembers(sessionNumber/blockSize, removed), memberSet{}
	excluded.addOffset(uint16(sessionNumber % blockSize))
	members.intersectMembers(&excluded, true)
	t.executeQuery(`UPDATE postings SET members = ? WHERE block = ? AND term = ?`, members.encodeMembers(), sessionNumber/blockSize, []byte(removed))
}
