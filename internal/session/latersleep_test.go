package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// measureSlowCommandInterruptDelay copies "echo go; PROGRAMS; sleep 0.3; cd; sleep 5" and a Ctrl-C 400 ms after its text.
// It returns how long after the text the slot, on which PROGRAMS take programDuration, gets that key.
// With hasLeadingSleep, the command starts with "sleep 0.1".
func measureSlowCommandInterruptDelay(t *testing.T, programDuration time.Duration, hasLeadingSleep bool) time.Duration {
	h := newHarness(t, Options{})
	sleepMarker := protocol.Message{Channel: 1, Flags: protocol.Approximate}
	text := protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Stream, Data: []byte("go\r\n")}
	h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Submit})
	if hasLeadingSleep {
		h.machine.appendEntry(protocol.Output, sleepMarker)
		h.machine.now += 100 * time.Millisecond
	}
	textDelay := h.machine.now
	h.machine.appendEntry(protocol.Output, text)
	for _, duration := range []time.Duration{300 * time.Millisecond, 100 * time.Millisecond} {
		h.machine.appendEntry(protocol.Output, sleepMarker)
		h.machine.now += duration
	}
	h.machine.appendEntry(protocol.Input, protocol.Message{Channel: 1, Kind: protocol.FirstKind, Flags: protocol.Interactive | protocol.Continue, Data: []byte("\x03")})

	const startTime = time.Minute
	replay, err := h.machine.NewCopy(startTime, "slot", testStallTimeout)
	if err != nil {
		t.Fatal(err)
	}
	replay.HandleOutput(startTime, protocol.Message{Flags: protocol.End | protocol.Emulated})
	var barriers []protocol.Message
	textTime := Never
	for now := startTime; now <= startTime+testStallTimeout; now += time.Millisecond {
		if now == textTime {
			replay.HandleOutput(now, text)
		}
		if isBlocked := now < textTime || now-textTime >= programDuration; isBlocked && len(barriers) > 0 {
			replay.HandleOutput(now, barriers[0])
			barriers = barriers[1:]
		}
		inputs, _, _ := replay.Advance(now)
		replay.HandleSent(inputs)
		for _, input := range inputs {
			switch {
			case input.Kind == protocol.KindBarrier:
				barriers = append(barriers, input)
			case !input.Has(protocol.Submit):
				return now - textTime
			default:
				textTime = now + textDelay + time.Millisecond
			}
		}
	}
	t.Fatal("the copy did not send Ctrl-C")
	return Never
}

func TestKnownIssueOfAnInterruptAfterSlowProgramsBetweenSleeps(t *testing.T) {
	const programDuration = 2 * time.Second
	const directoryChangeDelay = programDuration + 300*time.Millisecond
	if actual := measureSlowCommandInterruptDelay(t, programDuration, false); actual < directoryChangeDelay {
		t.Errorf("without a leading sleep, Ctrl-C was sent after %s, and the cd runs after %s", actual, directoryChangeDelay)
	}
	if actual := measureSlowCommandInterruptDelay(t, programDuration, true); actual >= directoryChangeDelay {
		t.Errorf("drivers-6 no longer shows: Ctrl-C was sent after %s, and the cd runs after %s", actual, directoryChangeDelay)
	}
}
