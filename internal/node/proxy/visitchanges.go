package proxy

import (
	"context"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/node/proxy/slotarchive"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// The reader of a bundled slot's leg commits the slot's changes before it gives the machine the outputs that follow them.
// It cannot before the leg's promotion, so the first admission commits those of the outputs that the machine has by then.

// legChanges is guarded by the relay's mutex.
type legChanges struct {
	// appender is nil unless the leg's host numbers changes. It is immutable once the leg has a lease.
	appender *slotarchive.Appender
	// slot is set once the leg's slot is the visit's, or is about to be.
	slot visit.Slot
	// counted is the last position or record among the leg's outputCount.
	counted                   changePosition
	isRequested, isCommitting bool
	// earlySize is that of the outputs between the request and the first counted change.
	earlySize int
}

// earlySizeLimit is far above what a link can have in transit when its host gets the request.
const earlySizeLimit = 16 << 20

// awaitsFirstChange reports whether the leg's outputs can be admitted only after a message that is still to be read.
func (c *legChanges) awaitsFirstChange() bool {
	return c.isRequested && !c.counted.isKnown && c.earlySize < earlySizeLimit
}

// changePosition is part of a checkpoint.
type changePosition struct {
	sequence              uint64
	isKnown, isUnrecorded bool
}

func (r *relay) initializeChangesLocked(l *leg) {
	if !r.sharesMachine() || !l.lease.NumbersChanges() {
		return
	}
	c := &l.changes
	c.appender = slotarchive.NewAppender(r.visit.member, r.server.metrics.fallbacks.Increment)
	if c.counted.isKnown {
		c.appender.Resume(c.counted.sequence, c.counted.isUnrecorded)
	}
	switch {
	case l.request.Slot != visit.Slot{}:
		c.slot = l.request.Slot
	case r.isPrimaryLocked(l):
		c.slot = r.visit.slot
	}
	if c.slot != (visit.Slot{}) {
		l.requestChanges()
		c.appender.RecordInput() // A greeting, or a successor's first output, follows no input of this proxy.
	}
}

func (l *leg) requestChanges() {
	if c := &l.changes; c.appender != nil && !c.isRequested {
		c.isRequested = true
		l.lease.RecordChanges()
	}
}

// requestTriggerChangesLocked lets a handoff's target take its base while it runs the trigger. A replay takes no records.
func (r *relay) requestTriggerChangesLocked() {
	if id, found := r.machine.FindTriggeredTarget(); found {
		r.legs[id].requestChanges()
	}
}

// commitChanges takes the changes among outputs, and returns once the machine may have the others. After a failure, it admits none.
func (r *relay) commitChanges(ctx context.Context, l *leg, outputs []protocol.Message) error {
	appender := l.changes.appender
	if appender == nil {
		return nil
	}
	for _, output := range outputs {
		if link.IsChangeMessage(output) {
			change, err := link.DecodeChangeMessage(output)
			if err != nil {
				return err
			}
			appender.AddChange(change)
		}
	}
	r.mutex.Lock()
	slot, isNeeded := l.changes.slot, r.needsCopyLocked()
	if r.mutex.Unlock(); isNeeded && slot != (visit.Slot{}) && len(outputs) > 0 {
		_ = appender.Commit(ctx, slot) // admitChangesLocked sees a failure.
	}
	return nil
}

// countChangeLocked follows the commit of output, which the machine does not get.
func (l *leg) countChangeLocked(output protocol.Message) {
	if change, _ := link.DecodeChangeMessage(output); len(change.Data) == 0 || change.Flags&link.ChangeLast != 0 {
		l.changes.counted = changePosition{sequence: change.Sequence, isKnown: true, isUnrecorded: change.Flags&link.ChangeUnrecorded != 0}
	}
}

// admitChangesLocked is the part of AdmitOutput for l, a primary with an appender.
func (r *relay) admitChangesLocked(l *leg, status visit.Status) bool {
	switch c := &l.changes; {
	case c.appender.IsCommitted():
		r.scheduleFailoverCheckLocked(status)
		return true
	case status.Slot != c.slot && status.MissingSlot != c.slot && !status.IsPending:
		r.scheduleConflictLocked()
	default:
		r.startCommitLocked(l)
	}
	return false
}

func (r *relay) startCommitLocked(l *leg) {
	const retryDelay = 10 * time.Millisecond
	c := &l.changes
	if c.isCommitting || !c.appender.HasSequence() {
		return
	}
	c.isCommitting = true
	slot := c.slot
	r.server.workers.Go(func() {
		defer r.recoverPanic()
		if c.appender.Commit(r.visit.ctx, slot) != nil {
			time.Sleep(retryDelay)
		}
		r.step(func(time.Duration) { c.isCommitting = false })
	})
}

// scheduleFailoverCheckLocked spares logins the wait for a failover that cannot happen. Its delay
// keeps the change of the visit off the path of a handoff, and grows with the cost of the check.
func (r *relay) scheduleFailoverCheckLocked(status visit.Status) {
	const minDelay, costFactor = time.Second, 100
	v := &r.visit
	if v.isFailoverCheckScheduled || status.SoleWriter != r.binding.SessionID || status.IsShared {
		return
	}
	v.isFailoverCheckScheduled = true
	time.AfterFunc(max(minDelay, costFactor*v.failoverCheckTime), func() {
		defer r.recoverPanic()
		r.step(func(time.Duration) {
			startTime := time.Now()
			if !r.machine.MayFailOver() {
				v.member.MarkShared(v.slot)
			}
			v.isFailoverCheckScheduled, v.failoverCheckTime = false, time.Since(startTime)
		})
	})
}
