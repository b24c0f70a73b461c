package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func (h *harness) FindCancel(output protocol.Message) (protocol.Message, bool) {
	return protocol.Message{Kind: protocol.FirstKind, Flags: protocol.OutOfBand, Data: []byte("cancel")}, string(output.Data) == "canceled"
}

// failAfterCancel returns a session whose replacement, leg 2, has yet to replay a canceled query with reply.
func failAfterCancel(t *testing.T, reply string) *harness {
	h := newFullHarness(t, Options{}, "query")
	h.advanceClock(time.Second)
	h.sendInput("cancel", protocol.OutOfBand)
	h.expectEffects("send 1 cancel")
	h.sendReply(1, reply)
	h.expectEffects("deliver " + reply)
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "open 2 full")
	h.openLeg(2)
	return h
}

func TestCancelWithoutEffectIsNotReplayed(t *testing.T) {
	failAfterCancel(t, "rows").expectEffects("send 2 query")
}

func TestReplayedCancelKeepsItsDelayAfterADivergence(t *testing.T) {
	h := failAfterCancel(t, "canceled")
	h.expectEffects("send 2 query", "send 2 cancel")
	h.expectEffects()
	h.sendReply(2, "canceled too early")
	h.expectEffects("close 2", "open 3 full")
	h.openLeg(3)
	h.advanceClock(time.Second - 1)
	h.expectEffects("send 3 query")
	h.advanceClock(1)
	h.expectEffects("send 3 cancel")
	h.sendReply(3, "canceled")
	h.expectEffects("commit decoy3 failover")
}

func (h *harness) IsInterruption(output protocol.Message) bool {
	return string(output.Data) == "canceled"
}

func TestSlotWithACanceledWriteIsNotReplayed(t *testing.T) {
	h := newFullHarness(t, Options{}, "write")
	h.sendReply(1, "canceled")
	h.expectEffects("deliver canceled")
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "finish decoy failed: crash; no replay can restore the slot")
}
