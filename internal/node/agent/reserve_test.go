package agent

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

const resetDuration = 700 * time.Millisecond

// startWholeMachines must run in a bubble of package synctest.
func startWholeMachines(t *testing.T, count int) *leaseTable {
	l := newLeaseTable(returnTTL)
	var hosts []*hostState
	for index := range count {
		host := newHostState(config.DecoyHost{VM: &config.VM{Whole: true}, Decoys: []config.Decoy{{Name: fmt.Sprint(index), Tier: protocol.Full}}})
		host.contained, host.ready, host.phase = true, true, phaseServing
		hosts = append(hosts, host)
	}
	l.setHosts(hosts)
	hosts[0].decoys[0].usage.demand.resetDuration = resetDuration
	var supervisors sync.WaitGroup
	t.Cleanup(supervisors.Wait)
	for _, host := range hosts {
		supervisors.Go(func() {
			for l.waitUntil(t.Context(), func() bool { return host.phase == phaseResetting }) == nil {
				time.Sleep(resetDuration)
				l.completeReset(host)
			}
		})
	}
	return l
}

// leaseCleanMachine returns nil if the status has no clean machine or the agent refuses it.
func leaseCleanMachine(t *testing.T, l *leaseTable, index int, isSpeculative bool) *lease {
	status, _ := l.buildStatus()
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)}), 1)
	for _, name := range slices.Sorted(maps.Keys(status.Loads)) {
		if status.Loads[name] == (link.Load{}) {
			held, _ := l.grantLease(t.Context(), link.OpenRequest{Decoy: name, Speculative: isSpeculative, Binding: protocol.Binding{SessionID: fmt.Sprint(index), Source: source}})
			return held
		}
	}
	return nil
}

func TestWholeMachinesAreResetAheadOfDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const visitCount, idleSessionCount = 1000, 100
		l, random, missCount, followerCount := startWholeMachines(t, 60), rand.New(rand.NewPCG(1, 2)), 0, 0
		for index := range idleSessionCount {
			if leaseCleanMachine(t, l, 2*visitCount+index, true) != nil {
				followerCount++
			}
		}
		for index := range visitCount {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Minute) / visitCount))
			leaseCleanMachine(t, l, visitCount+index, true)
			held := leaseCleanMachine(t, l, index, false)
			if held == nil {
				missCount++
				continue
			}
			l.retainSlot(held)
			time.AfterFunc(time.Second, func() { l.releaseLease(held) })
		}
		if missCount > visitCount/100 || followerCount != 30 {
			t.Errorf("%d of %d visits found no clean machine, expected at most 1%%; speculation got %d machines, expected 30", missCount, visitCount, followerCount)
		}
	})
}

func TestOnlyWholeMachineKeepsItsVisitUntilAnotherWaitsForTheReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startWholeMachines(t, 1)
		first := leaseCleanMachine(t, l, 1, false)
		l.retainSlot(first)
		l.releaseLease(first)
		time.Sleep(returnTTL / 2)
		if first.slot.ctx.Err() != nil {
			t.Fatal("the visit ended without demand")
		}
		request := newRequest(2)
		request.Decoy = "0"
		second, startTime := grantLease(t, l, request), time.Now()
		l.revokeOpenedSlots(l.hosts[0]) // the link to the machine ends with its reset
		err := l.waitUntil(second.ctx, l.hosts[0].isServingLocked)
		if err != nil || time.Since(startTime) != resetDuration {
			t.Errorf("the machine served after %s with the error %v, expected %s", time.Since(startTime), err, resetDuration)
		}
	})
}

func TestReserveResetsNoWrittenVisitWithoutDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startWholeMachines(t, 2)
		older, request := leaseCleanMachine(t, l, 1, false), newRequest(2)
		l.retainSlot(older)
		l.releaseLease(older)
		request.Decoy = "1"
		upload := grantLease(t, l, request)
		l.retainSlot(upload)
		l.releaseLease(upload)
		if older.slot.ctx.Err() != nil || upload.slot.ctx.Err() != nil {
			t.Errorf("the older visit has the error %v and the upload %v, expected neither to end", older.slot.ctx.Err(), upload.slot.ctx.Err())
		}
	})
}

func TestWholeMachineCountsAsOneLease(t *testing.T) {
	l := newReadyLeaseTable(0, &config.External{Services: map[string]config.ExternalService{"raw": {}}})
	grantLease(t, l, newRequest(1))
	status, _ := l.buildStatus()
	if load, limit := status.Loads["decoy"], l.decoys["decoy"].getSlotLimit(); load.SessionCount != 1 || load.ClaimedCount != 1 || limit != 1 {
		t.Errorf("the load is %+v of %d, expected 1 of 1", load, limit)
	}
}
