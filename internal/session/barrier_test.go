package session

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

func TestSlowSlotDelaysTheInputThatFollowsASilentWrite(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "write late", protocol.Submit)
	h.printOnChannel(0, 1, "", protocol.Approximate)
	h.advanceClock(2 * time.Second)
	h.printOnChannel(0, 1, "", protocol.Persistent)
	h.advanceClock(time.Second)
	h.sendOnChannel(2, "write new", protocol.Submit)
	h.printOnChannel(0, 2, "ok", protocol.End|protocol.Persistent)
	h.advanceClock(time.Minute)
	h.holdExtension = time.Hour
	h.machine.Escalate(h.now, testTrigger)
	h.advanceClock(0)
	h.effects, h.greetingFlags = nil, protocol.Emulated
	h.openLeg(1)
	answerBarrier := func() {
		h.machine.HandleOutput(h.now, 1, protocol.NewBarrier())
		h.advanceClock(0)
	}

	t.Log("the slot reaches the sleep 4 s late, and needs another 4 s for the write")
	h.advanceClock(4 * time.Second)
	h.expectEffects("send 1 write late", "send 1 ")
	answerBarrier()
	h.advanceClock(3*time.Second - 1)
	h.expectEffects()
	h.advanceClock(1)
	h.advanceClock(4 * time.Second)
	h.expectEffects("send 1 ")
	answerBarrier()
	h.expectEffects("send 1 write new")
}

func TestInterruptWaitsForALateAssignment(t *testing.T) {
	for command, isAwaited := range map[string]bool{
		"sleep 5; x=1; sleep 600": true, "sleep 5; unset x; sleep 600": true, "sleep 5; sleep 600": false, "while :; do sleep 5; done": false,
	} {
		h := newHarness(t, Options{})
		h.sendOnChannel(1, command, protocol.Interactive|protocol.Submit)
		for range 2 {
			h.printOnChannel(0, 1, "", protocol.Approximate)
			h.advanceClock(5 * time.Second)
		}
		h.machine.dispatcher.dispatchInput(&headInput{message: protocol.Message{Channel: 1, Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte("\x03")}})
		h.beginLateHandoff()
		h.advanceClock(time.Second)
		h.advanceClock(time.Second)
		if isInterrupted := slices.Contains(h.effects, "send 1 \x03"); isInterrupted == isAwaited {
			t.Errorf("2 s after %q, the effects are %q", command, h.effects)
		}
		for range 10 {
			h.advanceClock(time.Second)
		}
		if !slices.Contains(h.effects, "commit decoy1 handoff") {
			t.Errorf("12 s after %q, the effects are %q", command, h.effects)
		}
	}
}

func TestInterruptWaitsForTheLastSleepOfASlowSlot(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "sleeps", protocol.Interactive|protocol.Submit)
	for _, duration := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		h.printOnChannel(0, 1, "", protocol.Approximate)
		h.advanceClock(duration)
	}
	h.advanceClock(0)
	h.machine.dispatcher.dispatchInput(&headInput{message: protocol.Message{Channel: 1, Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte("\x03")}})
	h.greetingFlags = protocol.Emulated
	h.beginLateHandoff()
	h.expectEffects("send 1 sleeps", "send 1 ")
	// The programs before each sleep take the slot 5 s.
	for _, delay := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond} {
		h.advanceClock(5 * time.Second)
		h.machine.HandleOutput(h.now, 1, protocol.NewBarrier())
		h.advanceClock(delay - 1)
		h.expectEffects()
		h.advanceClock(1)
		h.expectEffects("send 1 ")
	}
	h.machine.HandleOutput(h.now, 1, protocol.NewBarrier())
	h.expectEffects("send 1 \x03", "commit decoy1 handoff")
}
