package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestReplayContinuesPastOutputThatAFilterHasBuffered(t *testing.T) {
	chunk := strings.Repeat("x", 32<<10)
	h := newHarness(t, Options{})
	h.sendOnChannel(0, "filter", protocol.Submit)
	for range typedComparisonLimit / len(chunk) {
		h.printOnChannel(0, 0, chunk, 0)
		h.machine.HandleDelivered(h.machine.undeliveredSize)
	}
	h.sendOnChannel(0, "more stdin", protocol.Continue|protocol.Opaque)
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.advanceClock(0)
	id := h.machine.nextLegID - 1
	h.openLeg(id)
	h.printOnChannel(id, 0, strings.Repeat("x", typedComparisonLimit-100), 0)
	if h.advanceClock(time.Second); !h.machine.legs.findLeg(id).isCaughtUp() {
		t.Fatal("the follower lacks the input that flushes its last 100 bytes")
	}
	if h.machine.primary != nil {
		t.Fatal("the follower was promoted without its last 100 bytes")
	}
	if h.printOnChannel(id, 0, chunk[:100], 0); h.machine.primary == nil {
		t.Error("the follower was not promoted")
	}
}

func TestLongReplyMayHaveTypedFields(t *testing.T) {
	chunk := strings.Repeat("x", 32<<10) + "\n"
	for ending, isMatch := range map[string]bool{"end": true, "other": false} {
		h := newHarness(t, Options{})
		printReply := func(id LegID, firstLine, lastLine string) {
			h.printOnChannel(id, 0, firstLine, 0)
			for range 2 * typedComparisonLimit / len(chunk) {
				h.printOnChannel(id, 0, chunk, 0)
				h.machine.HandleDelivered(h.machine.undeliveredSize)
			}
			h.printOnChannel(id, 0, lastLine, protocol.End)
		}
		h.sendOnChannel(0, "command", protocol.Submit)
		printReply(0, "clock 1\n", "end")
		h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
		h.advanceClock(0)
		id := h.machine.nextLegID - 1
		h.openLeg(id)
		printReply(id, "clock 22\n", ending)
		if isPromoted := h.machine.primary != nil; isPromoted != isMatch {
			t.Errorf("a follower whose reply ends in %q is promoted: %t", ending, isPromoted)
		}
	}
}
