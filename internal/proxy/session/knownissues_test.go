package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// Each case is an open bug of journal/bugs: the session should outlive its decoy. It is
// expected to fail, and this test reports a case that no longer does.
func TestKnownIssuesOfFailover(t *testing.T) {
	longText := strings.Repeat("x", 2*typedComparisonLimit)
	for name, replies := range map[string]struct{ delivered, replayed string }{
		"a delivered giveaway":          {"giveaway\n", "clean\n"},
		"the position of type-ahead":    {"first\nkeys second\n", "first\n second\nkeys"},
		"a typed field in a long reply": {"clock 1\n" + longText, "clock 2\n" + longText},
	} {
		h := newHarness(t, Options{})
		h.sendOnChannel(0, "command", protocol.Submit)
		h.printOnChannel(0, 0, replies.delivered, 0)
		h.machine.HandleDelivered(h.machine.undeliveredSize)
		h.printOnChannel(0, 0, "", protocol.End)
		h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
		for h.advanceClock(0); h.machine.primary == nil && !h.machine.finished; h.advanceClock(time.Millisecond) {
			id := h.machine.nextLegID - 1
			h.openLeg(id)
			h.sendReply(id, replies.replayed)
		}
		if !h.machine.finished {
			t.Errorf("%s no longer closes the session: make it an ordinary test, and update the known issues", name)
		}
	}
}
