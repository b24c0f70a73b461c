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
		addVisits := func(count int, isUnderPressure bool, expectedResidentCount int) {
			t.Helper()
			l.setUtilization(host, link.Utilization{CanSuspend: true, CanShutDown: true, HasSpareResources: true, IsUnderPressure: isUnderPressure})
			for range count {
				added := leaveIdleSlot(t, l, len(slots), "raw", true)
				synctest.Wait()
				slots = append(slots, added)
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if actual := len(host.decoys[0].slots); actual != expectedResidentCount {
				t.Fatalf("%d slots are in memory, expected %d", actual, expectedResidentCount)
			}
		}
		addVisits(40, false, 40)
		addVisits(10, true, 30+busyCount)
		addVisits(100, true, 1+busyCount)
		addVisits(10, false, 11+busyCount)
		for index, target := range slots {
			if target.ctx.Err() != nil {
				t.Errorf("slot %d is lost", index)
			}
		}
	})
}
