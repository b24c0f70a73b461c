package session

import "testing"

// beginTestVote returns a session in which legs 0, 1 and 2 have a risky input.
func beginTestVote(t *testing.T, options Options) *harness {
	t.Helper()
	h := newHarness(t, options)
	h.submit("risky")
	h.expect("send 0 risky", "open 1 cheap", "open 2 cheap")
	h.open(1)
	h.open(2)
	h.expect("send 1 risky", "send 2 risky")
	return h
}

func TestVotePrefersPrimaryAtReleaseTime(t *testing.T) {
	h := beginTestVote(t, Options{Pacing: true})
	h.reply(1, "other")
	h.reply(0, "clean")
	h.expect()
	h.wait(testLatency)
	h.expect("deliver clean", "close 1", "open 3 cheap")
}

func TestCleanVoterReplacesPrimaryWithGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.reply(0, "giveaway")
	h.expect()
	h.reply(2, "clean")
	h.expect("commit decoy2 vote", "open 3 cheap")
	h.machine.HandleCommitDurable(1)
	h.expect("close 0", "deliver clean")
}

func TestLatePrimaryDoesNotDelayNextExchange(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.reply(1, "clean")
	h.reply(2, "clean")
	h.expect("commit decoy1 vote")
	h.machine.HandleCommitDurable(1)
	h.expect("deliver clean")
	h.submit("next")
	h.expect("send 1 next", "send 2 next")
	h.reply(0, "clean")
	h.expect("send 0 next")
}

func TestVoteFallsBackWhenEveryReplyHasGiveaway(t *testing.T) {
	h := beginTestVote(t, Options{})
	for id := range LegID(3) {
		h.reply(id, "giveaway")
	}
	h.expect("open 3 cheap", "open 4 cheap")
	for _, id := range []LegID{3, 4} {
		h.open(id)
		h.reply(id, "giveaway")
	}
	h.expect("send 3 risky", "send 4 risky", "deliver giveaway", "close 1", "close 2")
}

func TestVoteFallsBackAtDeadline(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.reply(0, "giveaway")
	h.wait(testVoteTimeout - 1)
	h.expect("open 3 cheap", "open 4 cheap", "open 5 cheap", "open 6 cheap")
	h.wait(1)
	h.expect("open 7 cheap", "deliver giveaway")
}

func TestVoteReadsItsBacklogAfterAStall(t *testing.T) {
	stallVote := func() *harness {
		h := beginTestVote(t, Options{})
		h.overloaded = true
		h.reply(0, "giveaway")
		h.now += 2 * testVoteTimeout
		h.expect()
		return h
	}
	h := stallVote()
	h.reply(1, "clean")
	h.expect("commit decoy1 vote", "open 3 cheap")

	h = stallVote()
	h.now += testVoteTimeout
	h.expect("deliver giveaway")
}

func TestStreamingReplyIsJudgedOnPrefix(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.sendOutput(0, "tick", 0)
	h.expect()
	h.wait(streamTimeout)
	h.expect("deliver tick")
}

func TestIdleVotersAreNotStragglers(t *testing.T) {
	h := beginTestVote(t, Options{})
	for id := range LegID(3) {
		h.reply(id, "clean")
	}
	h.wait(10 * stragglerTimeout)
	h.submit("risky")
	h.expect("deliver clean", "send 0 risky", "send 1 risky", "send 2 risky")
}

func TestOverloadShedsSubstitutesAndSpeculativeFollowers(t *testing.T) {
	h := beginTestVote(t, Options{FollowerDebt: 2 * testLatency})
	h.overloaded = true
	h.submit("next")
	h.wait(testVoteTimeout)
	h.expect("send 0 next", "send 1 next", "send 2 next")
}
