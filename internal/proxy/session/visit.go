package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// visitState is what a session shares with other connections of its attacker.
type visitState struct {
	// isUnsaved is set while the cheap decoy has changes that no retained slot has.
	isUnsaved                        bool
	hasWritten, isYielding, isShared bool
	// isStale limits the session to the one target that is in the visit's slot.
	isStale bool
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
	m.visit.isYielding = true
	m.Escalate(now, trigger)
}

// FollowVisit reports that other connections use the visit's slot, so that a cheap
// primary's state is stale. isOwnSlot says whether this session has retained it.
// The session moves there, or else closes at its next command. A full leg that
// this call opens must be in that slot.
func (m *Machine) FollowVisit(now time.Duration, trigger *rules.Trigger, isOwnSlot bool) {
	m.now = now
	m.MarkShared()
	if m.tier == protocol.Full || m.closeReason != "" {
		return
	}
	m.releaseFollowers(func(l *leg) bool { return l.tier == protocol.Full && (!isOwnSlot || l.id != m.visit.retainedLeg) })
	// Only a replay without writes leaves the slot unchanged if it fails.
	if !isOwnSlot && !m.visit.hasWritten && !m.speculation.hasUnsupported && m.isHandoffPossible() {
		m.openFollower(roleTarget)
	}
	m.visit.isStale, m.visit.lastHold = true, trigger
	m.Yield(now, trigger)
}

// isStaleCommand reports whether the cheap primary must not be sent input.
func (m *Machine) isStaleCommand(input protocol.Message) bool {
	return m.visit.isStale && m.tier == protocol.Cheap && isTimed(input) && !isKeystroke(input)
}

// blockStaleCommand waits once for a late handoff.
func (m *Machine) blockStaleCommand() {
	if m.visit.lastHold == nil || !m.IsHandoffPending() {
		m.beginClose("visit: no replay can move the session to its visit's slot")
		return
	}
	m.beginHold(phaseHoldingTrigger, m.visit.lastHold, "", m.options.UnsupportedTimeout)
	m.visit.lastHold = nil
}

// GetTier returns the tier of the primary.
func (m *Machine) GetTier() protocol.Tier { return m.tier }

// IsEscalated reports whether the session has begun a handoff.
func (m *Machine) IsEscalated() bool { return m.handoff.phase != phaseNone }

// IsHandoffPending reports whether a handoff may complete without a further input.
func (m *Machine) IsHandoffPending() bool {
	return m.handoff.phase.isHolding() || m.handoff.phase == phaseLate && m.findRole(roleTarget) != nil
}

// HasUnsavedWrites reports whether a cheap primary has changes that no retained slot has.
func (m *Machine) HasUnsavedWrites() bool { return m.visit.isUnsaved }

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
	return m.visit.isUnsaved && m.findRole(roleTarget) != nil
}

// isSlotPrivate reports whether no other connection can have changed the slot
// of the full primary.
func (m *Machine) isSlotPrivate() bool { return !m.visit.isShared }

// MarkShared forbids the replay of a lost slot, which another connection has used.
func (m *Machine) MarkShared() { m.visit.isShared = true }
