package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
)

func TestFailoverClosesASessionThatNoDecoyReproduces(t *testing.T) {
	for name, replies := range map[string]struct{ delivered, replayed string }{
		"a delivered giveaway":       {"giveaway\n", "clean\n"},
		"the position of type-ahead": {"first\nkeys second\n", "first\n second\nkeys"},
	} {
		h := newHarness(t, Options{})
		h.sendOnChannel(0, "command", protocol.Submit)
		h.printOnChannel(0, 0, replies.delivered, 0)
		h.machine.HandleDelivered(h.machine.undeliveredSize)
		h.printOnChannel(0, 0, "", protocol.End)
		h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
		for h.advanceClock(0); h.machine.primary == nil && !h.machine.closer.finished; h.advanceClock(time.Millisecond) {
			id := h.machine.nextLegID - 1
			h.openLeg(id)
			h.sendReply(id, replies.replayed)
		}
		if !h.machine.closer.finished {
			t.Errorf("%s: a replacement that differs was promoted", name)
		}
	}
}

// commandVerifier accepts any reply to the command "clock".
type commandVerifier struct{ Verifier }

func (v commandVerifier) Compare(exchange verify.Exchange) *verify.Divergence {
	if strings.Contains(exchange.Command, "clock") {
		return nil
	}
	return v.Verifier.Compare(exchange)
}

func TestReplacementIsVerifiedWithAllLinesOfAScript(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("trigger")
	h.advanceClock(0)
	h.openLeg(1)
	h.advanceClock(0)
	h.machine.HandleCommitDurable(1)
	for _, line := range []string{"clock", "last"} {
		h.sendOnChannel(0, line, protocol.Continue|protocol.Submit|protocol.Script|protocol.Stream)
	}
	h.printOnChannel(1, 0, "1\n", 0)
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.advanceClock(0)
	h.openLeg(2)
	h.machine.legs.findLeg(2).verifier = commandVerifier{h.NewVerifier()}
	h.advanceClock(0)
	if h.printOnChannel(2, 0, "2\n", 0); h.machine.primary == nil {
		t.Error("the replacement was not promoted")
	}
}
