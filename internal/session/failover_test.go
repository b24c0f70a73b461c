package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"decoysplice/internal/session/transcript"
)

var errDecoyCrashed = errors.New("crash")

func TestInputThatCrashesEveryDecoyEndsSession(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("fatal")
	h.expectEffects("send 0 fatal")
	for id := range LegID(failureLimit - 1) {
		h.machine.HandleLegClosed(h.now, id, errDecoyCrashed)
		h.expectEffects(fmt.Sprint("close ", id), fmt.Sprintf("open %d cheap", id+1))
		h.openLeg(id + 1)
		h.expectEffects(fmt.Sprintf("send %d fatal", id+1), fmt.Sprintf("commit decoy%d failover", id+1))
	}
	h.machine.HandleLegClosed(h.now, failureLimit-1, errDecoyCrashed)
	h.expectEffects(fmt.Sprint("close ", failureLimit-1), "finish decoy failed: crash")
}

func TestReplayThatCrashesEveryDecoyEndsSession(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("fatal", "reply")
	for id := range LegID(failureLimit) {
		h.machine.HandleLegClosed(h.now, id, errDecoyCrashed)
		h.advanceClock(failoverRetryLimit)
		h.expectEffects(fmt.Sprint("close ", id), fmt.Sprintf("open %d cheap", id+1))
		h.openLeg(id + 1)
		h.expectEffects(fmt.Sprintf("send %d fatal", id+1))
	}
	h.machine.HandleLegClosed(h.now, failureLimit, errDecoyCrashed)
	h.expectEffects(fmt.Sprint("close ", failureLimit), "finish decoy failed: crash")
}

// newFullHarness returns a session whose full primary, leg 1, has been sent command.
func newFullHarness(t *testing.T, options Options, command string) *harness {
	t.Helper()
	h := newHarness(t, options)
	h.machine.Escalate(h.now, testTrigger)
	h.expectEffects("open 1 full")
	h.openLeg(1)
	h.advanceClock(0)
	h.machine.HandleCommitDurable(1)
	h.effects = nil
	h.submitCommand(command)
	h.expectEffects("send 1 " + command)
	return h
}

func TestSilentPrimaryIsNeverReplaced(t *testing.T) {
	h := newFullHarness(t, Options{}, "sleep")
	h.machine.HandleDelivered(h.machine.undeliveredSize)
	h.suspects = []string{"decoy1"}
	h.advanceClock(time.Hour)
	h.expectEffects()
}

func TestLostSlotIsReplayedOnlyIfTranscriptDeterminesIt(t *testing.T) {
	const closed = "finish decoy failed: crash; no replay can restore the slot"
	for name, test := range map[string]struct {
		command, expected    string
		isAnswered, isShared bool
	}{
		"deterministic":  {command: "id", isAnswered: true, expected: "open 2 full"},
		"hidden state":   {command: "job", isAnswered: true, expected: closed},
		"unanswered job": {command: "job", expected: "open 2 full"},
		"shared slot":    {command: "id", isShared: true, expected: closed},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFullHarness(t, Options{Retention: true}, test.command)
			if test.isShared {
				h.machine.MarkShared()
			}
			if test.isAnswered {
				h.sendReply(1, "ok")
				h.expectEffects("deliver ok")
			}
			h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
			h.expectEffects("close 1", test.expected)
		})
	}
}

func TestVoteIsRepeatedIfWinnerFailsBeforeDelivery(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.machine.undeliveredSize = sendWindow // The attacker does not read.
	h.sendReply(0, "giveaway")
	h.sendReply(1, "giveaway")
	h.sendReply(2, "clean")
	h.expectEffects("commit decoy2 vote", "open 3 cheap")
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	h.expectEffects("close 2", "commit decoy1 failover", "open 4 cheap", "open 5 cheap")
	h.machine.HandleCommitDurable(2)
	h.expectEffects("close 0")
	h.openLeg(3)
	h.sendReply(3, "clean")
	h.expectEffects("send 3 risky", "commit decoy3 vote", "open 6 cheap")
}

func TestRefusedFirstPrimaryIsRetriedUntilTimeout(t *testing.T) {
	h := &harness{t: t}
	h.machine = New(Options{Effects: h, Policy: h, FollowerDebt: Never})
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("open 0 cheap", "close 0", "open 1 cheap")
	h.advanceClock(attachTimeout)
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "finish no decoy: crash")
}

func TestSessionWithoutPrimaryRetriesAtABoundedInterval(t *testing.T) {
	h := newHarness(t, Options{})
	for id := range LegID(15) {
		h.machine.HandleLegClosed(h.now, id, errDecoyCrashed)
		h.advanceClock(failoverRetryLimit)
		h.expectEffects(fmt.Sprint("close ", id), fmt.Sprintf("open %d cheap", id+1))
	}
}

func TestFailureOfPrimaryAndVotersCountsOnce(t *testing.T) {
	h := beginTestVote(t, Options{})
	for faultIndex := range failureLimit {
		if h.machine.closer.finished {
			t.Fatalf("the session closed after %d faults, expected %d", faultIndex, failureLimit)
		}
		h.advanceClock(failoverRetryLimit)
		for range 2 { // a replacement, and then its voters
			for _, l := range h.machine.legs {
				if !l.isOpen() {
					h.openLeg(l.id)
				}
			}
			h.advanceClock(0)
		}
		for h.machine.primary != nil && !h.machine.closer.finished {
			h.machine.HandleLegClosed(h.now, h.machine.primary.id, errDecoyCrashed)
			h.advanceClock(0)
		}
	}
	if !h.machine.closer.finished {
		t.Errorf("the session is open after %d faults without output", failureLimit)
	}
}

func TestReplacementAvoidsTheDecoysThatDivergedWhileAnotherIsLeft(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("id", "root")
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.advanceClock(0)
	h.openLeg(1)
	h.sendReply(1, "giveaway")
	if h.advanceClock(failoverRetryLimit); !slices.Equal(h.excluded, []string{"decoy1"}) {
		t.Fatalf("the second replacement excludes %q, expected decoy1", h.excluded)
	}
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	if h.advanceClock(failoverRetryLimit); len(h.excluded) > 0 {
		t.Fatalf("a replacement excludes %q although no other decoy is left", h.excluded)
	}
}

func TestEachAnsweredInputIsJudgedOnceForAFailover(t *testing.T) {
	h := newFullHarness(t, Options{Retention: true}, "id")
	h.sendReply(1, "ok")
	h.expectEffects("deliver ok")
	if !h.machine.MayFailOver() || h.determinismCheckCount == 0 {
		t.Fatalf("the session cannot fail over after %d checks", h.determinismCheckCount)
	}
	if firstCount := h.determinismCheckCount; !h.machine.MayFailOver() || h.determinismCheckCount != firstCount {
		t.Errorf("a second call has made %d checks, expected 0", h.determinismCheckCount-firstCount)
	}
}

func TestSessionWithoutTranscriptMayNotFailOver(t *testing.T) {
	h := newFullHarness(t, Options{Retention: true}, "id")
	h.sendReply(1, "ok")
	h.machine.options.Transcript = transcript.New(t.TempDir(), 1<<20) // as on a successor
	if h.machine.HandleTranscriptLoss(); h.machine.MayFailOver() {
		t.Error("MayFailOver is true, expected false")
	}
}
