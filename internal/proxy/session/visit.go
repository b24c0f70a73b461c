package session

import "decoysplice/internal/protocol"

// visitState is what a session shares with other connections of its attacker.
type visitState struct {
	// isUnsaved is set while the cheap decoy has changes that no retained slot has.
	isUnsaved bool
}

// startVisit runs before the first primary is opened.
func (m *Machine) startVisit() {
	if m.options.Returning {
		m.tier, m.pinCause = protocol.Full, "the session began in a retained slot"
	}
}

// leaveRetainedSlot starts over on a cheap decoy, because the slot has expired.
func (m *Machine) leaveRetainedSlot() {
	m.tier, m.pinCause = protocol.Cheap, ""
	m.openPrimary()
}

// observeChange is given each delivered output.
func (m *Machine) observeChange(output protocol.Message) {
	if output.Has(protocol.Persistent) && m.options.Retention && m.tier == protocol.Cheap {
		m.visit.isUnsaved = true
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
func (m *Machine) isSlotPrivate() bool { return !m.options.Retention }
