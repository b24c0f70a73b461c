package session

import (
	"errors"
	"testing"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/forecast"
	"decoysplice/internal/session/transcript"
)

const benignDebt = 20 * time.Millisecond

var benignAllowances = map[string]forecast.Allowance{"benign": {Debt: benignDebt - 2*testLatency - triggerSlack + time.Millisecond, IdleTimeout: forecast.NoTimeout}}

// newReservingHarness returns a session with primary 0 and reserved follower 1.
func newReservingHarness(t *testing.T) *harness {
	t.Helper()
	h := &harness{t: t, greetingFlags: protocol.Script, needsReservation: true, allowances: benignAllowances}
	h.machine = New(Options{Effects: h, Policy: h, Transcript: transcript.New(t.TempDir(), 1<<20), Reservation: true, FollowerDebt: testLatency})
	h.expectEffects("open 0 cheap", "open 1 full")
	h.openLeg(0)
	h.openLeg(1)
	h.expectEffects("deliver hello")
	return h
}

func TestReservedFollowerGetsTriggerWithClaim(t *testing.T) {
	h := newReservingHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "send 1 trigger")
	h.sendReply(1, "real")
	h.expectEffects()
	h.acknowledgeClaim(1)
	h.expectEffects("commit decoy1 handoff", "deliver real")
	h.machine.HandleCommitDurable(1)
	h.expectEffects("close 0")
}

func TestEvictionBeforeAcknowledgementKeepsPrimary(t *testing.T) {
	h := newReservingHarness(t)
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "send 1 trigger")
	h.machine.HandleLegClosed(h.now, 1, errors.New("evicted"))
	h.expectEffects("close 1", "open 2 full")
	h.machine.HandleLegClosed(h.now, 2, errors.New("full"))
	h.expectEffects("close 2", "abort no slot: full", "send 0 trigger")
}

func TestLateAcknowledgementDoesNotRepeatTrigger(t *testing.T) {
	h := newReservingHarness(t)
	h.submitCommand("trigger")
	h.advanceClock(testTrigger.HoldTimeout)
	h.expectEffects("claim 1", "send 1 trigger", "open 2 full", "abort hold timeout", "send 0 trigger", "close 2")
	h.sendReply(0, "ok")
	h.expectEffects("deliver ok")
	h.sendReply(1, "ok")
	h.acknowledgeClaim(1)
	h.expectEffects("commit decoy1 handoff")
}

func TestRoundTripsCountAsReplayDebt(t *testing.T) {
	h := newHarness(t, Options{FollowerDebt: 3 * testLatency})
	h.roundTrip = 3 * testLatency
	h.submitCommand("id")
	h.expectEffects("send 0 id", "open 1 full")
}

func TestSpeculativeSlotRunsOnlyEmulatedInput(t *testing.T) {
	h := newReservingHarness(t)
	h.submitCommand("id")
	h.expectEffects("send 0 id")
	h.sendReply(0, "root")
	h.expectEffects("send 1 id", "deliver root")
	h.expectSentFlags(protocol.Emulated)
	h.sendReply(1, "root")
	h.submitCommand("gcc")
	h.expectEffects("send 0 gcc")
	h.sendOutput(0, "failure", protocol.Unsupported|protocol.End)
	h.expectEffects("claim 1", "send 1 gcc")
	h.expectSentFlags(0)

	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.expectEffects("close 1", "open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 id")
	h.expectSentFlags(protocol.Emulated) // Leg 1 was never promoted, so its reports stand for none.
}

func TestReservedFollowerIsNotSentBenignCommand(t *testing.T) {
	h := newReservingHarness(t)
	h.runExchange("benign", "a")
	h.expectEffects()
	h.submitCommand("trigger")
	h.expectEffects("claim 1", "send 1 benign")
	h.acknowledgeClaim(1)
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
	h.allowances = benignAllowances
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
