package session

import (
	"fmt"
	"testing"
)

func TestTakeoverSkipsTheLostProxysLegIDs(t *testing.T) {
	h := newHarness(t, Options{})
	h.runExchange("command", "reply")
	h.machine.HandleTakeover(h.now)
	h.machine.HandleLegClosed(h.now, 0, errDecoyCrashed)
	h.expectEffects("close 0", fmt.Sprintf("open %d cheap", 1+takeoverLegIDStep))
}

// An idle login commits nothing once its first decoy has opened, so each checkpoint has an unopened primary.
func TestIdleLoginSurvivesTakeoversThatAreFarApart(t *testing.T) {
	h := &harness{t: t}
	h.machine = New(Options{Effects: h, Policy: h, FollowerDebt: Never})
	h.expectEffects("open 0 cheap")
	for range 3 {
		lostID, _ := h.machine.GetPrimary()
		h.now += 2 * attachTimeout
		h.machine.HandleTakeover(h.now)
		h.machine.HandleLegClosed(h.now, lostID, errDecoyCrashed)
		h.advanceClock(0)
		h.advanceClock(failoverRetryLimit)
		h.expectEffects(fmt.Sprint("close ", lostID), fmt.Sprintf("open %d cheap", lostID+1+takeoverLegIDStep))
	}
}
