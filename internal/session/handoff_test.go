package session

import (
	"errors"
	"io"
	"testing"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

func TestReplyToATriggerSharesTheSyncOfItsCommit(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("id", "root")
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 id")
	h.sendReply(1, "root")
	h.expectEffects("commit decoy1 handoff", "send 1 trigger")
	h.sendReply(1, "real")
	h.expectEffects("deliver real")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0")
}

// A paused host reads an input long after it was sent.
func TestFullFollowerGetsTheOriginalTimeOfATimelyInput(t *testing.T) {
	h := newHarness(t, Options{})
	h.advanceClock(time.Minute)
	h.runExchange("id", "root")
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 id")
	if h.sentOriginalTime != time.Minute {
		t.Errorf("the original time is %v, expected %v", h.sentOriginalTime, time.Minute)
	}
}

func TestDivergedFollowerIsNeverPromoted(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("nproc", "4")
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.sendReply(1, "5")
	h.expectEffects("send 1 nproc", "close 1", "open 2 full")
	h.openLeg(2)
	h.sendReply(2, "6")
	h.expectEffects("send 2 nproc", "close 2", "abort divergence -4 +6", "send 0 trigger")
}

func TestSlowFollowerMustMatchReplyToTrigger(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.advanceClock(rules.DefaultHoldTimeout)
	h.expectEffects("abort hold timeout", "send 0 trigger")
	h.openLeg(1)
	h.expectEffects("send 1 trigger")
	h.sendReply(0, "ok")
	h.expectEffects("deliver ok")
	h.sendReply(1, "ok")
	h.expectEffects("commit decoy1 handoff")
}

func TestRefusedSlotDoesNotStall(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.machine.HandleLegClosed(h.now, 1, errors.New("full"))
	h.expectEffects("close 1", "abort no slot: full", "open 2 full", "send 0 trigger")
}

func TestUnsupportedReplyIsReplaced(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("top")
	h.expectEffects("send 0 top")
	h.sendOutput(0, "not found", protocol.Unsupported|protocol.End)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 top", "commit decoy1 handoff")
	h.sendReply(1, "tasks")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0", "deliver tasks")
}

func TestHandoffAtEnterVerifiesEchoAndDoesNotRepeatIt(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendInput("abc", protocol.Interactive)
	h.sendOutput(0, "ab", protocol.Opaque)
	h.expectEffects("send 0 abc", "deliver ab")
	h.sendInput("trigger", protocol.Interactive|protocol.Submit)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.sendOutput(1, "a", protocol.Opaque)
	h.expectEffects("send 1 abc")
	h.sendOutput(1, "bc", protocol.Opaque)
	h.expectEffects("commit decoy1 handoff", "send 1 trigger", "deliver c")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0")
}

func TestTypeAheadWaitsForPrompt(t *testing.T) {
	h := newHarness(t, Options{})
	h.sendInput("one", protocol.Interactive|protocol.Submit)
	h.sendInput("two", protocol.Interactive|protocol.Submit)
	h.sendInput("three", protocol.Interactive|protocol.Submit)
	h.expectEffects("send 0 one")
	h.sendReply(0, "$")
	h.expectEffects("deliver $", "send 0 two")
	h.advanceClock(typeAheadTimeout)
	h.expectEffects("open 1 full")
	h.advanceClock(rules.DefaultHoldTimeout)
	h.expectEffects("abort hold timeout", "send 0 three")
}

func TestReplayDebtOpensFollowerAndThrottlesInput(t *testing.T) {
	h := newHarness(t, Options{FollowerDebt: 2 * testLatency})
	h.runExchange("a", "1")
	h.submitCommand("b")
	h.expectEffects("send 0 b", "open 1 full")
	h.sendReply(0, "2")
	h.submitCommand("c")
	h.expectEffects("deliver 2")
	h.advanceClock(throttleFactor*testLatency + time.Millisecond)
	h.expectEffects("send 0 c")
}

func TestUnparsedInputPinsSession(t *testing.T) {
	h := newHarness(t, Options{})
	h.machine.HandleInput(protocol.Message{Kind: protocol.KindRaw, Flags: protocol.Continue, Data: []byte("?")})
	h.submitCommand("trigger")
	h.expectEffects("send 0 ?", "abort pinned: the session has data that its adapter cannot parse", "send 0 trigger")
}

func TestFailedPrimaryIsReplacedInMidReply(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("seq")
	h.sendOutput(0, "1 2", 0)
	h.expectEffects("send 0 seq", "deliver 1 2")
	h.machine.HandleLegClosed(h.now, 0, errors.New("reset"))
	h.expectEffects("close 0", "open 1 cheap")
	h.openLeg(1)
	h.sendReply(1, "1 2 3")
	h.expectEffects("send 1 seq", "commit decoy1 failover", "deliver  3")
}

func TestDecoyCloseFollowsItsOutput(t *testing.T) {
	h := newHarness(t, Options{Pacing: true})
	h.submitCommand("quit")
	h.sendReply(0, "bye")
	h.machine.HandleLegClosed(h.now, 0, io.EOF)
	h.expectEffects("send 0 quit")
	h.advanceClock(testLatency)
	h.expectEffects("deliver bye")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.expectEffects("close 0", "finish decoy closed")
}

func TestPacedTextPrecedesEndOfReply(t *testing.T) {
	h := newHarness(t, Options{Pacing: true})
	h.lead = time.Millisecond
	h.submitCommand("id")
	h.sendOutput(0, "root\n", 0)
	h.sendReply(0, "$")
	h.expectEffects("send 0 id")
	h.advanceClock(testLatency - h.lead)
	h.expectEffects("deliver root\n")
	h.advanceClock(h.lead)
	h.expectEffects("deliver $")
}

func TestCancelFollowsHeldTriggerToFullMachine(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("trigger")
	h.sendInput("cancel", protocol.OutOfBand)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.expectEffects("commit decoy1 handoff", "send 1 trigger", "send 1 cancel")
}

func TestCancelFollowsHeldReplyToFullMachine(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("sleep")
	h.expectEffects("send 0 sleep")
	h.sendOutput(0, "error", protocol.Unsupported|protocol.End)
	h.expectEffects("open 1 full")
	h.sendInput("cancel", protocol.OutOfBand)
	h.expectEffects()
	h.openLeg(1)
	h.expectEffects("send 1 sleep", "commit decoy1 handoff", "send 1 cancel")
}

func TestUnsupportedInputWaitsForSlowFollower(t *testing.T) {
	h := newHarness(t, Options{UnsupportedTimeout: 5 * time.Second})
	h.submitCommand("gcc")
	h.sendOutput(0, "failure", protocol.Unsupported|protocol.End)
	h.advanceClock(4 * time.Second)
	h.expectEffects("send 0 gcc", "open 1 full")
	h.openLeg(1)
	h.expectEffects("send 1 gcc", "commit decoy1 handoff")
}

func TestUnsupportedTriggerFailsAtTimeoutAndNeverRuns(t *testing.T) {
	h := newHarness(t, Options{UnsupportedTimeout: 5 * time.Second})
	h.ignoresUnsupported = true
	h.submitCommand("trigger")
	h.advanceClock(rules.DefaultHoldTimeout)
	h.sendOutput(0, "failure", protocol.Unsupported|protocol.End)
	h.advanceClock(5*time.Second - h.now - 1)
	h.expectEffects("open 1 full", "abort hold timeout", "send 0 trigger")
	h.advanceClock(1)
	h.expectEffects("abort hold timeout", "deliver failure", "close 1")
}

func TestForecastHearsOfEscalationByReplyOnce(t *testing.T) {
	h := newHarness(t, Options{})
	for range 2 {
		h.submitCommand("id")
		h.sendReply(0, "honeypot")
		h.advanceClock(time.Second)
		if h.escalationCount != 1 {
			t.Fatalf("escalationCount is %d, expected 1", h.escalationCount)
		}
	}
}

func TestHoldFollowsTheSpeedOfASlowMachine(t *testing.T) {
	h := newHarness(t, Options{})
	h.holdExtension = 3 * time.Second
	h.submitCommand("trigger")
	h.expectEffects("open 1 full")
	h.advanceClock(h.holdExtension)
	h.expectEffects()
	h.advanceClock(rules.DefaultHoldTimeout)
	h.expectEffects("abort hold timeout", "send 0 trigger")
}

func TestHandoffCompletesAfterApproximateReply(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("date")
	h.sendOutput(0, "ok", protocol.Unsupported|protocol.Approximate|protocol.End)
	h.advanceClock(time.Minute)
	h.expectEffects("send 0 date", "open 1 full", "abort hold timeout", "deliver ok")
	h.openLeg(1)
	h.sendReply(1, "ok")
	h.expectEffects("send 1 date", "commit decoy1 handoff")
}
