package session

import "decoysplice/internal/protocol"

// cheapFailureLimit is the number of emulators that may fail with no output in between
// before the session's input is taken for the cause.
const cheapFailureLimit = 2

// escalateAfterCrashes keeps such an input from the other cheap hosts, whose sessions
// it would end too, by moving it to a slot of its own. It does the same for a session
// that no emulator reproduces. It reports whether the failover must wait for that handoff.
func (fd *failoverDriver) escalateAfterCrashes() (isWaiting bool) {
	startTime := fd.failover.deadline - failoverTimeout
	hasEmulator := fd.failures.failureCount+fd.failover.lostCount < cheapFailureLimit && fd.isReproducible() && !fd.failover.lacksUnwrittenDecoy
	hasTimedOut := fd.now >= startTime+fd.options.UnsupportedTimeout && !fd.failover.lacksUnwrittenDecoy
	if fd.tier == protocol.Full || hasEmulator || !fd.isHandoffPossible() || hasTimedOut {
		return false
	}
	target, hasTried := fd.legs.findRole(roleTarget), fd.handoff.phase != phaseNone && fd.handoff.holdStart >= startTime
	if unsupported := fd.rules.InspectOutput(protocol.Message{Flags: protocol.Unsupported}); unsupported != nil && (!hasTried || target != nil && target.isOpen()) {
		trigger := *unsupported
		trigger.Rule = "repeated decoy failure"
		fd.beginHold(phaseHoldingTrigger, &trigger, "", 0)
	}
	return fd.handoff.phase.isHolding()
}
