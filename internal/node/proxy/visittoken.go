package proxy

import (
	"errors"
	"time"

	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

func (c *connection) handleVisitChange() {
	r := c.relay.Load()
	if r == nil || !c.sharesMachine() {
		return
	}
	defer r.recoverPanic()
	switch status := r.visit.member.GetStatus(); {
	case status.IsFenced:
		r.dropSession()
	case status.AppendErr != nil:
		r.reportVisitRefusal(status.AppendErr)
		r.abort("visit: " + status.AppendErr.Error())
	default:
		r.step(r.followVisitLocked)
	}
}

// followVisitLocked tells the machine about the visit's slot and its other writers.
func (r *relay) followVisitLocked(now time.Duration) {
	v, status, isCheap := &r.visit, r.visit.member.GetStatus(), r.machine.GetTier() == protocol.Cheap
	if !isCheap {
		r.scheduleFailoverCheckLocked(status)
	}
	if !isCheap && !status.CanPublish(r.binding.SessionID) {
		r.machine.MarkShared()
	}
	if r.isOutdatedLocked(status.State) && (isCheap || status.HasQuorum) {
		r.machine.MarkOutdated()
	}
	switch {
	case !isCheap, status.Slot == v.followedSlot:
	case !status.HasSlot():
		v.followedSlot, v.nextLegSlot = visit.Slot{}, visit.Slot{}
		r.machine.UnfollowVisit()
	case status.Slot.SessionID == r.binding.SessionID && !status.IsShared && !status.IsDirty() && !status.HasArchive():
		v.member.RemoveSlot(status.Slot, false) // A lost proxy has begun a handoff after the session's checkpoint.
	default:
		v.followedSlot, v.nextLegSlot = status.Slot, status.Slot
		if status.JointReplay.Slot == status.Slot {
			v.member.MarkShared(status.Slot)
		}
		r.machine.FollowVisit(now)
		v.nextLegSlot = visit.Slot{}
	}
}

// advanceVisitLocked follows each step of the machine.
func (r *relay) advanceVisitLocked() {
	switch v := &r.visit; {
	case !v.hasToken:
	case r.closeReason != "" || !r.machine.HoldsToken():
		(*effects)(r).ReleaseToken(session.ReleaseFinal)
	default:
		if status := v.member.GetStatus(); status.IsSplit && status.IsAlone {
			v.member.EndSplit()
		}
		if !v.isPrepared && r.machine.HasTarget() {
			v.isPrepared = true
			v.member.PrepareChange()
		}
	}
	if r.closeReason == "" {
		r.requestTriggerChangesLocked()
	}
}

// ReleaseToken implements session.Visit.
func (e *effects) ReleaseToken(kind session.ReleaseKind) {
	v := &e.visit
	if kind != session.ReleaseFinal {
		if !v.member.GetStatus().IsSplit {
			e.Record(event.Refusal{Request: "visit", Detail: "the session was not handed off for the visit's next connection"})
		}
		if id, found := e.machine.GetPrimary(); found && e.legs[id].lease != nil && e.policy.IsExternal(e.legs[id].lease.Decoy()) {
			v.member.PinDecoy(e.legs[id].lease.Decoy())
		}
		v.member.MarkSplit(kind == session.ReleaseAsWriter)
	}
	if kind == session.ReleaseAsPinned {
		v.member.PreventReunion()
	}
	if sessionID := e.binding.SessionID; kind == session.ReleaseAsReader || kind == session.ReleaseAsWriter {
		v.member.ChangeJointReplay(func(replay *visit.JointReplay) { replay.Begin(sessionID, visit.Slot{}) })
	} else {
		e.leaveJointReplay()
	}
	v.hasToken = false
	v.member.Release()
}

// HasFreeSlot implements session.Visit.
func (e *effects) HasFreeSlot() bool {
	return e.server.decoys.HasFreeSlot(pool.Request{Tier: protocol.Full, Binding: e.binding})
}

// RequestToken implements session.Visit.
func (e *effects) RequestToken() {
	if !e.visit.isAcquiring {
		e.visit.isAcquiring = true
		go (*relay)(e).acquireToken()
	}
}

// acquireToken has no timeout, since the machine's lasts across a move.
func (r *relay) acquireToken() {
	defer r.recoverPanic()
	state, err := r.enterOrReviveSlot(r.visit.ctx)
	if err == nil && !state.HasSlot() && state.HasArchive() {
		err = errors.New("an archive has replaced the session's state")
	}
	r.step(func(now time.Duration) {
		r.visit.isAcquiring, r.visit.hasToken = false, err == nil && !state.HasSlot()
		r.followVisitLocked(now)
		switch {
		case err != nil:
			r.machine.HandleVisitFailure(now, err)
		case r.visit.hasToken:
			r.machine.HandleToken()
		default:
			r.machine.HandleTokenRefusal()
		}
	})
}
