package session

import (
	"testing"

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

func TestBackupIsPromotedInsteadOfSuspectFollower(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 id", "claim 2")
	h.sendReply(2, "root")
	h.expectEffects("close 1", "commit decoy2 handoff", "send 2 trigger")
}

func TestOriginalIsPromotedIfItsHostAnswersFirst(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("open 2 full")
	h.suspects = nil
	h.expectEffects("close 2", "claim 1", "commit decoy1 handoff", "send 1 trigger")
}

func TestRefusedBackupDoesNotAbortHandoff(t *testing.T) {
	h := newSuspectHarness(t)
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("open 2 full")
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	h.expectEffects("close 2", "claim 1", "commit decoy1 handoff")
}

func TestHoldTimeoutAppliesToBackup(t *testing.T) {
	h := newSuspectHarness(t)
	h.submitCommand("trigger")
	h.advanceClock(rules.DefaultHoldTimeout)
	h.expectEffects("open 2 full", "abort hold timeout", "send 0 trigger", "send 1 trigger")
}

func TestOverloadDefersBackupUntilHold(t *testing.T) {
	h := newSuspectHarness(t)
	h.overloaded = true
	h.expectEffects()
	h.submitCommand("trigger")
	h.expectEffects("open 2 full")
}

func TestIntermittentHostCausesOneBackupPerInterval(t *testing.T) {
	h := newSuspectHarness(t)
	h.expectEffects("open 2 full")
	h.suspects = nil
	h.expectEffects("close 2")
	h.suspects = []string{"decoy1"}
	h.expectEffects()
	h.advanceClock(backupInterval)
	h.expectEffects("open 3 full")
}

func TestSuspectPrimaryIsNotReplaced(t *testing.T) {
	h := newHarness(t, Options{})
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("commit decoy1 handoff")
	h.suspects = []string{"decoy1"}
	h.submitCommand("id")
	h.expectEffects("send 1 id")
}
