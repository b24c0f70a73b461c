package session

import (
	"errors"
	"testing"
	"time"

	"decoysplice/internal/proxy/transcript"
)

// newReservingHarness returns a session with primary 0 and reserved follower 1.
func newReservingHarness(t *testing.T) *harness {
	t.Helper()
	h := &harness{t: t}
	h.machine = New(Options{Effects: h, Policy: h, Transcript: transcript.New(t.TempDir(), 1<<20), Reservation: true, FollowerDebt: testLatency})
	h.expectEffects("open 0 cheap", "open 1 full")
	h.openLeg(0)
	h.openLeg(1)
	h.expectEffects("deliver hello")
	return h
}

func TestReservedFollowerTakesFirstCommandWithoutRoundTrip(t *testing.T) {
	h := newReservingHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "commit decoy1 handoff", "send 1 trigger")
}

func TestReservedFollowerIsNotSentBenignCommand(t *testing.T) {
	h := newReservingHarness(t)
	h.runExchange("benign", "a")
	h.expectEffects()
	h.submitCommand("trigger")
	h.expectEffects("send 1 benign", "claim 1")
	h.sendReply(1, "a")
	h.expectEffects("commit decoy1 handoff", "send 1 trigger")
}

func TestReservationEndsWhenIdle(t *testing.T) {
	h := newReservingHarness(t)
	h.advanceClock(reservationTimeout - time.Millisecond)
	h.expectEffects()
	h.advanceClock(time.Hour)
	h.expectEffects("close 1")
	h.submitCommand("other")
	h.expectEffects("send 0 other", "open 2 full")
}

func TestReservationOnSuspectHostEnds(t *testing.T) {
	h := newReservingHarness(t)
	h.suspects = []string{"decoy1"}
	h.expectEffects("close 1")
}

func TestBenignSessionGetsFollowerAtBenignDebt(t *testing.T) {
	h := newHarness(t, Options{FollowerDebt: testLatency})
	for range benignDebt/testLatency - 1 {
		h.runExchange("benign", "a")
	}
	h.submitCommand("benign")
	h.expectEffects("send 0 benign", "open 1 full")
}

func TestRefusedSpeculativeOpenDoesNotAbortHandoff(t *testing.T) {
	h := newHarness(t, Options{FollowerDebt: testLatency})
	h.submitCommand("id")
	h.expectEffects("send 0 id", "open 1 full")
	h.sendReply(0, "root")
	h.submitCommand("trigger")
	h.expectEffects("deliver root")
	h.machine.HandleLegClosed(h.now, 1, errors.New("full"))
	h.expectEffects("close 1", "open 2 full")
	h.machine.HandleLegClosed(h.now, 2, errors.New("full"))
	h.expectEffects("close 2", "abort no slot: full", "send 0 trigger")
}
