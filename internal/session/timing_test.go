package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

func (h *harness) sendOnChannel(number uint32, text string, flags protocol.Flags) {
	h.machine.HandleInput(protocol.Message{Channel: number, Kind: protocol.FirstKind, Flags: flags, Data: []byte(text), Command: text})
	h.advanceClock(0)
}

func (h *harness) printOnChannel(id LegID, number uint32, text string, flags protocol.Flags) {
	output := protocol.Message{Channel: number, Flags: flags}
	if text != "" {
		output.Kind, output.Flags, output.Data = protocol.FirstKind, flags|protocol.Stream, []byte(text)
	}
	h.machine.HandleOutput(h.now, id, output)
	h.advanceClock(0)
}

// beginLateHandoff opens the target, leg 1, after a minute, and discards the earlier effects.
func (h *harness) beginLateHandoff() {
	h.advanceClock(time.Minute)
	h.holdExtension = time.Minute
	h.machine.Escalate(h.now, testTrigger)
	h.advanceClock(0)
	h.effects = nil
	h.openLeg(1)
}

func TestReplayGivesASilentWriteItsTime(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "write late", protocol.Submit)
	h.advanceClock(2 * time.Second)
	h.printOnChannel(0, 1, "", protocol.Persistent)
	h.advanceClock(time.Second)
	h.sendOnChannel(2, "write new", protocol.Submit)
	h.printOnChannel(0, 2, "ok", protocol.End|protocol.Persistent)
	h.beginLateHandoff()
	h.advanceClock(3*time.Second - 1)
	h.expectEffects("send 1 write late")
	h.advanceClock(1)
	h.expectEffects("send 1 write new")
}

func TestPromotionWaitsForASilentWrite(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(1, "write late", protocol.Submit)
	h.advanceClock(4 * time.Second)
	h.printOnChannel(0, 1, "", protocol.Persistent)
	h.beginLateHandoff()
	h.advanceClock(4 * time.Second)
	h.expectEffects("send 1 write late")
	h.advanceClock(longMargin)
	h.expectEffects("commit decoy1 handoff")
}

func TestReplayedInputFollowsTheTextBeforeIt(t *testing.T) {
	for _, isBuffered := range []bool{false, true} {
		h := newHarness(t, Options{})
		h.sendOnChannel(1, "head", protocol.Submit)
		h.printOnChannel(0, 1, "first\n", 0)
		h.sendOnChannel(1, "second", protocol.Continue|protocol.Opaque|protocol.Stream)
		h.beginLateHandoff()
		h.advanceClock(shortMargin - 1)
		h.expectEffects("send 1 head")
		if isBuffered {
			h.advanceClock(1)
			h.expectEffects("send 1 second")
		} else {
			h.printOnChannel(1, 1, "first\n", 0)
			h.expectEffects("send 1 second", "commit decoy1 handoff")
		}
	}
}

func TestLostSlotWithOverlappingWritersIsNotReplayed(t *testing.T) {
	const replayed, closed = "open 2 full", "finish decoy failed: crash; no replay can restore the slot"
	for _, test := range []struct {
		firstFlags           protocol.Flags
		secondPath, expected string
	}{{protocol.End, "/tmp/d/f", replayed}, {0, "/tmp/d/g", replayed}, {0, "/tmp/d/f", closed}, {0, "f", closed}, {0, "/tmp/d", closed}, {0, "/", closed}} {
		h := newFullHarness(t, Options{}, "write /tmp/d/f")
		h.printOnChannel(1, 0, "ok", test.firstFlags)
		h.sendOnChannel(1, "write "+test.secondPath, protocol.Submit)
		h.printOnChannel(1, 1, "ok", protocol.End)
		h.effects = nil
		h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
		h.expectEffects("close 1", test.expected)
	}
}

func TestReplayAfterADivergenceWaitsForFinishedJobs(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("job 1s", "started")
	h.advanceClock(time.Minute)
	h.runExchange("jobs", "done")
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("close 0", "open 1 cheap")
	h.openLeg(1)
	h.sendReply(1, "started")
	h.sendReply(1, "running")
	h.expectEffects("send 1 job 1s", "send 1 jobs", "close 1", "open 2 cheap")
	h.openLeg(2)
	h.sendReply(2, "started")
	h.advanceClock(time.Second)
	h.expectEffects("send 2 job 1s")
	h.advanceClock(shortMargin)
	h.expectEffects("send 2 jobs")
}

func TestOverlappingSleepersKeepTheirDistanceAfterADivergence(t *testing.T) {
	h := newHarness(t, Options{})
	for index, command := range []string{"write first", "write second"} {
		h.sendOnChannel(uint32(1+index), command, protocol.Submit)
		h.printOnChannel(0, uint32(1+index), "", protocol.Approximate)
		h.advanceClock(time.Second)
	}
	for number := range uint32(2) {
		h.printOnChannel(0, 1+number, "ok", protocol.End)
	}
	h.beginLateHandoff()
	h.printOnChannel(1, 1, "other", protocol.End)
	h.expectEffects("send 1 write first", "send 1 write second", "close 1", "open 2 full")
	h.openLeg(2)
	h.advanceClock(time.Second - 1)
	h.expectEffects("send 2 write first")
	h.advanceClock(1)
	for number := range uint32(2) {
		h.printOnChannel(2, 1+number, "ok", protocol.End)
	}
	h.expectEffects("send 2 write second", "commit decoy2 handoff")
}
