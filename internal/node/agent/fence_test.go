package agent

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/link"
)

func TestFenceNeedsNoOnlyCopyAndThenAdmitsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(4, nil)
		fence := func(duration time.Duration) int {
			counts, _ := l.fenceMachines(t.Context(), "", Fence{DecoyNames: []string{"decoy", "unknown"}, Duration: duration})
			return counts["decoy"]
		}
		request := newRequest(1)
		request.Speculative = true
		follower, claimed := grantLease(t, l, request), grantLease(t, l, newRequest(2))
		for _, advance := range []func(*lease){l.retainSlot, l.releaseLease, func(*lease) { time.Sleep(returnTTL + time.Second) }} {
			if count := fence(time.Minute); count != 1 || follower.ctx.Err() != nil {
				t.Fatalf("the fence counts %d slots, and has ended the follower with %v, expected 1 and no effect", count, follower.ctx.Err())
			}
			advance(claimed)
		}
		for _, end := range []func(){func() { fence(0) }, func() { time.Sleep(time.Minute) }} {
			count := fence(time.Minute)
			if _, err := l.grantLease(t.Context(), newRequest(3)); count > 0 || follower.ctx.Err() == nil || !errors.Is(err, link.ErrHostNotReady) {
				t.Fatalf("the fence counts %d slots, and a lease has the error %v, expected 0, a refusal and no follower", count, err)
			}
			end()
			l.releaseLease(grantLease(t, l, newRequest(3)))
		}
	})
}
