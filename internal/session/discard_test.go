package session

import (
	"slices"
	"testing"
	"time"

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

