package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestGiveawayThatSpansOutputsEscalatesBeforeItsFirstByte(t *testing.T) {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.submitCommand("id")
	h.expectEffects("send 0 id")
	for _, piece := range []string{"ho", "ney"} {
		h.sendOutput(0, piece, protocol.Stream)
		h.expectEffects()
		h.advanceClock(lineTimeout / 3)
	}
	h.sendOutput(0, "pot", protocol.Stream|protocol.End)
	h.expectEffects("open 1 full")
}

func TestUnfinishedLineOfAThirdPartyWaitsOnlyForItsTimeout(t *testing.T) {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.submitCommand("id")
	h.expectEffects("send 0 id")
	h.sendOutput(0, "line\n", protocol.Stream)
	h.expectEffects("deliver line\n")
	for range 2 {
		h.sendOutput(0, "Pass\t", protocol.Stream)
		h.advanceClock(0)
		h.advanceClock(lineTimeout - 1)
		h.sendOutput(0, "word: ", protocol.Stream)
		h.expectEffects()
		h.advanceClock(1)
		h.expectEffects("deliver Pass\t", "deliver word: ")
	}
}

func TestEchoOfAThirdPartyDoesNotWaitForItsLine(t *testing.T) {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.sendInput("a", protocol.Interactive)
	h.advanceClock(0)
	h.expectEffects("send 0 a")
	h.advanceClock(time.Second) // The paced time passes.
	h.sendOutput(0, "a", protocol.Stream)
	h.expectEffects("deliver a")
}
