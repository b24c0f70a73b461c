package proxy

import (
	"errors"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

// RetainLeg implements session.Effects.
func (e *effects) RetainLeg(id session.LegID) {
	r, l, v := (*relay)(e), e.legs[id], &e.visit
	if v.slot, v.isDirty = l.request.Slot, false; v.slot == (visit.Slot{}) {
		l.lease.Retain()
		l.isRetained = true
		v.slot, v.isSlotPending = visit.Slot{Decoy: l.lease.Decoy(), SessionID: e.binding.SessionID, Leg: int(id)}, true
		switch {
		case !r.countsAsWrittenLocked():
			v.member.SetSlot(v.slot, e.machine.GetLogVersion())
		case l.changes.appender != nil:
			v.member.SetRecordedSlot(v.slot, e.machine.GetLogVersion())
		default:
			v.member.SetDirtySlot(v.slot, e.machine.GetLogVersion())
			v.isDirty = true
		}
	}
	if l.changes.appender != nil {
		l.changes.slot = v.slot
		if l.requestChanges(); r.needsCopyLocked() {
			r.startCommitLocked(l)
		}
	} else if r.needsCopyLocked() {
		r.markDirtyLocked()
	}
}

// AdmitOutput implements session.Visit.
func (e *effects) AdmitOutput() bool {
	e.handoffStall.markOutputReady()
	r, v := (*relay)(e), &e.visit
	status, isFull := v.member.GetStatus(), r.machine.GetTier() == protocol.Full
	switch {
	case status.IsFenced:
		return false
	case !status.HasQuorum && (!isFull || status.IsSplit || status.Slot != v.slot):
		v.hasLapsed = true
		return false
	case v.isSlotPending && status.IsPending:
		return false
	case v.isSlotPending && status.Slot != v.slot, v.hasLapsed && r.isOutdatedLocked(status.State):
		r.scheduleConflictLocked()
		return false
	}
	v.hasLapsed, v.isSlotPending = false, false
	if !isFull || !r.needsCopyLocked() {
		return true
	}
	if id, found := r.machine.GetPrimary(); found && r.legs[id].changes.appender != nil {
		return r.admitChangesLocked(r.legs[id], status)
	}
	r.markDirtyLocked()
	status = v.member.GetStatus()
	isRecorded := status.Slot == v.slot && status.HasWriter(r.binding.SessionID)
	if !isRecorded && !status.IsPending {
		r.scheduleConflictLocked()
	}
	return isRecorded && !status.IsPending
}

// announceWriteLocked precedes each input of the machine. An emulator's deltas
// report its writes, so its inputs count only if a full machine may answer them. Only an output
// changes the visit, since an input that a lost host never answers must not outdate its copy.
func (r *relay) announceWriteLocked(input protocol.Message) {
	if !r.sharesMachine() {
		return
	}
	v := &r.visit
	if r.machine.GetTier() != protocol.Full && r.machine.IsAnswered() {
		v.mayHaveWritten = false
	}
	v.mayHaveWritten = v.mayHaveWritten || !r.isReadOnly(input)
}

// startDetachment lets the slot's agent answer, after AdmitOutput for each output that needs that.
func (r *relay) startDetachment(detachment *link.Detachment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var changes legChanges
	var handleChange func(link.ChangeMessage)
	if id, found := r.machine.GetPrimary(); found && r.legs[id] != nil && r.legs[id].changes.appender != nil {
		changes = r.legs[id].changes
		handleChange = changes.appender.AddChange
	}
	detachment.Start(func() bool { return !r.sharesMachine() || r.admitSplicedOutput(changes) }, handleChange)
}

// admitSplicedOutput blocks. The proxy does not see the inputs that follow a packet splice, so any may have written.
func (r *relay) admitSplicedOutput(changes legChanges) bool {
	defer r.recoverPanic()
	if changes.appender != nil {
		changes.appender.RecordInput()
		_ = changes.appender.Commit(r.visit.ctx, changes.slot) // admitChangesLocked sees a failure.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.visit.mayHaveWritten = true
	for r.closeReason == "" && !(*effects)(r).AdmitOutput() {
		r.progress.Wait()
	}
	return r.closeReason == ""
}

// hasKnownReaders reports whether an input shows that it writes nothing. Its text cannot show what an
// attacker's code does. Only a controller's function codes and a generic protocol's read_only are exact.
func (c *connection) hasKnownReaders() bool {
	return c.getDescriptor().RunsNoAttackerCode || c.settings.readOnlyPatterns[c.binding.Protocol] != nil
}

// countsAsWrittenLocked reports whether the session's slot may have a write.
func (r *relay) countsAsWrittenLocked() bool { return !r.hasKnownReaders() || r.visit.mayHaveWritten }

// needsCopyLocked reports whether the full primary's outputs need a copy of its writes, or a dirty visit.
// Even a reader's do once the slot has been written, since it may see a later write of a background job.
func (r *relay) needsCopyLocked() bool {
	return r.countsAsWrittenLocked() || r.visit.isDirty || r.visit.member.GetStatus().IsWritten()
}

// markDirtyLocked is for a slot whose host numbers no changes.
func (r *relay) markDirtyLocked() {
	v, status := &r.visit, r.visit.member.GetStatus()
	if status.Slot != v.slot && status.MissingSlot == v.slot && !status.IsPending {
		v.member.RestoreSlot(v.slot)
		status = v.member.GetStatus()
	}
	if (status.Slot == v.slot || v.isSlotPending) && (!v.isDirty || !status.HasWriter(r.binding.SessionID) && !status.IsPending) {
		v.member.MarkDirty(v.slot)
		v.isDirty = true
	}
}

// isOutdatedLocked reports whether the primary lacks a write of another connection that no delta describes.
func (r *relay) isOutdatedLocked(state visit.State) bool {
	hasOtherWriter := state.HasOtherWriter(r.binding.SessionID) || state.HasForeignArchive(r.binding.SessionID)
	if r.machine.GetTier() == protocol.Full {
		return hasOtherWriter && state.Slot != r.visit.slot
	}
	id, found := r.machine.GetPrimary()
	isElsewhere := found && r.legs[id].lease != nil && r.legs[id].lease.Decoy() != state.Pin.Decoy
	return state.IsWritten() || isElsewhere && state.Pin.HasOtherWriter(r.binding.SessionID)
}

// scheduleConflictLocked closes a session whose primary must not answer, unless it
// can move to the visit's slot. The machine is not reentrant, so that takes a new step.
func (r *relay) scheduleConflictLocked() {
	if r.machine.IsHandoffPending() {
		return
	}
	go func() {
		defer r.recoverPanic()
		r.step(func(now time.Duration) {
			r.followVisitLocked(now)
			status := r.visit.member.GetStatus()
			isInSlot := r.machine.GetTier() == protocol.Full && status.Slot == r.visit.slot
			if status.HasQuorum && !isInSlot && !r.machine.IsHandoffPending() {
				r.machine.HandleVisitFailure(now, errors.New("the session's decoy is no longer the visit's machine"))
			}
		})
	}()
}
