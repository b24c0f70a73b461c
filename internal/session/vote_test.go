package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/protocol"
)

// beginTestVote returns a session in which legs 0, 1 and 2 have a risky input.
func beginTestVote(t *testing.T, options Options) *harness {
	t.Helper()
	h := newHarness(t, options)
	h.submitCommand("risky")
	h.expectEffects("send 0 risky", "open 1 cheap", "open 2 cheap")
	h.openLeg(1)
	h.openLeg(2)
	h.expectEffects("send 1 risky", "send 2 risky")
	return h
}

func TestVotePrefersPrimaryAtReleaseTime(t *testing.T) {
	h := beginTestVote(t, Options{Pacing: true})
	h.sendReply(1, "other")
	h.sendReply(0, "clean")
	h.expectEffects()
	h.advanceClock(testLatency)
	h.expectEffects("deliver clean", "close 1", "open 3 cheap")
}

func TestCleanVoterReplacesPrimaryWithGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendReply(0, "giveaway")
	h.expectEffects()
	h.sendReply(2, "clean")
	h.expectEffects("commit decoy2 vote", "deliver clean")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0", "open 3 cheap")
}

func TestLatePrimaryDoesNotDelayNextExchange(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendReply(1, "clean")
	h.sendReply(2, "clean")
	h.expectEffects("commit decoy1 vote", "deliver clean")
	h.machine.HandleCommitDurable(1)
	h.expectEffects()
	h.submitCommand("next")
	h.expectEffects("send 1 next")
}

func TestVotersCatchUpAtNextRiskyInput(t *testing.T) {
	h := beginTestVote(t, Options{})
	for id := range LegID(3) {
		h.sendReply(id, "clean")
	}
	h.expectEffects("deliver clean")
	h.runExchange("id", "root")
	h.advanceClock(time.Second)
	h.submitCommand("risky")
	h.sendReply(0, "clean")
	h.advanceClock(deferralLimit)
	h.expectEffects("send 0 risky", "deliver clean", "send 1 id", "send 2 id")
	h.sendReply(1, "root")
	h.sendReply(2, "nobody")
	h.expectEffects("send 1 risky", "close 2", "open 3 cheap") // a decided vote still reaches three decoys
}

func TestVoteFallsBackWhenEveryReplyHasGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	for id := range LegID(3) {
		h.sendReply(id, "giveaway")
	}
	h.expectEffects("open 3 cheap", "open 4 cheap")
	for _, id := range []LegID{3, 4} {
		h.openLeg(id)
		h.sendReply(id, "giveaway")
	}
	h.expectEffects("send 3 risky", "send 4 risky", "deliver giveaway")
	h.advanceClock(deferralLimit)
	h.expectEffects("close 1", "close 2")
}

func TestVoteFallsBackAtDeadline(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendReply(0, "giveaway")
	h.advanceClock(testVoteTimeout - 1)
	h.expectEffects("open 3 cheap", "open 4 cheap", "open 5 cheap", "open 6 cheap")
	h.advanceClock(1)
	h.expectEffects("open 7 cheap", "deliver giveaway")
}

func TestVoterWinsOnlyWithReplyThatArrivedByDeadline(t *testing.T) {
	for arrivalTime, expected := range map[time.Duration][]string{
		testVoteTimeout:     {"commit decoy1 vote", "deliver clean"},
		testVoteTimeout + 1: {"deliver giveaway"},
	} {
		h := beginTestVote(t, Options{})
		h.overloaded = true
		h.sendReply(0, "giveaway")
		h.now = arrivalTime
		h.sendReply(1, "clean")
		h.now = 2 * testVoteTimeout // the timer is late
		h.expectEffects(expected...)
	}
}

func TestStreamingReplyIsJudgedOnPrefix(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendOutput(0, "tick", 0)
	h.overloaded = true
	h.advanceClock(testVoteTimeout - 1)
	h.expectEffects()
	h.advanceClock(1)
	h.expectEffects("deliver tick")
}

func TestVoteJudgesAllOfAReplyThatEndsByDeadline(t *testing.T) {
	for prefix, delivered := range map[string][]string{
		"text":                        {"deliver text", "deliver clean"},
		strings.Repeat("text", 1<<18): {"deliver " + strings.Repeat("text", 5)}, // It fills the window.
	} {
		h := beginTestVote(t, Options{})
		for id := range LegID(3) {
			h.sendOutput(id, prefix, 0)
		}
		h.advanceClock(testVoteTimeout / 2)
		if h.machine.IsOutputQueueFull(0) {
			t.Fatalf("the primary cannot finish a reply of %d bytes", len(prefix))
		}
		h.sendReply(0, "giveaway")
		h.sendReply(2, "clean")
		h.expectEffects(append([]string{"commit decoy2 vote"}, delivered...)...)
	}
}

func TestStalledProxyReadsWaitingRepliesBeforeItSendsAGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.overloaded = true
	h.sendReply(0, "giveaway")
	h.now = 2 * testVoteTimeout
	h.expectEffects()
	h.now += readTimeout / 2
	h.sendReply(1, "clean")
	h.expectEffects("commit decoy1 vote", "deliver clean")
}

func TestVoteWithoutVotersWaitsForADecoyToReturn(t *testing.T) {
	h := newHarness(t, Options{})
	h.submitCommand("risky")
	h.advanceClock(0)
	h.sendReply(0, "giveaway")
	for ; h.now < testVoteTimeout-2*voterRetryLimit; h.advanceClock(time.Millisecond) {
		for _, l := range h.machine.legs[1:] {
			h.machine.HandleLegClosed(h.now, l.id, errDecoyCrashed)
		}
	}
	h.advanceClock(voterRetryLimit)
	id := h.machine.nextLegID - 1
	h.openLeg(id)
	h.sendReply(id, "clean")
	h.advanceClock(0)
	if slices.Contains(h.effects, "deliver giveaway") || h.machine.primary.id != id {
		t.Errorf("the effects are %q, expected leg %d to win", h.effects, id)
	}
}

func TestIdleVotersAreNotStragglers(t *testing.T) {
	h := beginTestVote(t, Options{})
	for id := range LegID(3) {
		h.sendReply(id, "clean")
	}
	h.advanceClock(10 * cheapStallTimeout)
	h.submitCommand("risky")
	h.expectEffects("deliver clean", "send 0 risky", "send 1 risky", "send 2 risky")
}

func TestOverloadShedsSubstitutesAndSpeculativeFollowers(t *testing.T) {
	h := beginTestVote(t, Options{FollowerDebt: 2 * testLatency})
	h.overloaded = true
	h.submitCommand("next")
	h.advanceClock(testVoteTimeout)
	h.expectEffects("send 0 next", "send 1 next", "send 2 next")
}

func TestOverloadAllowsOneSubstituteAgainstAGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.overloaded = true
	h.sendReply(0, "giveaway")
	h.expectEffects()
	h.advanceClock(cheapStallTimeout)
	h.expectEffects("open 3 cheap")
	h.openLeg(3)
	h.expectEffects("send 3 risky")
	h.advanceClock(cheapStallTimeout)
	h.sendReply(3, "clean")
	h.expectEffects("commit decoy3 vote", "deliver clean")
}

func TestVoteAsksThirdDecoyIfVotersShareOne(t *testing.T) {
	h := newHarness(t, Options{})
	h.overloaded = true
	h.submitCommand("risky")
	h.expectEffects("send 0 risky", "open 1 cheap", "open 2 cheap")
	h.sendReply(0, "giveaway")
	for _, id := range []LegID{1, 2} {
		h.machine.HandleLegOpened(id, "shared")
		h.sendReply(id, "hello")
		h.sendReply(id, "giveaway")
	}
	h.expectEffects("send 1 risky", "send 2 risky", "open 3 cheap")
}

func TestVoterStartsSlowCommandBeforeItsReply(t *testing.T) {
	h := newHarness(t, Options{VoterDebt: testVoteTimeout / 2})
	h.submitCommand("sleep")
	h.advanceClock(testVoteTimeout / 2)
	h.expectEffects("send 0 sleep", "open 1 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 sleep")
}

// newBacklogHarness returns a session whose voter 1 has been sent a and b at once.
func newBacklogHarness(t *testing.T) *harness {
	t.Helper()
	h := newHarness(t, Options{})
	h.greetingFlags = protocol.Immediate
	h.submitCommand("a")
	h.sendOutput(0, "1", protocol.End|protocol.Immediate)
	h.expectEffects("send 0 a", "deliver 1")
	h.runExchange("b", "2")
	h.submitCommand("risky")
	h.expectEffects("send 0 risky", "open 1 cheap", "open 2 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 a", "send 1 b")
	return h
}

func TestVoterWaitsOnlyForRepliesThatWereNotImmediate(t *testing.T) {
	h := newBacklogHarness(t)
	h.sendReply(1, "1")
	h.expectEffects()
	h.sendReply(1, "2")
	h.expectEffects("send 1 risky")
}

func TestPipelinedVoterIsVerifiedAgainstEveryReply(t *testing.T) {
	h := newBacklogHarness(t)
	h.sendReply(1, "other")
	h.sendReply(1, "2")
	h.expectEffects("close 1", "open 3 cheap")
}

func TestVoterThatNeededTranslationIsReplacedInLockstep(t *testing.T) {
	h := newBacklogHarness(t)
	h.hasTranslation = true
	h.sendReply(1, "1")
	h.expectEffects("close 1", "open 3 cheap")
	h.hasTranslation = false
	h.openLeg(3)
	h.expectEffects("send 3 a")
}

func TestTerminalIsReplayedInLockstep(t *testing.T) {
	h := newHarness(t, Options{})
	h.greetingFlags = protocol.Immediate
	h.sendInput("id", protocol.Interactive|protocol.Submit)
	h.sendOutput(0, "$", protocol.End|protocol.Immediate)
	h.sendInput("risky", protocol.Interactive|protocol.Submit)
	h.expectEffects("send 0 id", "deliver $", "send 0 risky")
	h.expectEffects("open 1 cheap", "open 2 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 id")
}
