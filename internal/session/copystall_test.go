package session

import (
	"errors"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestStalledCommandBesideATerminalDoesNotEndTheCopies(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "write", protocol.Interactive|protocol.Submit)
	h.printOnChannel(0, 1, "# ", protocol.End)
	h.advanceClock(time.Second)
	h.sendOnChannel(2, "write", protocol.Submit)
	h.printOnChannel(0, 2, "done", protocol.End)
	h.advanceClock(time.Second)
	replay, err := h.machine.NewCopy(h.now, "slot", testStallTimeout)
	if err != nil {
		t.Fatal(err)
	}
	replay.MarkFinalAttempt()
	replay.HandleOutput(h.now, protocol.Message{Flags: protocol.End | protocol.Emulated})
	hasCommand := false
	for deadline := h.now; err == nil && deadline != Never; {
		var inputs []protocol.Message
		h.now = deadline
		inputs, deadline, err = replay.Advance(h.now)
		replay.HandleSent(inputs)
		for _, input := range inputs {
			switch deadline = h.now; {
			case input.Kind == protocol.KindBarrier:
				replay.HandleOutput(h.now, input)
			case input.Channel == 1:
				replay.HandleOutput(h.now, protocol.EndMarker(1))
			default:
				hasCommand = true
			}
		}
	}
	if !hasCommand || !errors.Is(err, ErrCopyStalled) {
		t.Errorf("the copy ended with %v (hasCommand=%v), expected %v after the command", err, hasCommand, ErrCopyStalled)
	}
}
