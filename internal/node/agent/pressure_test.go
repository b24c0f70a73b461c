package agent

import (
	"testing"
	"testing/synctest"

	"decoysplice/internal/link"
)

func TestDepartedVisitsLeaveAHostUnderPressureBelowItsSessionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionLimit, busyCount = 100, 3
		l := newReadyLeaseTable(sessionLimit, nil)
		host := l.hosts[0]
		var slots []*slot
		host.requestSuspension = func(frameType link.FrameType, id uint64) {
			if frameType != link.FrameSuspend {
				t.Errorf("slot %d got the frame %v, expected FrameSuspend", id, frameType)
			}
			if id <= slots[busyCount-1].id { // It has a running program.
				l.undoSuspension(host, id)
			}
		}
		addVisits := func(count int, pressure link.Pressure, expectedResidentCount int) {
			t.Helper()
			l.setUtilization(host, link.Utilization{CanSuspend: true, CanShutDown: true, HasSpareResources: true, Pressure: pressure})
			for range count {
				added := leaveIdleSlot(t, l, len(slots), "raw")
				synctest.Wait()
				slots = append(slots, added)
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if actual := len(host.decoys[0].slots); actual != expectedResidentCount {
				t.Fatalf("%d slots are in memory, expected %d", actual, expectedResidentCount)
			}
		}
		addVisits(40, link.PressureNone, 40)
		addVisits(10, link.PressureHigh, 30+busyCount)
		addVisits(100, link.PressureHigh, 1+busyCount)
		addVisits(10, link.PressureNone, 11+busyCount)
		for index, target := range slots {
			if target.ctx.Err() != nil {
				t.Errorf("slot %d is lost", index)
			}
		}
	})
}

func TestExhaustedHostOnlyReplacesSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(100, nil)
		speculation := newRequest(0)
		speculation.Speculative = true
		follower := grantLease(t, l, speculation)
		l.setUtilization(l.hosts[0], link.Utilization{Pressure: link.PressureCritical})
		escalated := grantLease(t, l, newRequest(1))
		if follower.ctx.Err() == nil {
			t.Error("the follower has not yielded to an escalation")
		}
		speculation.Binding = newRequest(2).Binding
		for _, request := range []link.OpenRequest{speculation, newRequest(3)} {
			if _, err := l.grantLease(t.Context(), request); err == nil {
				t.Errorf("a further slot was granted to a request with Speculative = %t", request.Speculative)
			}
		}
		if escalated.ctx.Err() != nil {
			t.Error("the escalated session has lost its slot")
		}
	})
}
