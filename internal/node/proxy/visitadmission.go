package proxy

import (
	"time"

	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// AdmitOutput implements session.VisitRecord.
func (e *effects) AdmitOutput(isWrite bool) bool {
	r := (*relay)(e)
	isAdmitted := r.admitOutputLocked(isWrite)
	if isAdmitted {
		r.markBackupDueLocked()
	}
	return isAdmitted
}

// HasFullMachines implements session.VisitRecord.
func (e *effects) HasFullMachines() bool {
	return e.server.decoys.HasCandidates(pool.Request{Tier: protocol.Full, Binding: e.binding})
}

func (r *relay) admitOutputLocked(isWrite bool) bool {
	v, status, isFull := &r.visit, r.visit.member.GetStatus(), r.machine.GetTier() == protocol.Full
	switch {
	case status.IsFenced:
		return false
	case !status.HasQuorum && (!isFull || status.IsSplit || status.Slot != v.slot):
		v.hasLapsed = true
		return false
	case v.hasFailedOver && status.IsPending: // Another connection may have written in the lost slot.
		return false
	case v.hasFailedOver && status.Slot != v.slot, v.hasLapsed && r.isOutdatedLocked(status.State):
		r.scheduleConflictLocked()
		return false
	}
	v.hasLapsed, v.hasFailedOver = false, false
	if !isWrite && (!isFull || !v.mayHaveWritten) {
		return true
	}
	if !isFull && !(*effects)(r).HasFullMachines() {
		return true // Without a full machine, no write outlives its connection.
	}
	if !isFull && !r.isWriteRecordedLocked(status.State) && !r.prepareBackupLocked() {
		return false
	}
	status = r.recordWriteLocked()
	if !isFull && r.machine.IsPinned() && status.HasBackup() {
		go func() {
			defer r.recoverPanic()
			r.step(func(now time.Duration) { r.machine.HandleDisconnect(now, "visit: its backup can get no further write") })
		}()
		return false
	}
	if !status.IsPending && !r.isWriteRecordedLocked(status.State) {
		r.scheduleConflictLocked()
	}
	return !status.IsPending && r.isWriteRecordedLocked(status.State)
}

// announceWriteLocked precedes each input of the machine. An emulator's replies
// report its writes, so its inputs count only if a full machine may answer them.
func (r *relay) announceWriteLocked(input protocol.Message) {
	if !r.sharesMachine() {
		return
	}
	r.observeLoginLocked(input)
	v, isFull := &r.visit, r.machine.GetTier() == protocol.Full
	if !isFull && r.machine.IsAnswered() {
		v.mayHaveWritten = false
	}
	// The proxy does not see the inputs that follow a packet splice.
	v.mayHaveWritten = v.mayHaveWritten || r.isDetachable() || !r.isReadOnly(input)
	if isFull && v.mayHaveWritten && v.member.GetStatus().Slot == v.slot {
		r.recordWriteLocked()
	}
}

// recordWriteLocked asks the owners to record a write of the primary, if that is necessary and possible.
func (r *relay) recordWriteLocked() visit.Status {
	v, sessionID := &r.visit, r.binding.SessionID
	switch status := v.member.GetStatus(); {
	case r.isWriteRecordedLocked(status.State):
		return status
	case r.machine.GetTier() == protocol.Cheap:
		if !status.HasOtherWriter(sessionID) {
			v.member.WithdrawSlot(v.backup.position.Backup)
			v.phase, v.backup.phase = max(v.phase, visitHolding), backupIdle
		}
	case status.Slot == v.slot:
		v.member.MarkWritten(v.slot)
	case v.slot.SessionID == sessionID && status.CanPublish(sessionID):
		v.member.PublishSlot(v.slot)
		v.member.MarkWritten(v.slot)
	}
	return v.member.GetStatus()
}

// isWriteRecordedLocked reports whether state keeps later connections from missing the primary's writes.
func (r *relay) isWriteRecordedLocked(state visit.State) bool {
	if r.machine.GetTier() == protocol.Full {
		return state.Slot == r.visit.slot && state.HasWriter(r.binding.SessionID)
	}
	return !state.HasSlot() && state.MissingSlot == visit.Slot{} && state.Writer == r.binding.SessionID
}

// isOutdatedLocked reports whether the primary may lack a write of another connection.
func (r *relay) isOutdatedLocked(state visit.State) bool {
	return state.HasOtherWriter(r.binding.SessionID) && (r.machine.GetTier() == protocol.Cheap || state.Slot != r.visit.slot)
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
			status := r.visit.member.GetStatus()
			r.followSlotLocked(now, status)
			isInSlot := r.machine.GetTier() == protocol.Full && status.Slot == r.visit.slot
			if status.HasQuorum && !isInSlot && !r.machine.IsHandoffPending() {
				r.server.metrics.rejections.Increment("visit")
				r.machine.HandleDisconnect(now, "visit: the session's decoy is no longer the visit's machine")
			}
		})
	}()
}
