package session

import (
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// newSilentHarness returns a session whose primary has not answered "id", and
// whose standby, leg 1, has just been sent that command.
func newSilentHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{})
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.submitCommand("id")
	h.advanceClock(silenceTimeout - 1)
	h.expectEffects("send 0 id")
	h.advanceClock(1)
	h.expectEffects("open 1 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 id")
	return h
}

func TestStandbyReplacesHungPrimary(t *testing.T) {
	h := newSilentHarness(t)
	h.sendReply(1, "root")
	h.advanceClock(overtakeTimeout)
	h.expectEffects("claim 1", "commit decoy1 failover")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0", "deliver root")
}

func TestSlowCommandKeepsItsPrimary(t *testing.T) {
	h := newSilentHarness(t)
	h.advanceClock(30 * time.Second)
	h.sendReply(1, "root")
	h.advanceClock(overtakeTimeout - 1)
	h.sendReply(0, "root")
	h.expectEffects("close 1", "deliver root")

	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.submitCommand("id")
	h.advanceClock(4*silenceTimeout - 1)
	h.expectEffects("send 0 id")
}

func TestEndlessCommandHasAStandbyForABoundedTime(t *testing.T) {
	h := newSilentHarness(t)
	h.advanceClock(time.Hour)
	h.expectEffects("close 1", "open 2 cheap", "close 2", "open 3 cheap", "close 3", "open 4 cheap", "close 4", "open 5 cheap", "close 5")
}

func TestPausedUploadGetsNoStandby(t *testing.T) {
	h := newHarness(t, Options{})
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.submitCommand("cat")
	h.sendInput("data", protocol.Continue)
	h.advanceClock(time.Hour)
	h.expectEffects("send 0 cat", "send 0 data")
	h.sendInput("", protocol.Continue)
	h.advanceClock(silenceTimeout)
	h.expectEffects("send 0 ", "open 1 cheap")
}

func TestPrimaryThatIsNotBeingReadIsNotHung(t *testing.T) {
	h := newSilentHarness(t)
	h.hasUnreadOutput = true
	h.sendReply(1, "root")
	h.advanceClock(time.Hour)
	h.expectEffects("close 1")
}
