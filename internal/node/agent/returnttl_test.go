package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/visit"
)

func TestIdleSlotFollowsOnlyARaisedReturnTTL(t *testing.T) {
	for _, changedTTL := range []time.Duration{returnTTL / 2, 3 * returnTTL} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(1, nil)
			held := grantLease(t, l, newRequest(1))
			l.retainSlot(held)
			l.releaseLease(held)
			time.Sleep(time.Minute)
			(&Agent{table: l, visits: visit.NewDirectory(returnTTL)}).SetReturnTTL(changedTTL)
			changeTime := time.Now()
			<-held.slot.ctx.Done()
			if actual, expected := time.Since(changeTime)+time.Minute, max(returnTTL, changedTTL); actual != expected {
				t.Errorf("the slot was idle for %s, expected %s", actual, expected)
			}
		})
	}
}

func TestGenerationOfARemovedSlotFollowsARaisedReturnTTL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(1, nil)
		generations := &l.hosts[0].generations
		generations.advanceSlot(1, 2)
		generations.startExpiry(1, returnTTL)
		(&Agent{table: l, visits: visit.NewDirectory(returnTTL)}).SetReturnTTL(5 * returnTTL)
		if time.Sleep(5 * returnTTL); generations.advanceSlot(1, 1) {
			t.Error("an earlier generation was accepted within return_ttl")
		}
		if time.Sleep(6 * returnTTL); !generations.advanceSlot(1, 1) {
			t.Error("the generation has not expired")
		}
	})
}
