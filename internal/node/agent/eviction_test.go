package agent

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
)

// leaveIdleSlot runs a connection whose slot is retained.
func leaveIdleSlot(t *testing.T, l *leaseTable, sourceIndex int, protocolName string) *slot {
	t.Helper()
	request := newRequest(sourceIndex)
	request.Binding.Protocol = protocolName
	held := grantLease(t, l, request)
	l.retainSlot(held)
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
		l := newReadyLeaseTable(4, nil)
		grantFollower := func(sourceIndex int) *slot {
			request := newRequest(sourceIndex)
			request.Speculative = true
			return grantLease(t, l, request).slot
		}
		olderIdle, newerIdle := leaveIdleSlot(t, l, 1, "ssh"), leaveIdleSlot(t, l, 2, "ssh")
		olderFollower, newerFollower := grantFollower(3), grantFollower(4)
		if count := countSpeculativeGrants(t, l); count != 0 {
			t.Fatalf("speculation evicted %d slots", count)
		}
		order := []*slot{newerFollower, olderFollower, olderIdle, newerIdle}
		for requestIndex, evictedCount := range []int{1, 2, 3, 4} {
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
	for _, protocolName := range []string{"smtp", "modbus"} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(40, nil)
			var slots []*slot
			for index := range 250 {
				if index < 20 {
					slots = append(slots, leaveIdleSlot(t, l, index, "ssh"))
				} else {
					slots = append(slots, leaveIdleSlot(t, l, index, protocolName))
				}
			}
			for index, target := range slots {
				if isKept := target.ctx.Err() == nil; isKept != (index < 20 || index >= 230) {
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

func TestDepartedVisitsExceedTheLimitWhileTheHostHasResources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionLimit = 4
		l := newReadyLeaseTable(sessionLimit, nil)
		l.setUtilization(l.hosts[0], link.Utilization{HasSpareResources: true})
		oldest := leaveIdleSlot(t, l, 0, "ssh")
		for index := range 5 * sessionLimit {
			leaveIdleSlot(t, l, 1+index, "ssh")
		}
		if oldest.ctx.Err() != nil {
			t.Fatal("a visit was reset although its host has spare resources")
		}
		l.setUtilization(l.hosts[0], link.Utilization{})
		if leaveIdleSlot(t, l, 100, "ssh"); oldest.ctx.Err() == nil || len(l.fullSlots) != 5*sessionLimit+1 {
			t.Errorf("the decoy has %d slots, expected the newest to replace the oldest", len(l.fullSlots))
		}
		l.setUtilization(l.hosts[0], link.Utilization{HasSpareResources: true})
		if count := countSpeculativeGrants(t, l); count != sessionLimit {
			t.Errorf("speculation got %d slots, expected %d", count, sessionLimit)
		}
	})
}

func changeSlot(t *testing.T, l *leaseTable, sourceIndex int, target *slot, action link.SlotAction) {
	request := newRequest(sourceIndex)
	request.Slot, request.SlotAction = target.name, action
	testenv.RequireNoError(t, l.changeSlot(request))
}

func TestVisitWithoutWritesIsEvictedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(2, nil)
		written, unwritten := leaveIdleSlot(t, l, 1, "raw"), leaveIdleSlot(t, l, 2, "raw")
		changeSlot(t, l, 1, written, link.SlotRenew)
		changeSlot(t, l, 1, written, link.SlotRenewUnwritten) // a delayed request
		time.Sleep(time.Second)
		changeSlot(t, l, 2, unwritten, link.SlotRenewUnwritten)
		request := newRequest(3)
		request.Protection = link.ProtectVisits
		if grantLease(t, l, request); written.ctx.Err() != nil {
			t.Error("the visit with writes was evicted")
		}
	})
}

func TestFailoverDoesNotEvictItsOwnVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, request := newReadyLeaseTable(1, nil), newRequest(1)
		retained := leaveIdleSlot(t, l, 1, "raw")
		request.Binding.Leg, request.Binding.IsReplacement = 1, true
		if _, err := l.grantLease(t.Context(), request); err == nil || retained.ctx.Err() != nil {
			t.Error("the replacement has evicted its visit's slot")
		}
	})
}

func TestOldestDepartedVisitIsResetFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, request := newReadyLeaseTable(8, nil), newRequest(2)
		for request.Binding.Leg = 1; request.Binding.Leg <= 5; request.Binding.Leg++ {
			grantLease(t, l, request)
		}
		older, newer := leaveIdleSlot(t, l, 1, "ssh"), leaveIdleSlot(t, l, 2, "ssh")
		grantLease(t, l, newRequest(100))
		grantLease(t, l, newRequest(101))
		if older.ctx.Err() == nil || newer.ctx.Err() != nil {
			t.Errorf("the older visit has the error %v and that of the busy source %v, expected only the former to end", older.ctx.Err(), newer.ctx.Err())
		}
	})
}

func TestProtectionLimitsAnEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(1, nil)
		leaveIdleSlot(t, l, 0, "raw")
		for index, protection := range []link.Protection{link.ProtectVisits, link.ProtectConnections} {
			request := newRequest(1 + index)
			request.Protection = protection
			if _, err := l.grantLease(t.Context(), request); !errors.Is(err, link.ErrNeedsEviction) {
				t.Errorf("protection %d gives the error %v, expected %v", protection, err, link.ErrNeedsEviction)
			}
			request.Protection--
			grantLease(t, l, request)
			time.Sleep(fairshare.IdleBudget)
		}
	})
}
