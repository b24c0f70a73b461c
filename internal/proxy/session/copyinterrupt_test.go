package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func TestCopyInterruptsABlockedCommandAfterTheOriginalDelay(t *testing.T) {
	const originalDelay = 300 * time.Millisecond
	for blockDelay, expected := range map[time.Duration]time.Duration{0: originalDelay + shortMargin/2, 2 * time.Second: 2 * time.Second} {
		h := newHarness(t, Options{})
		h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Submit})
		text := protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Stream, Data: []byte("go\r\n")}
		h.machine.appendEntry(protocol.Output, text)
		h.machine.now = originalDelay
		h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Continue, Data: []byte("\x03")})
		const textTime = time.Minute
		replay, err := h.machine.NewCopy(textTime, "slot", testStallTimeout)
		if err != nil {
			t.Fatal(err)
		}
		replay.HandleOutput(textTime, protocol.Message{Flags: protocol.End | protocol.Emulated})
		var barriers []protocol.Message
		interruptTime := Never
		for now := textTime; now <= textTime+expected && interruptTime == Never; now += time.Millisecond {
			if now >= textTime+blockDelay && len(barriers) > 0 {
				replay.HandleOutput(now, barriers[0])
				barriers = barriers[1:]
			}
			inputs, _, _ := replay.Advance(now)
			replay.HandleSent(inputs)
			for _, input := range inputs {
				switch {
				case input.Kind == protocol.KindBarrier:
					barriers = append(barriers, input)
				case input.Has(protocol.Submit):
					replay.HandleOutput(now, text)
				default:
					interruptTime = now
				}
			}
		}
		if interruptTime != textTime+expected {
			t.Errorf("with blockDelay %s, Ctrl-C was sent at %s, expected %s", blockDelay, interruptTime, textTime+expected)
		}
	}
}
