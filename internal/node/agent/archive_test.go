package agent

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
)

func TestArchiveJobIsRepeatedUntilItsIdlePeriodIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, jobs := newReadyLeaseTable(2, nil), make(chan link.ArchiveJob, 100)
		l.setUtilization(l.hosts[0], link.Utilization{CanSuspend: true})
		l.selectArchiver = func() func(link.ArchiveJob) { return func(job link.ArchiveJob) { jobs <- job } }
		request := newRequest(1)
		held := grantLease(t, l, request)
		l.retainSlot(held)
		request.Returning, request.Slot = true, held.slot.name
		var latest link.ArchiveJob
		expectJobs := func(duration time.Duration, expectedSeconds ...int) {
			t.Helper()
			var seconds []int
			for startTime, timeout := time.Now(), time.After(duration); timeout != nil; {
				select {
				case latest = <-jobs:
					seconds = append(seconds, int(time.Since(startTime).Seconds()))
				case <-timeout:
					timeout = nil
				}
			}
			if !slices.Equal(seconds, expectedSeconds) {
				t.Fatalf("jobs were sent after %v seconds, expected %v", seconds, expectedSeconds)
			}
		}
		changeSlot := func(action link.SlotAction, ticket uint64) {
			changed := request
			changed.SlotAction, changed.Ticket = action, ticket
			testenv.RequireNoError(t, l.changeSlot(changed))
		}
		expectJobs(time.Minute)
		l.releaseLease(held)
		expectJobs(10*time.Second, 1, 2, 4, 8)

		earlier := latest
		l.releaseLease(grantLease(t, l, request))
		changeSlot(link.SlotConfirmArchive, earlier.Ticket)
		expectJobs(1500*time.Millisecond, 1)
		changeSlot(link.SlotConfirmArchive, latest.Ticket)
		expectJobs(time.Minute)

		l.releaseLease(grantLease(t, l, request))
		l.setReady(l.hosts[0], false)
		expectJobs(time.Minute + 500*time.Millisecond)
		l.setReady(l.hosts[0], true)
		expectJobs(time.Second, 0)
		l.revokeSlots(l.hosts[0])
		expectJobs(time.Minute)

		request = newRequest(2)
		request.Slot = leaveIdleSlot(t, l, 2, "raw").name
		changeSlot(link.SlotRenewUnwritten, 0)
		expectJobs(time.Minute)
	})
}

func TestRestoresLeaveSessionsToEscalations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionLimit, restoreLimit = 8, 2
		l := newReadyLeaseTable(sessionLimit, nil)
		l.setUtilization(l.hosts[0], link.Utilization{CanSuspend: true})
		var restores []*lease
		for index := range sessionLimit {
			request := newRequest(index)
			request.Speculative = true
			grantLease(t, l, request)
		}
		newRestore := func() link.OpenRequest {
			request := newRequest(100 + len(restores))
			request.Transfer = link.TransferRestore
			return request
		}
		for range restoreLimit {
			restores = append(restores, grantLease(t, l, newRestore()))
		}
		if _, err := l.grantLease(t.Context(), newRestore()); !errors.Is(err, link.ErrRestoreQueued) {
			t.Fatalf("the error is %v, expected %v", err, link.ErrRestoreQueued)
		}
		for index := range sessionLimit - restoreLimit {
			grantLease(t, l, newRequest(200+index))
		}
		l.releaseLease(restores[0])
		synctest.Wait()
		grantLease(t, l, newRestore())
	})
}
