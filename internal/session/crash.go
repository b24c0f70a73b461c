package session

import "decoysplice/internal/protocol"

// cheapFailureLimit is the number of emulators that may fail with no output in between
// before the session's input is taken for the cause.
const cheapFailureLimit = 2

// escalateAfterCrashes keeps such an input from the other cheap hosts, whose sessions
// it would end too, by moving it to a slot of its own. It does the same for a session
// that no emulator reproduces. It reports whether the failover must wait for that handoff.
func (m *Machine) escalateAfterCrashes() (isWaiting bool) {
	startTime := m.failover.deadline - failoverTimeout
	hasEmulator := m.failureCount+m.failover.lostCount < cheapFailureLimit && m.isReproducible()
	if m.tier == protocol.Full || hasEmulator || !m.isHandoffPossible() || m.now >= startTime+m.options.UnsupportedTimeout {
		return false
	}
	target, hasTried := m.legs.findRole(roleTarget), m.handoff.phase != phaseNone && m.handoff.holdStart >= startTime
	if unsupported := m.rules.InspectOutput(protocol.Message{Flags: protocol.Unsupported}); unsupported != nil && (!hasTried || target != nil && target.isOpen()) {
		trigger := *unsupported
		trigger.Rule = "repeated decoy failure"
		m.beginHold(phaseHoldingTrigger, &trigger, "", 0)
	}
	return m.handoff.phase.isHolding()
}
