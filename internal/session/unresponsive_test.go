package session

import (
	"testing"
	"time"
)

func (h *harness) IsUnresponsive(decoyName string) bool { return decoyName == h.unresponsiveDecoy }

func (h *harness) RefreshStatus() { h.visitStatus.LacksQuorum = true }

// startUnresponsiveSlot returns a session whose full primary, leg 1, has answered first and owes the reply to second.
func startUnresponsiveSlot(t *testing.T, first string) *harness {
	h := newFullHarness(t, Options{Retention: true}, first)
	h.sendReply(1, "reply")
	h.expectEffects("deliver reply")
	h.unresponsiveDecoy = "decoy1"
	h.expectEffects() // An idle session stays.
	h.submitCommand("second")
	return h
}

func TestUnresponsiveSlotIsClosedOnlyAfterAVerifiedReplay(t *testing.T) {
	h := startUnresponsiveSlot(t, "id")
	h.expectEffects("send 1 second", "open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 id")
	h.sendReply(2, "reply")
	h.expectEffects("send 2 second")
	h.visitStatus.LacksQuorum = false
	h.expectEffects("close 1", "retain 2", "commit decoy2 failover")
	h.sendReply(1, "late")
	h.sendReply(2, "answer")
	h.machine.HandleCommitDurable(2)
	h.expectEffects("deliver answer")
}

func TestSessionWaitsForAnUnresponsiveSlotThatNoReplayReplaces(t *testing.T) {
	startReplay := func(h *harness, id LegID) {
		h.effects = nil
		h.advanceClock(0)
		h.openLeg(id)
		h.advanceClock(0)
	}
	for name, test := range map[string]struct {
		first string
		run   func(*harness)
	}{
		"hidden state":  {"job", func(*harness) {}},
		"no free slot":  {"id", func(h *harness) { h.lacksFreeSlot = true }},
		"shared before": {"id", func(h *harness) { h.machine.MarkShared() }},
		"shared during the replay": {"id", func(h *harness) {
			startReplay(h, 2)
			h.machine.MarkShared()
			h.visitStatus.LacksQuorum = false
			h.sendReply(2, "reply")
		}},
		"the replay changes a time": {"stat", func(h *harness) {
			startReplay(h, 2)
			h.hasChangedTime, h.visitStatus.LacksQuorum = true, false
			h.sendReply(2, "reply")
		}},
		"host answers during the replay": {"id", func(h *harness) {
			startReplay(h, 2)
			h.unresponsiveDecoy, h.visitStatus.LacksQuorum = "", false
			h.sendReply(2, "reply")
		}},
		"every replay diverges": {"id", func(h *harness) {
			for index := range LegID(peerDivergenceLimit) {
				startReplay(h, 2+index)
				h.sendReply(2+index, "other")
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := startUnresponsiveSlot(t, test.first)
			test.run(h)
			h.advanceClock(time.Hour)
			if len(h.machine.legs) != 1 {
				t.Errorf("the session has %d legs, expected only its primary", len(h.machine.legs))
			}
			h.effects, h.unresponsiveDecoy = nil, ""
			h.sendReply(1, "answer")
			h.expectEffects("deliver answer")
			if count := h.machine.failover.divergenceCount; count != 0 {
				t.Errorf("%d divergences count against a later failover, expected 0", count)
			}
		})
	}
}

func TestUnresponsiveCheapPrimaryIsReplaced(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("first", "reply")
	h.submitCommand("second")
	h.unresponsiveDecoy = "decoy0"
	h.expectEffects("send 0 second", "open 1 cheap")
	h.openLeg(1)
	h.expectEffects("send 1 first")
	h.sendReply(1, "reply")
	h.expectEffects("send 1 second", "close 0", "commit decoy1 failover")
}

func TestUnresponsiveExternalPrimaryRepeatsNoWrite(t *testing.T) {
	h := newHarness(t, Options{})
	h.isExternal = true
	h.runExchange("write", "reply")
	h.submitCommand("second")
	h.unresponsiveDecoy = "decoy0"
	h.advanceClock(time.Hour)
	h.expectEffects("send 0 second")
}

func TestKnownIssueOfALostSlotWhoseReplayChangesATime(t *testing.T) {
	h := newFullHarness(t, Options{Retention: true}, "stat")
	h.sendReply(1, "reply")
	h.expectEffects("deliver reply")
	h.hasChangedTime = true
	h.machine.HandleLegClosed(h.now, 1, errDecoyCrashed)
	h.submitCommand("second")
	h.expectEffects("close 1", "open 2 full")
	h.openLeg(2)
	h.expectEffects("send 2 stat")
	h.sendReply(2, "reply")
	h.expectEffects("retain 2", "commit decoy2 failover", "send 2 second")
}
