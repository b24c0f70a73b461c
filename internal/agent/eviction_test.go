package agent

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/fairshare"
)

// leaveIdleSlot runs a connection whose slot is retained.
func leaveIdleSlot(t *testing.T, l *leaseTable, sourceIndex int, protocolName string, isEscalated bool) *slot {
	t.Helper()
	request := newRequest(sourceIndex)
	request.Binding.Protocol, request.Speculative, request.HasWrites = protocolName, !isEscalated, true
	held := grantLease(t, l, request)
	l.retainSlot(held, isEscalated)
	l.releaseLease(held)
	time.Sleep(time.Millisecond)
	return held.slot
}

func countSpeculativeGrants(t *testing.T, l *leaseTable) int {
	request := newRequest(255)
	for request.Speculative = true; ; request.Binding.Leg++ {
		if _, err := l.grantLease(t.Context(), request); err != nil {
			return request.Binding.Leg
		}
	}
}

func TestEvictionOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(5, nil)
		grantFollower := func(sourceIndex int, hasWrites bool) *slot {
			request := newRequest(sourceIndex)
			request.Speculative, request.HasWrites = true, hasWrites
			return grantLease(t, l, request).slot
		}
		saving := grantFollower(0, true)
		olderIdle, newerIdle := leaveIdleSlot(t, l, 1, "ssh", true), leaveIdleSlot(t, l, 2, "ssh", true)
		olderFollower, newerFollower := grantFollower(3, false), grantFollower(4, false)
		if count := countSpeculativeGrants(t, l); count != 0 {
			t.Fatalf("speculation evicted %d slots", count)
		}
		// The second request also resets an idle slot, to restore the reserve.
		order := []*slot{newerFollower, olderFollower, olderIdle, newerIdle, saving}
		for requestIndex, evictedCount := range []int{1, 3, 3, 4, 5} {
			grantLease(t, l, newRequest(10+requestIndex))
			for index, target := range order {
				if isEvicted := target.ctx.Err() != nil; isEvicted != (index < evictedCount) {
					t.Fatalf("after request %d, the eviction of slot %d is %t", requestIndex, index, isEvicted)
				}
			}
		}
	})
}

func TestMinorVisitsDoNotEraseEscalatedOnes(t *testing.T) {
	for protocolName, isEscalated := range map[string]bool{"ssh": false, "modbus": true} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(40, nil)
			var slots []*slot
			for index := range 250 {
				if index < 20 {
					slots = append(slots, leaveIdleSlot(t, l, index, "ssh", true))
				} else {
					slots = append(slots, leaveIdleSlot(t, l, index, protocolName, isEscalated))
				}
			}
			if count := countSpeculativeGrants(t, l); count != 10 {
				t.Errorf("%s: %d slots are left for speculation, expected 10", protocolName, count)
			}
			for index, target := range slots {
				if isKept := target.ctx.Err() == nil; isKept != (index < 20 || index >= 240) {
					t.Errorf("%s: the retention of slot %d is %t", protocolName, index, isKept)
				}
			}
		})
	}
}

func TestConnectedSessionsYieldByShareAndIdleTime(t *testing.T) {
	for _, c := range []struct {
		sourceCount int
		idleTime    time.Duration
	}{{1, 0}, {4, fairshare.IdleBudget / 10}, {40, fairshare.IdleBudget}} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(40, nil)
			oldest := grantLease(t, l, newRequest(0))
			time.Sleep(time.Millisecond)
			for index := 1; index < 40; index++ {
				grantLease(t, l, newRequest(index%c.sourceCount))
			}
			if _, err := l.grantLease(t.Context(), newRequest(0)); err == nil {
				t.Errorf("%+v: a source exceeded the limit", c)
			}
			time.Sleep(c.idleTime - time.Second)
			if _, err := l.grantLease(t.Context(), newRequest(99)); (err == nil) != (c.idleTime == 0) {
				t.Errorf("%+v: the early request has the error %v", c, err)
			}
			time.Sleep(time.Second)
			grantLease(t, l, newRequest(100))
			if cause := context.Cause(oldest.ctx); !errors.Is(cause, io.EOF) {
				t.Errorf("%+v: the oldest lease has the cause %v, expected EOF", c, cause)
			}
		})
	}
}
