package proxy

import (
	"context"
	"time"

	"decoysplice/internal/agent/visit"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/proxy/determinism"
)

const (
	// yieldInterval spaces the attempts to get a slot for a connection that waits.
	yieldInterval = time.Second
	// lateYieldTimeout is how long that connection waits for a late handoff that saves no write.
	lateYieldTimeout = 10 * time.Second
)

func (c *connection) handleVisitChange() {
	r := c.relay.Load()
	if r == nil || !c.sharesMachine() {
		return
	}
	defer r.recoverPanic()
	r.step(func(now time.Duration) {
		status := r.visit.member.GetStatus()
		r.followSlotLocked(now, status)
		if status.IsContended && r.visit.phase == visitHolding {
			r.visit.yieldStartTime = time.Now()
			r.yieldTokenLocked(now)
		}
	})
}

func (r *relay) followSlotLocked(now time.Duration, status visit.Status) {
	v, record, isCheap := &r.visit, status.Record, r.machine.GetTier() == protocol.Cheap
	if record.Slot.SessionID == r.binding.SessionID {
		v.slot = record.Slot // A lost proxy may have published it after the session's checkpoint.
	}
	if !isCheap && record.Version > v.slotVersion && record.Slot != v.slot {
		r.machine.MarkShared() // The visit has started over without the session's slot.
	}
	switch isOwnSlot := record.Slot == v.slot; {
	case record.Slot == v.sharedSlot:
	case !record.HasSlot():
		r.unfollowSlotLocked()
	case isCheap && status.IsLocked: // The slot may lack a write of the holder.
	case record.IsShared || !isOwnSlot:
		v.sharedSlot, v.nextLegSlot = record.Slot, record.Slot
		r.machine.FollowVisit(now, visitTrigger, isOwnSlot)
		if isCheap {
			v.slotVersion = record.Version
		}
	}
	if isCheap && record.HasOtherWriter(r.binding.SessionID) || !isCheap && v.slotVersion > 0 && v.slotVersion < record.MinimumVersion {
		r.machine.MarkOutdated()
	}
}

func (r *relay) unfollowSlotLocked() {
	r.visit.sharedSlot, r.visit.nextLegSlot = visit.Slot{}, visit.Slot{}
	r.machine.UnfollowVisit()
}

// announceWriteLocked precedes each input of the machine.
func (r *relay) announceWriteLocked(input protocol.Message) {
	if r.sharesMachine() && r.visit.member.GetStatus().IsSplit && !determinism.IsReadOnly(r.binding.Protocol, input) {
		r.visit.member.MarkWritten()
	}
}

// yieldTokenLocked starts a handoff, and repeats that while a connection waits.
func (r *relay) yieldTokenLocked(now time.Duration) {
	r.visit.phase = visitYielding
	r.machine.Yield(now, visitTrigger)
	r.scheduleYieldLocked()
}

func (r *relay) scheduleYieldLocked() {
	v := &r.visit
	if v.hasRetryTimer {
		return
	}
	v.hasRetryTimer = true
	time.AfterFunc(yieldInterval, func() {
		defer r.recoverPanic()
		r.step(func(now time.Duration) {
			v.hasRetryTimer = false
			if (v.phase == visitHolding || v.phase == visitYielding) && v.member.GetStatus().IsContended {
				r.yieldTokenLocked(now)
			}
		})
	})
}

// advanceVisitLocked follows each step of the machine.
func (r *relay) advanceVisitLocked() {
	if !r.sharesMachine() {
		return
	}
	v, isClosed := &r.visit, r.closeReason != ""
	if r.machine.HasUnsavedWrites() && !r.machine.IsHandoffPending() && (v.phase == visitReleased || v.sharedSlot != visit.Slot{}) {
		v.member.WithdrawSlot()
		v.phase = max(v.phase, visitHolding)
		r.unfollowSlotLocked()
	}
	switch isUnsaved := r.machine.HasUnsavedWrites(); {
	case v.phase == visitCopying:
	case isClosed && isUnsaved:
		r.startCopyLocked()
	case isClosed, v.phase != visitReleased && r.machine.GetTier() == protocol.Full:
		v.phase = visitReleased
		v.member.Release()
	case r.machine.NeedsVisitToken() && !v.isAcquiring:
		v.isAcquiring = true
		go r.acquireToken()
	case v.phase != visitYielding, r.machine.IsHandoffPending() && (isUnsaved || time.Since(v.yieldStartTime) < lateYieldTimeout):
	case !isUnsaved:
		r.splitVisitLocked()
	case r.machine.IsReplayable() && r.server.decoys.HasCandidates(r.buildCopyRequest()):
		v.phase = visitHolding
	default:
		r.startCopyLocked()
	}
}

// splitVisitLocked passes the token on although the session stays on the cheap tier.
func (r *relay) splitVisitLocked() {
	if !r.visit.member.GetStatus().IsSplit {
		r.Record(event.Refusal{Request: "visit", Detail: "the session was not handed off for the visit's next connection"})
	}
	r.visit.phase = visitReleased
	r.machine.SetVisitToken(false)
	r.visit.member.MarkSplit()
	r.visit.member.Release()
	go r.wakeMachine()
}

func (r *relay) acquireToken() {
	defer r.recoverPanic()
	ctx, cancel := context.WithTimeout(r.socket.ctx, r.getVisitTimeout())
	defer cancel()
	record, err := r.visit.member.Enter(ctx)
	r.step(func(now time.Duration) {
		r.visit.isAcquiring = false
		r.followSlotLocked(now, r.visit.member.GetStatus())
		switch {
		case err != nil:
			r.server.metrics.rejections.Increment("decoy")
			r.machine.HandleDisconnect(now, "visit: "+err.Error())
		case !record.HasSlot():
			r.visit.phase = visitHolding
			r.machine.SetVisitToken(true)
		}
	})
	r.handleVisitChange() // after the step that has used the token
}
