package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// visitState is what a session shares with other connections of its attacker.
type visitState struct {
	// isUnsaved is set while the cheap decoy has changes that no retained slot has.
	isUnsaved                        bool
	hasWritten, isYielding, isShared bool
	// defersSaving and presumesWrites are set by DeferSaving.
	defersSaving, presumesWrites bool
	// isStale limits the session to the one target that is in the visit's slot.
	isStale bool
	// isOutdated is set once the primary lacks a write of another connection.
	isOutdated bool
	// needsToken is set while a message waits because of lacksToken.
	lacksToken, needsToken bool
	// lastHold is the trigger of the hold that a stale session has left.
	lastHold    *rules.Trigger
	retainedLeg LegID
}

// startVisit runs before the first primary is opened.
func (m *Machine) startVisit() {
	if m.options.Returning {
		m.tier, m.pinCause = protocol.Full, "the session began in a retained slot"
	}
}

// Yield starts a handoff for another connection of the visit, which waits for it.
func (m *Machine) Yield(now time.Duration, trigger *rules.Trigger) {
	m.now, m.visit.isYielding = now, true
	m.beginHold(phaseHoldingTrigger, trigger, "", 0)
}

// FollowVisit reports that other connections use the visit's slot, so that a cheap
// primary's state is stale. isOwnSlot says whether this session has retained it.
// The session moves there if it can. A full leg that this call opens must be in
// that slot.
func (m *Machine) FollowVisit(now time.Duration, trigger *rules.Trigger, isOwnSlot bool) {
	m.now = now
	m.MarkShared()
	if m.tier == protocol.Full || m.closeReason != "" {
		return
	}
	m.releaseFollowers(func(l *leg) bool { return l.tier == protocol.Full && (!isOwnSlot || l.id != m.visit.retainedLeg) })
	// Only a replay without writes leaves the slot unchanged if it fails.
	if !isOwnSlot && !m.visit.hasWritten && m.isHandoffPossible() {
		m.openFollower(roleTarget)
	}
	m.visit.isStale, m.visit.lastHold = true, trigger
	m.Yield(now, trigger)
}

// UnfollowVisit reports that the slot of FollowVisit is no longer the visit's.
func (m *Machine) UnfollowVisit() {
	if m.visit.isStale && m.tier == protocol.Cheap {
		m.releaseFullFollowers()
		m.visit.isStale, m.visit.isUnsaved = false, m.visit.hasWritten
	}
}

// MarkOutdated reports a write of another connection that the primary lacks. A
// session that cannot move to the visit's slot closes at its next command.
func (m *Machine) MarkOutdated() { m.visit.isOutdated = true }

// SetVisitToken says whether the session holds its visit's token. Without it or
// FollowVisit, commands, writes and handoffs of the cheap tier wait.
func (m *Machine) SetVisitToken(isHeld bool) {
	m.visit.lacksToken, m.visit.needsToken = !isHeld, false
	if !m.isSuspended() {
		return
	}
	m.releaseFullFollowers()
	// A hold for another connection would ask for the token that it has just passed on.
	isOwnHold := m.inputs.head.isTrigger || slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.escalated && !x.unsupported })
	if m.handoff.phase == phaseHoldingTrigger && !isOwnHold {
		m.abortHandoff("hold timeout")
	}
}

// NeedsVisitToken reports whether the attacker waits for SetVisitToken.
func (m *Machine) NeedsVisitToken() bool {
	return m.isSuspended() && (m.visit.needsToken || m.handoff.phase.isHolding())
}

// CanRejoinVisit reports whether the session lacks the token, and could still move to the visit's slot.
func (m *Machine) CanRejoinVisit() bool {
	return m.isSuspended() && !m.visit.hasWritten && !m.visit.isOutdated && m.IsReplayable()
}

// MarkSaved reports that the caller has copied the session's writes to a slot.
func (m *Machine) MarkSaved() { m.visit.isUnsaved = false }

// MarkUnsaved reports that the slot with the session's writes may be lost.
func (m *Machine) MarkUnsaved() { m.visit.isUnsaved = true }

// CanCopyWrites reports whether the session has written on a cheap decoy, and a Copy can start.
func (m *Machine) CanCopyWrites() bool {
	return m.tier == protocol.Cheap && m.visit.hasWritten && m.CheckCopy() == nil
}

// IsReplayable reports whether a handoff lacks nothing but a slot.
func (m *Machine) IsReplayable() bool {
	return m.isHandoffPossible() && len(m.handoff.divergedDecoys) == 0
}

func (m *Machine) releaseFullFollowers() {
	m.releaseFollowers(func(l *leg) bool { return l.isFollower() && l.tier == protocol.Full })
}

func (m *Machine) isSuspended() bool {
	return m.visit.lacksToken && !m.visit.isStale && m.tier == protocol.Cheap
}

// isBlockedByVisit reports whether the primary must neither be sent a command nor
// acknowledge a write.
func (m *Machine) isBlockedByVisit() bool {
	if m.tier == protocol.Full || m.visit.isStale {
		return m.visit.isOutdated || m.IsHandoffPending()
	}
	return m.visit.lacksToken
}

// resolveVisitBlock asks for the token, or waits once for a late handoff.
func (m *Machine) resolveVisitBlock() {
	switch {
	case m.isSuspended():
		m.visit.needsToken = true
	case m.handoff.phase.isHolding():
	case m.visit.lastHold != nil && m.IsHandoffPending():
		m.beginHold(phaseHoldingTrigger, m.visit.lastHold, "", m.options.UnsupportedTimeout)
		m.visit.lastHold = nil
	case m.visit.isOutdated:
		m.beginClose("visit: another connection has written, and no replay can move the session to its machine")
	default:
		m.releaseFullFollowers()
	}
}

// GetTier returns the tier of the primary.
func (m *Machine) GetTier() protocol.Tier { return m.tier }

// IsEscalated reports whether the session has begun a handoff.
func (m *Machine) IsEscalated() bool { return m.handoff.phase != phaseNone }

// IsHandoffPending reports whether a handoff may complete without a further input.
func (m *Machine) IsHandoffPending() bool {
	return m.handoff.phase.isHolding() || m.handoff.phase == phaseLate && m.findRole(roleTarget) != nil
}

// IsWaitingForSlot reports whether a hold has ended, and no target has reached a decoy.
func (m *Machine) IsWaitingForSlot() bool {
	return m.handoff.phase == phaseLate && m.findOpenTarget() == nil
}

// HasUnsavedWrites reports whether a cheap primary has changes that no retained slot has.
func (m *Machine) HasUnsavedWrites() bool { return m.visit.isUnsaved }

// DeferSaving keeps unsaved writes from taking a slot before the session escalates.
// With presumesWrites, only a handoff or a Copy saves them.
func (m *Machine) DeferSaving(presumesWrites bool) {
	m.visit.defersSaving, m.visit.presumesWrites = true, presumesWrites
}

// DiscardWrites reports that the visit continues without the session's writes.
func (m *Machine) DiscardWrites() {
	m.visit.isUnsaved, m.visit.hasWritten = false, false
	for _, x := range m.exchanges {
		x.hasHiddenWrite = false
	}
}

func (m *Machine) needsSlot() bool {
	return m.visit.isUnsaved && (!m.visit.defersSaving || m.IsEscalated() && !m.visit.presumesWrites)
}

// observeChange is given each delivered output.
func (m *Machine) observeChange(output protocol.Message) {
	if output.Has(protocol.Persistent) && m.options.Retention && m.tier == protocol.Cheap {
		m.visit.isUnsaved, m.visit.hasWritten = true, true
	}
}

// saveChanges runs in each step for a target whose promotion is not due.
func (m *Machine) saveChanges(target *leg) {
	// A target whose reply is outstanding may not have made the change yet.
	if !m.visit.isUnsaved || m.closeReason == "" && !m.isAnswered() {
		return
	}
	m.verifyOpenExchanges(target)
	if m.isSynchronized(target) {
		m.retainSlot(target)
	}
}

// retainSlot also runs before the promotion of any full leg.
func (m *Machine) retainSlot(l *leg) {
	if m.options.Retention {
		m.effects.RetainLeg(l.id)
	}
	m.visit.isUnsaved, m.visit.retainedLeg = false, l.id
}

func (m *Machine) hasWorkAfterClose() bool {
	return m.needsSlot() && m.findRole(roleTarget) != nil
}

// isSlotPrivate reports whether no other connection can have changed the slot
// of the full primary.
func (m *Machine) isSlotPrivate() bool { return !m.visit.isShared }

// MarkShared forbids the replay of a lost slot, which another connection has used.
func (m *Machine) MarkShared() { m.visit.isShared = true }
