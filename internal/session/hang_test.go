package session

import (
	"testing"
	"time"
)

func (h *harness) IsExternal(string) bool { return h.isExternal }

// startSilentCommand returns a session that has opened leg 1 because of its silent primary.
func startSilentCommand(t *testing.T) *harness {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.runExchange("first", "reply")
	h.submitCommand("second")
	h.expectEffects("send 0 second")
	h.advanceClock(hangTimeout)
	h.expectEffects("open 1 cheap")
	return h
}

func (h *harness) replayUpToSilentCommand() {
	h.t.Helper()
	h.openLeg(1)
	h.expectEffects("send 1 first")
	h.sendReply(1, "reply")
	h.expectEffects("send 1 second")
}

func TestHungExternalPrimaryIsReplaced(t *testing.T) {
	h := startSilentCommand(t)
	h.replayUpToSilentCommand()
	h.sendReply(1, "answer")
	h.advanceClock(hangMargin)
	h.expectEffects("close 0", "commit decoy1 failover", "deliver answer")
}

func TestSlowExternalPrimaryIsKept(t *testing.T) {
	for name, endReplay := range map[string]func(*harness){
		"equally slow": (*harness).replayUpToSilentCommand,
		"same decoy":   func(h *harness) { h.machine.HandleLegOpened(1, "decoy0") },
		"no decoy":     func(h *harness) { h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed) },
		"divergence": func(h *harness) {
			h.openLeg(1)
			h.expectEffects("send 1 first")
			h.sendReply(1, "other")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startSilentCommand(t)
			endReplay(h)
			h.advanceClock(time.Hour)
			h.expectEffects("close 1")
			h.sendReply(0, "answer")
			h.expectEffects("deliver answer")
		})
	}
}

func TestLateReplyOfThePrimaryEndsItsReplacement(t *testing.T) {
	h := startSilentCommand(t)
	h.replayUpToSilentCommand()
	h.sendReply(1, "other")
	h.advanceClock(hangMargin - 1)
	h.sendReply(0, "answer")
	h.expectEffects("close 1", "deliver answer")
}

func TestSilentCommandRepeatsNoWrite(t *testing.T) {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.runExchange("write", "reply")
	h.submitCommand("second")
	h.advanceClock(time.Hour)
	h.expectEffects("send 0 second")

	h = startSilentCommand(t)
	h.replayUpToSilentCommand()
	h.submitCommand("write")
	h.expectEffects("send 0 write", "close 1")
}

// startSilentMachine returns a session whose external full primary, leg 1, has been silent on command for hangTimeout.
func startSilentMachine(t *testing.T, command string, hasFreeSlot bool) *harness {
	h := newFullHarness(t, Options{}, command)
	h.isExternal, h.lacksFreeSlot = true, !hasFreeSlot
	h.advanceClock(hangTimeout)
	return h
}

func TestHungExternalMachineIsReplaced(t *testing.T) {
	h := startSilentMachine(t, "id", true)
	h.expectEffects("open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 id")
	h.sendReply(2, "answer")
	h.advanceClock(hangMargin)
	h.expectEffects("close 1", "commit decoy2 failover", "deliver answer")
}

func TestSlowCommandHoldsASecondMachineBriefly(t *testing.T) {
	h := startSilentMachine(t, "sleep", true)
	h.expectEffects("open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 sleep")
	h.advanceClock(hangTimeout)
	h.expectEffects("close 2")
	h.advanceClock(time.Hour)
	h.sendReply(1, "answer")
	h.expectEffects("deliver answer")
}

func TestSilentMachineRepeatsNoUnknownProgramAndEvictsNothing(t *testing.T) {
	startSilentMachine(t, "job", true).expectEffects()
	startSilentMachine(t, "id", false).expectEffects()
}
