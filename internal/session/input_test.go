package session

import (
	"testing"

	"decoysplice/internal/protocol"
)

func TestCancelWaitsForTheEmulatorsReply(t *testing.T) {
	h := newHarness(t, Options{})
	h.machine.primary.isSynchronous = true
	h.submitCommand("sleep")
	h.sendInput("cancel", protocol.OutOfBand)
	h.expectEffects("send 0 sleep")
	h.sendOutput(0, "error", protocol.Unsupported|protocol.End)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 sleep", "commit decoy1 handoff", "send 1 cancel")
}

func TestLaterInputDoesNotOvertakeACancel(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendInput("cancel", protocol.OutOfBand)
	h.submitCommand("next")
	h.expectEffects("send 0 cancel", "send 0 next")
}

func TestRiskyLineOfATerminalIsVotedOnUntilItsCommandEnds(t *testing.T) {
	h := newHarness(t, Options{})
	for index, step := range []struct {
		line, reply string
		isVoted     bool
	}{{"risky", "> ", true}, {"fi", "output\n# ", true}, {"id", "# ", false}} {
		h.sendInput(step.line, protocol.Interactive|protocol.Submit)
		h.advanceClock(0)
		if actual := h.machine.exchanges.findOldestExchange(0).vote != nil; actual != step.isVoted {
			t.Fatalf("the line %q has a vote: %t, expected %t", step.line, actual, step.isVoted)
		}
		if index == 0 {
			h.openLeg(1)
			h.openLeg(2)
		}
		for id := range LegID(3) {
			h.advanceClock(0)
			h.sendReply(id, step.reply)
		}
		h.advanceClock(0)
	}
}
