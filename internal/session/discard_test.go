package session

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

type discardRecorder struct {
	*harness
	decoys   []string
	overlap  time.Duration
	commands []event.CommandID
}

func (r *discardRecorder) Record(details event.Event) {
	if discard, ok := details.(event.Discard); ok {
		r.decoys, r.overlap = append(r.decoys, discard.Decoy), discard.Overlap
		r.commands = append(r.commands, discard.RefusedCommand)
	}
}

func TestLosingCompetitorIsDiscarded(t *testing.T) {
	h := newSuspectHarness(t)
	recorder := &discardRecorder{harness: h}
	h.machine.effects = recorder
	h.submitCommand("trigger")
	h.expectEffects("open 2 full", "claim 1")
	h.openLeg(2)
	h.expectEffects("claim 2", "send 2 id")
	h.acknowledgeClaim(2)
	h.sendReply(2, "root")
	h.expectEffects("commit decoy2 handoff", "close 1", "send 2 trigger")
	if expected := []string{"decoy1"}; !slices.Equal(recorder.decoys, expected) {
		t.Errorf("the discarded decoys are %q, expected %q", recorder.decoys, expected)
	}
}

func TestDiscardOverlapExcludesRepeatedInputs(t *testing.T) {
	h := newSuspectHarness(t)
	recorder := &discardRecorder{harness: h}
	h.machine.effects, h.suspects = recorder, nil
	h.advanceClock(time.Second)
	h.submitCommand("ls")
	h.expectEffects("send 0 ls")
	h.sendReply(0, "file")
	h.expectEffects("send 1 ls", "deliver file")
	h.sendReply(1, "file")
	h.expectEffects()
	h.advanceClock(time.Millisecond)
	h.suspects = []string{"decoy1"}
	h.submitCommand("trigger")
	h.expectEffects("open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 id", "claim 1", "claim 2")
	h.acknowledgeClaim(2)
	h.sendReply(2, "root")
	h.expectEffects("send 2 ls")
	h.sendReply(2, "file")
	h.expectEffects("commit decoy2 handoff", "close 1", "send 2 trigger")
	if recorder.overlap != time.Millisecond {
		t.Errorf("the overlap is %v, expected %v", recorder.overlap, time.Millisecond)
	}
}

func TestFollowersRunOfARefusedCommandIsDiscarded(t *testing.T) {
	for name, test := range map[string]struct {
		// before precedes the refused command, and during its refusal.
		before, during func(*harness)
		expected       []event.CommandID
	}{
		"open follower":   {expected: []event.CommandID{{Leg: 1, Number: 2}}},
		"closed follower": {during: func(h *harness) { h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed) }, expected: []event.CommandID{{Leg: 1, Number: 2}}},
		"shared slot":     {during: func(h *harness) { h.machine.MarkShared() }},
		"running command": {before: func(h *harness) { h.sendOnChannel(1, "other", protocol.Submit) }},
		"later command":   {during: func(h *harness) { h.sendOnChannel(1, "other", protocol.Submit) }},
		"later data":      {during: func(h *harness) { h.sendOnChannel(1, "data", protocol.Continue) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSavedHarness(t)
			recorder := &discardRecorder{harness: h}
			h.machine.effects, h.overloaded = recorder, true
			if test.before != nil {
				test.before(h)
			}
			h.sendOnChannel(0, "substitutable", protocol.Submit)
			h.advanceClock(0)
			if test.during != nil {
				test.during(h)
				h.advanceClock(0)
			}
			h.printOnChannel(0, 0, "a ", 0)
			h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
			h.advanceClock(time.Second)
			h.advanceClock(time.Second)
			if len(h.machine.refusals.substitutes) != 1 {
				t.Fatal("the command was not refused")
			}
			if !slices.Equal(recorder.commands, test.expected) {
				t.Errorf("the discarded commands are %v, expected %v", recorder.commands, test.expected)
			}
		})
	}
}
