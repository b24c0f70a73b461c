package agent

import (
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

func TestSlotsThatCannotBeSuspendedAreEvictedLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionLimit = 8
		l := newReadyLeaseTable(sessionLimit, nil)
		host, requests, isBusy := l.hosts[0], make(chan uint64, 1), map[uint64]bool{}
		host.requestSuspension = func(_ link.FrameType, id uint64) { requests <- id }
		l.setUtilization(host, link.Utilization{CanSuspend: true})
		var slots []*slot
		expectLosses := func(expectedCount int) {
			t.Helper()
			for synctest.Wait(); len(requests) > 0; synctest.Wait() {
				if id := <-requests; isBusy[id] {
					l.undoSuspension(host, id)
				}
			}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			for index, target := range slots {
				if isLost := target.ctx.Err() != nil; isLost != (index < expectedCount) || len(host.decoys[0].slots) > sessionLimit {
					t.Fatalf("the loss of slot %d of %d is %t, with %d in memory", index, len(slots), isLost, len(host.decoys[0].slots))
				}
			}
		}
		addVisits := func(count int, hasPrograms bool, expectedLossCount int) {
			t.Helper()
			for range count {
				added := leaveIdleSlot(t, l, len(slots), "raw")
				slots, isBusy[added.id] = append(slots, added), hasPrograms
				expectLosses(expectedLossCount)
			}
		}
		addVisits(4, true, 0)
		addVisits(100, false, 0)
		for index, target := range slots {
			request := newRequest(index)
			request.Returning, request.Slot = true, target.name
			l.releaseLease(grantLease(t, l, request))
			time.Sleep(time.Millisecond)
			expectLosses(0)
		}
		addVisits(4, true, 0)
		addVisits(1, true, 1)
		time.Sleep(returnTTL)
		if expectLosses(len(slots)); host.hasVisitsLocked() || host.decoys[0].suspendedCount != 0 {
			t.Error("suspended slots remain after return_ttl")
		}
	})
}

func TestConnectedVisitWithAProgramYieldsWithoutLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(1, nil)
		host, frameTypes := l.hosts[0], make(chan link.FrameType, 2)
		host.requestSuspension = func(frameType link.FrameType, id uint64) {
			if frameTypes <- frameType; frameType == link.FrameSuspend {
				l.undoSuspension(host, id)
			}
		}
		l.setUtilization(host, link.Utilization{CanSuspend: true, CanShutDown: true})
		connected := grantLease(t, l, newRequest(0))
		l.retainSlot(connected)
		time.Sleep(returnTTL / 2)
		grantLease(t, l, newRequest(1))
		synctest.Wait()
		if cause := context.Cause(connected.ctx); !errors.Is(cause, io.EOF) || connected.slot.ctx.Err() != nil || !connected.slot.isSuspended {
			t.Fatalf("the lease has ended with %v and its slot with %v, expected io.EOF and a suspended slot", cause, connected.slot.ctx.Err())
		}
		if actual := []link.FrameType{<-frameTypes, <-frameTypes}; !slices.Equal(actual, []link.FrameType{link.FrameSuspend, link.FrameForceSuspend}) {
			t.Errorf("the host was sent %v, expected FrameSuspend and FrameForceSuspend", actual)
		}
	})
}

func TestDepartedVisitWaitsForTheRestartOfItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newReadyLeaseTable(3, nil)
		host := l.hosts[0]
		l.setUtilization(host, link.Utilization{CanSuspend: true})
		written, unwritten, connected := leaveIdleSlot(t, l, 0, "raw"), leaveIdleSlot(t, l, 1, "raw"), grantLease(t, l, newRequest(2))
		l.retainSlot(connected)
		unwritten.isReplaceable = true
		backend := &bundledBackend{table: l, host: host}
		backend.client.Store(new(link.Client))
		backend.HandleDisconnect(syscall.ECONNREFUSED)
		expectRefusal := func(target *slot, expected error) {
			t.Helper()
			if _, err := l.grantLease(t.Context(), link.OpenRequest{Decoy: target.decoy.Name, Slot: target.name, Returning: true}); !errors.Is(err, expected) {
				t.Errorf("the error for slot %v is %v, expected %v", target.name, err, expected)
			}
		}
		expectRefusal(written, link.ErrHostNotReady)
		expectRefusal(unwritten, visit.ErrSlotGone)
		expectRefusal(connected.slot, visit.ErrSlotGone)
		login := link.OpenRequest{Decoy: connected.slot.decoy.Name, Slot: connected.slot.name, Returning: true, HasWrites: true}
		if _, err := l.grantLease(t.Context(), login); !errors.Is(err, link.ErrHostNotReady) {
			t.Errorf("the error of a login to a written slot that had a connection is %v, expected %v", err, link.ErrHostNotReady)
		}
		time.Sleep(restartTimeout)
		expectRefusal(written, visit.ErrSlotGone)
	})
}

func TestLoginWaitsForAHostThatStartsAfterItsAgent(t *testing.T) {
	for _, hasListedSlots := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(1, nil)
			host := l.hosts[0]
			(&bundledBackend{table: l, host: host}).HandleDisconnect(syscall.ECONNREFUSED)
			saved := visit.Slot{Decoy: host.decoys[0].Name, SessionID: "departed"}
			expectRefusal := func(hasWrites bool, expected error) {
				t.Helper()
				if _, err := l.grantLease(t.Context(), link.OpenRequest{Decoy: saved.Decoy, Slot: saved, Returning: true, HasWrites: hasWrites}); !errors.Is(err, expected) {
					t.Errorf("the error with HasWrites %t is %v, expected %v", hasWrites, err, expected)
				}
			}
			time.Sleep(restartTimeout - time.Second)
			expectRefusal(true, link.ErrHostNotReady)
			expectRefusal(false, visit.ErrSlotGone)
			if err := l.changeSlot(link.OpenRequest{Decoy: saved.Decoy, Slot: saved, SlotAction: link.SlotRenew}); !errors.Is(err, visit.ErrSlotGone) {
				t.Errorf("the error of a renewal is %v, expected %v", err, visit.ErrSlotGone)
			}
			if hasListedSlots {
				l.adoptSlots(host, nil)
			} else {
				time.Sleep(time.Second)
			}
			expectRefusal(true, visit.ErrSlotGone)
		})
	}
}

func TestLateFailureOfAnEarlierSuspensionKeepsTheSlot(t *testing.T) {
	for _, canSave := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			l := newReadyLeaseTable(1, nil)
			host, departed := l.hosts[0], leaveIdleSlot(t, l, 0, "raw")
			unanswered := make(chan uint64, 2)
			host.requestSuspension = func(frameType link.FrameType, id uint64) {
				if frameType == link.FrameSuspend {
					unanswered <- id // The host waits for a program to exit.
				} else if !canSave {
					l.undoSuspension(host, id)
				}
			}
			l.setUtilization(host, link.Utilization{CanSuspend: true, CanShutDown: true})
			l.releaseLease(grantLease(t, l, newRequest(1)))
			request := newRequest(0)
			request.Returning, request.Slot = true, departed.name
			l.releaseLease(grantLease(t, l, request))
			grantLease(t, l, newRequest(2))
			for range cap(unanswered) {
				l.undoSuspension(host, <-unanswered)
				synctest.Wait()
			}
			if isKept := departed.ctx.Err() == nil; isKept != canSave || len(host.decoys[0].slots) != 1 {
				t.Errorf("with canSave %t, isKept is %t and %d slots are in memory, expected 1", canSave, isKept, len(host.decoys[0].slots))
			}
		})
	}
}

func TestSpeculationContinuesAtTheRetentionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sessionLimit, programCount = 4, 3
		l := newReadyLeaseTable(sessionLimit, nil)
		host, requests, hasProgram := l.hosts[0], make(chan uint64, 8), map[uint64]bool{}
		host.requestSuspension = func(frameType link.FrameType, id uint64) {
			if requests <- id; frameType != link.FrameSuspend {
				t.Errorf("the host was sent %v, expected FrameSuspend", frameType)
			}
		}
		l.setUtilization(host, link.Utilization{CanSuspend: true, CanShutDown: true, HasSpareResources: true})
		var slots []*slot
		for index := range 3 * retentionFactor * sessionLimit {
			request := newRequest(index)
			request.Speculative = true
			held := grantLease(t, l, request)
			l.retainSlot(held)
			l.releaseLease(held)
			slots, hasProgram[held.slot.id] = append(slots, held.slot), index < programCount
			held.slot.isReplaceable = index%2 == 1
			for time.Sleep(time.Millisecond); len(requests) > 0; synctest.Wait() {
				if id := <-requests; hasProgram[id] {
					l.undoSuspension(host, id)
				}
			}
		}
		for index, target := range slots {
			expected := index >= programCount && index < len(slots)-retentionFactor*sessionLimit+programCount
			if target.ctx.Err() != nil || target.isSuspended != expected {
				t.Errorf("slot %d has the error %v and isSuspended %t, expected nil and %t", index, target.ctx.Err(), target.isSuspended, expected)
			}
		}
		if count := countSpeculativeGrants(t, l); count != sessionLimit {
			t.Errorf("%d speculative opens were granted, expected %d", count, sessionLimit)
		}
	})
}
