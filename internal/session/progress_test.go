package session

import (
	"testing"
	"time"

	"decoysplice/internal/cluster/rules"
)

// newSuspectHarness returns a session whose synchronized speculative follower,
// leg 1, has just become suspect.
func newSuspectHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{FollowerDebt: testLatency})
	h.submitCommand("id")
	h.expectEffects("send 0 id", "open 1 full")
	h.sendReply(0, "root")
	h.expectEffects("deliver root")
	h.openLeg(1)
	h.sendReply(1, "root")
	h.expectEffects("send 1 id")
	h.suspects = []string{"decoy1"}
	return h
}

func TestCompetitorIsPromotedInsteadOfSuspectFollower(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("open 2 full", "claim 1")
	h.openLeg(2)
	h.expectEffects("claim 2", "send 2 id")
	h.acknowledgeClaim(1)
	h.acknowledgeClaim(2)
	h.sendReply(2, "root")
	h.expectEffects("commit decoy2 handoff", "close 1", "send 2 trigger")
}

func TestOriginalIsPromotedIfItsHostAnswersFirst(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("open 2 full", "claim 1")
	h.acknowledgeClaim(1)
	h.suspects = nil
	h.expectEffects("commit decoy1 handoff", "close 2", "send 1 trigger")
}

func TestRefusedCompetitorDoesNotAbortHandoff(t *testing.T) {
	h := newSuspectHarness(t)
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("claim 1", "open 2 full")
	h.acknowledgeClaim(1)
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	h.expectEffects("close 2", "commit decoy1 handoff")
}

func TestHoldTimeoutAppliesToCompetitor(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.advanceClock(rules.DefaultHoldTimeout)
	h.expectEffects("open 2 full", "claim 1", "abort hold timeout", "send 0 trigger", "send 1 trigger")
}

func TestOverloadDefersCompetitorUntilHold(t *testing.T) {
	h := newSuspectHarness(t)
	h.overloaded = true
	h.expectEffects()
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "open 2 full")
}

func TestIntermittentHostCausesOneCompetitorPerInterval(t *testing.T) {
	h := newSuspectHarness(t)
	h.expectEffects("open 2 full")
	h.suspects = nil
	h.expectEffects("close 2")
	h.suspects = []string{"decoy1"}
	h.expectEffects()
	h.advanceClock(2 * fullStallTimeout)
	h.expectEffects("open 3 full")
}

func TestHungVoterDoesNotBlockFailover(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendReply(0, "clean")
	h.expectEffects("deliver clean")
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.advanceClock(time.Second)
	h.expectEffects("close 0", "open 3 cheap", "close 2")
	h.openLeg(3)
	h.sendReply(3, "clean")
	h.expectEffects("send 3 risky", "commit decoy3 failover", "open 4 cheap", "open 5 cheap")
}

func TestSlowCommandInReplayGetsNoCompetitor(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("sleep")
	h.advanceClock(8 * time.Second)
	h.sendReply(0, "done")
	h.expectEffects("send 0 sleep", "deliver done")
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("close 0", "open 1 cheap")
	h.openLeg(1)
	h.advanceClock(8 * time.Second)
	h.expectEffects("send 1 sleep")
	h.advanceClock(cheapStallTimeout)
	h.expectEffects("open 2 cheap")
}
