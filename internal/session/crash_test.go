package session

import (
	"testing"
	"time"
)

// crashTwoEmulators returns a session that has asked for the full leg 2.
func crashTwoEmulators(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{UnsupportedTimeout: 5 * time.Second})
	h.submitCommand("fatal")
	h.expectEffects("send 0 fatal")
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("close 0", "open 1 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 fatal", "commit decoy1 failover")
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "open 2 full")
	return h
}

func TestInputThatCrashedTwoEmulatorsRunsOnAFullMachine(t *testing.T) {
	h := crashTwoEmulators(t)
	h.openLeg(2)
	h.expectEffects("send 2 fatal", "commit decoy2 handoff")
	h.machine.HandleCommitDurable(2)
	h.sendReply(2, "reply")
	h.expectEffects("deliver reply")
}

func TestFailoverContinuesIfNoFullMachineIsFree(t *testing.T) {
	h := crashTwoEmulators(t)
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	h.expectEffects("close 2", "abort no slot: crash", "open 3 full", "open 4 cheap")
}

func TestImpossibleHandoffIsNotRepeatedAfterCrashes(t *testing.T) {
	h := crashTwoEmulators(t)
	h.machine.HandleLegOpened(2, "decoy2")
	h.machine.handoff.divergedDecoys = make([]string, fullDivergenceLimit)
	h.expectEffects("abort divergence", "open 3 cheap", "close 2")
}
