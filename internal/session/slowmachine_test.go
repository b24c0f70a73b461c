package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestKnownIssueOfASlowMachineWithoutBarriers(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "write old", protocol.Submit)
	h.printOnChannel(0, 1, "", protocol.Persistent)
	h.advanceClock(time.Second)
	h.sendOnChannel(2, "write new", protocol.Submit)
	h.printOnChannel(0, 2, "", protocol.End|protocol.Persistent)
	h.beginLateHandoff()
	h.advanceClock(shortMargin)
	h.expectEffects("send 1 write old", "send 1 write new") // Nothing has shown the first write.
}

func TestSlowSlotThatRanARefusedInputIsReplaced(t *testing.T) {
	h := newHarness(t, Options{Retention: true, UnsupportedTimeout: time.Second})
	h.runExchange("write", "ok")
	h.sendOnChannel(0, "substitutable", protocol.Submit)
	h.printOnChannel(0, 0, "a ", 0)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.expectEffects("send 0 substitutable", "deliver a ", "open 1 full")
	replayWrite := func(id LegID) {
		h.openLeg(id)
		h.advanceClock(0)
		h.sendReply(id, "ok")
	}
	replayWrite(1)
	h.expectEffects("send 1 write", "send 1 substitutable")
	h.overloaded = true
	h.advanceClock(time.Second)
	h.expectEffects("open 2 full", "abort hold timeout", "deliver failure", "close 1")
	replayWrite(2)
	h.expectEffects("send 2 write", "send 2 substitute")
	h.sendReply(2, "a failure")
	h.expectEffects("retain 2", "commit decoy2 handoff")
}
