package agent

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

const returnTTL = 10 * time.Minute

func newReadyLeaseTable(sessionLimit int, external *config.External) *leaseTable {
	decoys := []config.Decoy{{Name: "decoy", Tier: protocol.Full, SessionLimit: sessionLimit}}
	l := newLeaseTable(returnTTL)
	l.setHosts([]*hostState{newHostState(config.DecoyHost{Decoys: decoys, External: external})})
	l.completeReset(l.hosts[0])
	l.setContained(l.hosts[0], true)
	l.setReady(l.hosts[0], true)
	return l
}

func newRequest(sourceIndex int) link.OpenRequest {
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(sourceIndex)}), 40000)
	return link.OpenRequest{Decoy: "decoy", Binding: protocol.Binding{SessionID: source.String(), Protocol: "raw", Source: source}}
}

func grantLease(t *testing.T, l *leaseTable, request link.OpenRequest) *lease {
	t.Helper()
	held, err := l.grantLease(t.Context(), request)
	testenv.RequireNoError(t, err)
	return held
}

func TestReturnTTLCountsFromTheLastSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, request := newReadyLeaseTable(1, nil), newRequest(1)
		held := grantLease(t, l, request)
		l.retainSlot(held)
		request.Returning, request.Slot = true, held.slot.name
		for range 2 {
			time.Sleep(2 * returnTTL)
			l.releaseLease(held)
			time.Sleep(returnTTL - time.Second)
			held = grantLease(t, l, request)
		}
		l.releaseLease(held)
		time.Sleep(returnTTL + time.Second)
		if _, err := l.grantLease(t.Context(), request); err == nil || held.slot.ctx.Err() == nil {
			t.Error("the slot outlived return_ttl")
		}
	})
}

func TestZeroReturnTTLRetainsNothing(t *testing.T) {
	l := newReadyLeaseTable(1, nil)
	l.returnTTL = 0
	held := grantLease(t, l, newRequest(1))
	if l.retainSlot(held); held.slot.isRetained {
		t.Error("the slot was retained")
	}
}

func TestRandomOperationsKeepTheInvariants(t *testing.T) {
	const sessionLimit = 3
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		l, slotLimit := newReadyLeaseTable(sessionLimit, nil), sessionLimit
		if seed%2 == 0 {
			l, slotLimit = newReadyLeaseTable(sessionLimit, &config.External{Services: map[string]config.ExternalService{"raw": {}}}), 1
		}
		leases := []*lease{grantLease(t, l, newRequest(0))}
		claimed := map[*lease]bool{}
		for range 100 {
			switch held := leases[max(0, len(leases)-1-random.IntN(4))]; random.IntN(5) {
			case 0:
				l.claimLease(held)
				claimed[held] = held.ctx.Err() == nil
			case 1:
				l.retainSlot(held)
			case 2:
				l.releaseLease(held)
				delete(claimed, held)
			default:
				request := newRequest(random.IntN(3))
				request.Speculative, request.Returning = random.IntN(2) == 0, random.IntN(3) == 0
				request.Slot, request.Binding.Leg = held.slot.name, len(leases)
				if granted, err := l.grantLease(t.Context(), request); err == nil {
					reused := slices.ContainsFunc(leases, func(earlier *lease) bool { return earlier.slot == granted.slot })
					if reused != request.Returning || granted.slot.key != visit.NewKey(request.Binding) {
						t.Fatalf("seed %d: request %+v got another attacker's slot", seed, request)
					}
					leases, claimed[granted] = append(leases, granted), !request.Speculative
				}
			}
			checkLeases(t, seed, leases, claimed, slotLimit)
		}
		l.revokeSlots(l.hosts[0])
		checkLeases(t, seed, leases, nil, 0)
	}
}

func checkLeases(t *testing.T, seed uint64, leases []*lease, claimed map[*lease]bool, slotLimit int) {
	t.Helper()
	liveSlots := map[*slot]bool{}
	for _, held := range leases {
		if held.slot.ctx.Err() == nil {
			liveSlots[held.slot] = true
		}
		switch live := held.ctx.Err() == nil; {
		case live && !liveSlots[held.slot]:
			t.Fatalf("seed %d: a live lease has a destroyed slot", seed)
		case !live && claimed[held]:
			t.Fatalf("seed %d: a claimed lease was evicted", seed)
		}
	}
	if len(liveSlots) > slotLimit {
		t.Fatalf("seed %d: %d slots exceed %d", seed, len(liveSlots), slotLimit)
	}
}

func TestLateRetentionDestroysNoOtherSlotOfTheVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, request := newReadyLeaseTable(2, nil), newRequest(1)
		request.Binding.Leg = 1
		stale, current := grantLease(t, l, request), leaveIdleSlot(t, l, 1, "raw")
		l.retainSlot(stale)
		l.releaseLease(stale)
		changeSlot(t, l, 1, stale.slot, link.SlotDiscard)
		if current.ctx.Err() != nil || stale.slot.ctx.Err() == nil {
			t.Errorf("the current slot has the error %v and the stale one %v, expected only the latter to end", current.ctx.Err(), stale.slot.ctx.Err())
		}
	})
}
