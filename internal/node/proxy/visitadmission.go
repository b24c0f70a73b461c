package proxy

import (
	"errors"
	"time"

	"decoysplice/internal/base/failpoint"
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
		if r.countsAsWrittenLocked() {
			v.member.SetDirtySlot(v.slot, e.machine.GetLogVersion())
			v.isDirty = true
		} else {
			v.member.SetSlot(v.slot, e.machine.GetLogVersion())
		}
	}
	r.markDirtyLocked()
	failpoint.Reach("after-retain", e.server.node.Name)
}

// AdmitOutput implements session.Visit.
func (e *effects) AdmitOutput() bool {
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
	if !isFull || !r.markDirtyLocked() {
		return true
	}
	status = v.member.GetStatus()
	isRecorded := status.Slot == v.slot && status.HasWriter(r.binding.SessionID)
	if !isRecorded && !status.IsPending {
		r.scheduleConflictLocked()
	}
	return isRecorded && !status.IsPending
}

// announceWriteLocked precedes each input of the machine. An emulator's deltas
// report its writes, so its inputs count only if a full machine may answer them. Only an output
// marks the visit, since an input that a lost host never answers must not outdate the archive.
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

// admitSplicedOutput is AdmitOutput for an output that waits at the slot's agent. It blocks.
func (r *relay) admitSplicedOutput(followsSnapshot bool) bool {
	if !r.sharesMachine() {
		return true
	}
	defer r.recoverPanic()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The proxy does not see the inputs that follow a packet splice.
	r.visit.mayHaveWritten, r.visit.isDirty = true, r.visit.isDirty && !followsSnapshot
	for r.closeReason == "" && !(*effects)(r).AdmitOutput() {
		r.progress.Wait()
	}
	return r.closeReason == ""
}

// countsAsWrittenLocked reports whether the session's slot may have a write. The text of an input cannot show
// what an attacker's code does. Only a controller's function codes and a generic protocol's read_only are exact.
func (r *relay) countsAsWrittenLocked() bool {
	hasKnownReaders := r.getDescriptor().RunsNoAttackerCode || r.settings.readOnlyPatterns[r.binding.Protocol] != nil
	return !hasKnownReaders || r.visit.mayHaveWritten
}

// markDirtyLocked reports whether the full primary's outputs need a dirty visit, and asks the owners for that.
// Even a reader does once the slot has been written, since it may see a later write of a background job.
func (r *relay) markDirtyLocked() (isNeeded bool) {
	v, status := &r.visit, r.visit.member.GetStatus()
	if id, found := r.machine.GetPrimary(); found && r.legs[id].lease != nil && r.legs[id].lease.TakeSnapshotNotice() {
		v.isDirty = false
	}
	if !r.countsAsWrittenLocked() && !v.isDirty && !status.IsDirty() && !status.HasArchive() {
		return false
	}
	if status.Slot != v.slot && status.MissingSlot == v.slot && !status.IsPending {
		v.member.RestoreSlot(v.slot)
		status = v.member.GetStatus()
	}
	if (status.Slot == v.slot || v.isSlotPending) && (!v.isDirty || !status.HasWriter(r.binding.SessionID) && !status.IsPending) {
		v.member.MarkDirty(v.slot)
		v.isDirty = true
	}
	return true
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
