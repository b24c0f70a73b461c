package session

import (
	"errors"
	"fmt"
	"testing"
)

var errDecoyCrashed = errors.New("crash")

func TestInputThatCrashesEveryDecoyEndsSession(t *testing.T) {
	h := newHarness(t, Options{})
	h.submit("fatal")
	h.expect("send 0 fatal")
	for id := range LegID(failureLimit - 1) {
		h.machine.HandleLegClosed(h.now, id, errDecoyCrashed)
		h.expect(fmt.Sprint("close ", id), fmt.Sprintf("open %d cheap", id+1))
		h.open(id + 1)
		h.expect(fmt.Sprintf("send %d fatal", id+1), fmt.Sprintf("commit decoy%d failover", id+1))
	}
	h.machine.HandleLegClosed(h.now, failureLimit-1, errDecoyCrashed)
	h.expect(fmt.Sprint("close ", failureLimit-1), "finish decoy failed: crash")
}

func TestReplacementOfFullPrimaryIsRetained(t *testing.T) {
	h := newHarness(t, Options{Retention: true})
	h.machine.Escalate(h.now, testTrigger)
	h.expect("open 1 full")
	h.open(1)
	h.expect("retain 1", "commit decoy1 handoff")
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expect("close 1", "open 2 full")
	h.open(2)
	h.expect("retain 2", "commit decoy2 failover")
}

func TestVoteIsRepeatedIfWinnerFailsBeforeDelivery(t *testing.T) {
	h := beginTestVote(t, Options{})
	h.reply(0, "giveaway")
	h.reply(1, "giveaway")
	h.reply(2, "clean")
	h.expect("commit decoy2 vote", "open 3 cheap")
	h.machine.HandleLegClosed(h.now, 2, errDecoyCrashed)
	h.expect("close 2", "commit decoy1 failover", "open 4 cheap", "open 5 cheap")
	h.machine.HandleCommitDurable(2)
	h.expect("close 0")
	h.open(3)
	h.reply(3, "clean")
	h.expect("send 3 risky", "commit decoy3 vote", "open 6 cheap")
}

func TestRefusedFirstPrimaryIsRetriedUntilTimeout(t *testing.T) {
	h := &harness{t: t}
	h.machine = New(Options{Effects: h, Policy: h, FollowerDebt: Never})
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expect("open 0 cheap", "close 0", "open 1 cheap")
	h.wait(attachTimeout)
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expect("close 1", "finish no decoy: crash")
}
