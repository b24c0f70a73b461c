package session

import (
	"slices"
	"testing"

	"decoysplice/internal/protocol/event"
)

type discardRecorder struct {
	*harness
	decoys []string
}

func (r *discardRecorder) Record(details event.Event) {
	if discard, ok := details.(event.Discard); ok {
		r.decoys = append(r.decoys, discard.Decoy)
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
