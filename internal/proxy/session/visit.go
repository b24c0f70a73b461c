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

// IsReadOnly reports whether the session is cheap and can be replayed without
// changing a slot.
func (m *Machine) IsReadOnly() bool {
	return m.tier == protocol.Cheap && m.isHandoffPossible() && !m.visit.hasWritten && !m.speculation.hasUnsupported && !m.handoff.phase.isHolding()
}

// RestartHandoff is Yield with new full followers.
func (m *Machine) RestartHandoff(now time.Duration, trigger *rules.Trigger) {
	m.releaseFollowers(func(l *leg) bool { return l.tier == protocol.Full })
	m.Yield(now, trigger)
}

// MarkShared reports that another connection uses the session's slot.
func (m *Machine) MarkShared() { m.visit.isShared = true }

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
	m.visit.isUnsaved = false
}

func (m *Machine) hasWorkAfterClose() bool {
	return m.visit.isUnsaved && m.findRole(roleTarget) != nil
}

// isSlotPrivate reports whether no other connection can have changed the slot
// of the full primary.
func (m *Machine) isSlotPrivate() bool { return !m.visit.isShared }
