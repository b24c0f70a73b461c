package session

import (
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

func TestVisitIsHandedOffBeforeItsTranscriptIsFull(t *testing.T) {
	h := newHarness(t, Options{Retention: true, Transcript: transcript.New(t.TempDir(), 10_000)})
	h.sendOnChannel(0, strings.Repeat("x", 3000), protocol.Submit)
	h.expectEffects("send 0 "+strings.Repeat("x", 20), "open 1 full")
}

func TestImpossibleEscalationIsLoggedWithItsCause(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.advanceClock(time.Second)
	h.effects = nil
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("abort pinned: " + causeUnrepeatable)
}

func TestReplayInASharedSlotSendsOnlyReadOnlyInputs(t *testing.T) {
	for command, expected := range map[string][]string{"read": {"claim 1", "send 1 read"}, "write if it exists": {"claim 1", "close 1", "abort divergence"}} {
		h := newHarness(t, Options{Retention: true})
		h.runExchange(command, "no such file")
		h.machine.FollowVisit(h.now)
		h.expectEffects("open 1 full")
		h.openLeg(1)
		h.expectEffects(expected...)
	}
}

func TestReplayInASharedSlotJudgesTheCompletedPartOfARefusal(t *testing.T) {
	for completed, expected := range map[string]bool{"": true, "read; ": true, "write if it exists; ": false} {
		m := newHarness(t, Options{Retention: true}).machine
		m.visit.isStale = true
		m.refusals = refusalState{substitutes: map[int64]protocol.Message{0: {}}, completedParts: map[int64]string{0: completed}}
		if actual := m.replayer.mayReplay(&leg{id: 1, role: roleTarget, tier: protocol.Full}, protocol.Message{Flags: protocol.Submit, Command: "write"}); actual != expected {
			t.Errorf("mayReplay is %t for the completed part %q, expected %t", actual, completed, expected)
		}
	}
}

func TestRefusedGreetingIsDelivered(t *testing.T) {
	h := &harness{t: t, ignoresUnsupported: true}
	h.machine = New(Options{Effects: h, Policy: h, Transcript: transcript.New(t.TempDir(), 1<<30), FollowerDebt: time.Hour})
	h.machine.HandleLegOpened(0, "decoy0")
	h.sendOutput(0, "too many clients", protocol.End|protocol.Unsupported)
	h.expectEffects("open 0 cheap", "deliver too many clients")
}

func TestSessionWithoutTranscriptDeliversARefusal(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.HandleTranscriptLoss()
	h.sendOnChannel(0, "unknown", protocol.Submit)
	h.printOnChannel(0, 0, "failure", protocol.End|protocol.Unsupported)
	h.expectEffects("send 0 unknown", "abort pinned: "+causeTranscriptLoss, "deliver failure")
}
