package session

import (
	"io"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestReplayedPipelineWaitsOnlyForFlushedReplies(t *testing.T) {
	for _, flags := range []protocol.Flags{0, protocol.Flush} {
		h := newHarness(t, Options{})
		h.submitCommand("first")
		h.sendInput("execute", protocol.Continue|flags)
		h.advanceClock(0)
		h.machine.HandleOutput(h.now, 0, protocol.Message{Kind: protocol.FirstKind, Data: []byte("frame")})
		h.advanceClock(0)
		h.machine.HandleInput(protocol.Message{Kind: protocol.FirstKind, Flags: protocol.Continue | protocol.Submit, Data: []byte("second")})
		h.advanceClock(0)
		h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
		h.advanceClock(0)
		id := h.machine.nextLegID - 1
		h.openLeg(id)
		h.advanceClock(0)
		if isSent := h.machine.legs.findLeg(id).isCaughtUp(); isSent != (flags == 0) {
			t.Errorf("after the flags %d, the second command is sent before the first reply: %t", flags, isSent)
		}
	}
}

func TestSessionEndsOnlyOnceItsLastOutputIsWritten(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("quit")
	h.advanceClock(0)
	h.sendReply(0, "bye")
	h.machine.HandleLegClosed(h.now, 0, io.EOF)
	if h.machine.Advance(time.Hour); h.machine.closer.finished {
		t.Fatal("the session has finished with unwritten output")
	}
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	if h.machine.Advance(time.Hour); !h.machine.closer.finished {
		t.Error("the session has not finished")
	}
}
