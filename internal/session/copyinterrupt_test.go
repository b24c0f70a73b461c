package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// measureInterruptDelay returns how long after a command's text a copy sends the Ctrl-C that followed it by originalDelay.
// The slot's programs block after blockDelay. markerFlags is protocol.Approximate if the emulator reported a sleep.
func measureInterruptDelay(t *testing.T, originalDelay, blockDelay time.Duration, markerFlags protocol.Flags) time.Duration {
	h := newHarness(t, Options{})
	h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Submit})
	text := protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Stream, Data: []byte("go\r\n")}
	h.machine.appendEntry(protocol.Output, text)
	h.machine.appendEntry(protocol.Output, protocol.Message{Channel: 1, Flags: markerFlags})
	h.machine.now = originalDelay
	h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Continue, Data: []byte("\x03")})
	const textTime = time.Minute
	replay, err := h.machine.NewCopy(textTime, "slot", testStallTimeout)
	if err != nil {
		t.Fatal(err)
	}
	replay.HandleOutput(textTime, protocol.Message{Flags: protocol.End | protocol.Emulated})
	var barriers []protocol.Message
	for now := textTime; now <= textTime+testStallTimeout; now += time.Millisecond {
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
				return now - textTime
			}
		}
	}
	return Never
}

func TestCopyInterruptsABlockedCommandAfterTheOriginalDelay(t *testing.T) {
	const originalDelay = 300 * time.Millisecond
	for _, test := range []struct {
		blockDelay, expected time.Duration
		markerFlags          protocol.Flags
	}{
		{0, originalDelay + shortMargin/2, 0},
		{2 * time.Second, 2 * time.Second, 0},
		{originalDelay, 2*originalDelay + shortMargin/2, protocol.Approximate},
		{2 * time.Second, 2*time.Second + originalDelay + shortMargin/2, protocol.Approximate},
	} {
		if actual := measureInterruptDelay(t, originalDelay, test.blockDelay, test.markerFlags); actual != test.expected {
			t.Errorf("Ctrl-C was sent after %s in the case %+v", actual, test)
		}
	}
}

func TestKnownIssueOfAnInterruptThatIsReplayedEarly(t *testing.T) {
	const originalDelay = 3 * time.Second
	if actual := measureInterruptDelay(t, originalDelay, 0, protocol.Approximate); actual >= originalDelay {
		t.Errorf("interrupts-2 no longer shows: Ctrl-C was sent after %s, and originally after %s", actual, originalDelay)
	}
}
