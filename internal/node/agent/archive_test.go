package agent

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// archiveHarness has one retained slot with the lease held.
type archiveHarness struct {
	*leaseTable
	t       *testing.T
	held    *lease
	request link.OpenRequest
	jobs    chan link.ArchiveJob
	latest  link.ArchiveJob
}

func newArchiveHarness(t *testing.T) *archiveHarness {
	h := &archiveHarness{leaseTable: newReadyLeaseTable(2, nil), t: t, request: newRequest(1), jobs: make(chan link.ArchiveJob, 100)}
	h.setUtilization(h.hosts[0], link.Utilization{CanSuspend: true})
	h.sendJob = func(_ uint64, job link.ArchiveJob) { h.jobs <- job }
	h.held = grantLease(t, h.leaseTable, h.request)
	h.retainSlot(h.held)
	h.request.Returning, h.request.Slot = true, h.held.slot.name
	t.Cleanup(func() { h.revokeSlots(h.hosts[0]) })
	return h
}

// expectJobs waits for seconds and 0.6 s, and rounds the times down.
func (h *archiveHarness) expectJobs(seconds int, expectedSeconds ...int) {
	h.t.Helper()
	var actualSeconds []int
	for startTime, timeout := time.Now(), time.After(time.Duration(seconds)*time.Second+600*time.Millisecond); timeout != nil; {
		select {
		case h.latest = <-h.jobs:
			actualSeconds = append(actualSeconds, int(time.Since(startTime).Seconds()))
		case <-timeout:
			timeout = nil
		}
	}
	if !slices.Equal(actualSeconds, expectedSeconds) {
		h.t.Fatalf("jobs were sent after %v seconds, expected %v", actualSeconds, expectedSeconds)
	}
}

func (h *archiveHarness) report(action link.SlotAction, job link.ArchiveJob) {
	request := h.request
	request.SlotAction, request.Ticket = action, job.Ticket
	testenv.RequireNoError(h.t, h.changeSlot(request))
}

func TestArchiveJobsNeverEndWhileTheirSlotExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newArchiveHarness(t)
		h.expectJobs(5, 1, 3, 5)
		h.report(link.SlotConfirmArchive, h.latest)
		h.expectJobs(2, 1)

		connected := h.latest
		h.releaseLease(h.held)
		h.report(link.SlotRenewUnwritten, link.ArchiveJob{})
		h.report(link.SlotConfirmArchive, connected)
		if h.expectJobs(3, 1, 2, 3); !connected.HasLease || h.latest.HasLease || !h.latest.IsRefresh {
			t.Fatalf("the jobs are %+v and %+v, expected one with a lease and then a refresh", connected, h.latest)
		}
		for _, delay := range []int{1, 2, 4} {
			h.report(link.SlotFailArchive, h.latest)
			h.expectJobs(delay, delay)
		}
		for _, delay := range []int{8, 64} {
			h.report(link.SlotConfirmArchive, h.latest)
			if h.expectJobs(delay, delay); h.latest.IsRefresh {
				t.Fatal("a confirmed refresh was repeated")
			}
		}

		h.setReady(h.hosts[0], false)
		h.expectJobs(60)
		h.setReady(h.hosts[0], true)
		h.expectJobs(1, 0)
		h.revokeSlots(h.hosts[0])
		h.expectJobs(60)
	})
}

func TestAccountQueriesPostponeNoArchiveJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newArchiveHarness(t)
		h.releaseLease(h.held)
		query := h.request
		query.AccountQuery = new(protocol.AccountQuery)
		for range 3 {
			time.Sleep(300 * time.Millisecond)
			h.releaseLease(grantLease(t, h.leaseTable, query))
			h.report(link.SlotRenew, link.ArchiveJob{})
		}
		h.expectJobs(0, 0)
	})
}

func TestTransferOfALostProxyDelaysNoArchiveJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, backend := newArchiveHarness(t), new(bundledBackend)
		backend.client.Store(new(link.Client))
		h.hosts[0].backend = backend
		h.releaseLease(h.held)
		connectionContext, disconnect := context.WithCancel(t.Context())
		_, _, err := h.beginTransfer(t.Context(), connectionContext, h.request)
		testenv.RequireNoError(t, err)
		h.expectJobs(5)
		disconnect()
		h.expectJobs(0, 0)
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
