package proxy

import (
	"errors"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/visit"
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
	if r.visit.member.GetStatus().IsFenced {
		r.dropSession()
		return
	}
	if r.visit.member.GetStatus().IsContended {
		r.wakeCopier()
	}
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
	v, isCheap := &r.visit, r.machine.GetTier() == protocol.Cheap
	if !isCheap && !status.CanPublish(r.binding.SessionID) {
		r.machine.MarkShared()
	}
	switch isOwnSlot := status.Slot.SessionID == r.binding.SessionID; {
	case status.Slot == v.sharedSlot:
	case !status.HasSlot():
		r.unfollowSlotLocked()
	case isCheap && status.IsLocked: // Sharing the slot would make the holder leave its emulator.
	case status.IsShared || !isOwnSlot:
		v.sharedSlot, v.nextLegSlot = status.Slot, status.Slot
		r.machine.FollowVisit(now, visitTrigger, isOwnSlot)
	}
	if r.isOutdatedLocked(status.State) && (isCheap || status.HasQuorum) {
		r.machine.MarkOutdated()
	}
}

func (r *relay) unfollowSlotLocked() {
	r.visit.sharedSlot, r.visit.nextLegSlot = visit.Slot{}, visit.Slot{}
	r.machine.UnfollowVisit()
}

// yieldTokenLocked starts a handoff, and repeats that while a connection waits.
func (r *relay) yieldTokenLocked(now time.Duration) {
	r.visit.phase = visitYielding
	// Without read_only, no session can follow another into its slot.
	if !r.presumesWrites() || !r.visit.member.GetStatus().IsSplit {
		r.machine.Yield(now, visitTrigger)
	}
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
	r.endSplitLocked()
	switch {
	case !r.machine.HasUnsavedWrites() || r.machine.IsHandoffPending():
	case !v.member.GetStatus().CanPublish(r.binding.SessionID):
		r.machine.MarkSaved() // The other connections use a slot that has the confirmed writes.
	case v.phase == visitReleased && !v.isAcquiring:
		v.phase = visitHolding
		v.member.Hold()
	}
	switch isUnsaved := r.machine.HasUnsavedWrites(); {
	case v.phase == visitCopying:
	case isClosed && isUnsaved:
		r.startCopyLocked()
	case isClosed, v.phase != visitReleased && r.machine.GetTier() == protocol.Full:
		if isClosed && r.machine.GetTier() == protocol.Cheap {
			r.recordLogin(false)
		}
		v.phase = visitReleased
		v.member.Release()
		r.releaseBackupLocked()
	case v.isAcquiring:
	case r.machine.NeedsVisitToken():
		v.isAcquiring = true
		go r.acquireToken()
	case v.phase == visitReleased:
		r.scheduleReunionLocked()
	case v.phase != visitYielding, r.awaitsHandoffLocked():
	case !isUnsaved:
		r.splitVisitLocked()
	case r.presumesWrites(): // In a copy's slot, each request of another connection would close this one.
		r.discardPresumedWrites(r.binding.SessionID, errors.New("an open session was not handed off"))
		r.machine.DiscardWrites()
		r.splitVisitLocked()
	case r.machine.IsReplayable() && r.server.decoys.HasCandidates(r.buildCopyRequest()):
		v.phase = visitHolding
	default:
		r.startCopyLocked()
	}
}

// awaitsHandoffLocked reports whether a session that yields keeps the token for its handoff.
func (r *relay) awaitsHandoffLocked() bool {
	isInTime := time.Since(r.visit.yieldStartTime) < lateYieldTimeout
	if r.presumesWrites() {
		return isInTime && r.machine.IsHandoffPending() && !r.machine.IsWaitingForSlot()
	}
	return r.machine.IsHandoffPending() && (isInTime || r.machine.HasUnsavedWrites())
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

// endSplitLocked makes presumed writes count again once the visit's connections no longer overlap.
func (r *relay) endSplitLocked() {
	if r.visit.phase != visitHolding || !r.presumesWrites() {
		return
	}
	if status := r.visit.member.GetStatus(); status.IsSplit && status.IsAlone {
		r.visit.member.EndSplit()
	}
}

func (r *relay) acquireToken() {
	defer r.recoverPanic()
	record, err := r.waitForTurn()
	if record.HasSlot() {
		r.visit.member.MarkShared(record.Slot)
	}
	r.step(func(now time.Duration) {
		r.visit.isAcquiring = false
		r.followSlotLocked(now, r.visit.member.GetStatus())
		switch {
		case err != nil && !r.machine.NeedsVisitToken(): // No input waits for a reunion.
		case err != nil:
			r.machine.HandleDisconnect(now, "visit: "+err.Error())
		case !record.HasSlot():
			r.visit.phase = visitHolding
			r.machine.SetVisitToken(true)
		default:
			r.visit.phase = visitReleased
		}
	})
	r.handleVisitChange() // after the step that has used the token
}
