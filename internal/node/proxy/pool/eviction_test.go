package pool

import (
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

func TestOnlyASessionWithoutASlotEvictsAVisit(t *testing.T) {
	p := startCluster(t, 2).startPool(t)
	names := []string{"full-0", "full-1"}
	for _, name := range names {
		p.mutex.Lock()
		health := p.members[name].host.health
		p.mutex.Unlock()
		// A pause of the test would otherwise mark the host as silent, and a session may replace such a host.
		testenv.WaitUntil(t, "checkSilence is disabled", func() bool { return health.isChecking.CompareAndSwap(false, true) })
	}
	var departed []Request
	for index := range 2 * fullSessionLimit {
		request := newRequest(protocol.Full)
		request.Exclude = []string{names[index%2]} // A hedged open would occupy a second slot.
		lease := openLease(t, p, request)
		lease.Retain()
		readSlotID(t, lease)
		lease.Close()
		request.Slot = visit.Slot{Decoy: lease.Decoy(), SessionID: request.Binding.SessionID}
		departed = append(departed, request)
	}
	expectVisits := func(expected int) {
		t.Helper()
		count := 0
		for _, request := range departed {
			if p.ChangeSlot(t.Context(), request.Binding, request.Slot, link.SlotRenew) == nil {
				count++
			}
		}
		if count != expected {
			t.Fatalf("%d visits have their slots, expected %d", count, expected)
		}
	}
	expectVisits(len(departed))
	testenv.WaitUntil(t, "all slots are idle", func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return p.members["full-0"].load.IdleCount+p.members["full-1"].load.IdleCount == len(departed)
	})

	request := newRequest(protocol.Full)
	openLease(t, p, request)
	request.Binding.Leg++
	expectUnavailable(t, p, request)
	diverged := newRequest(protocol.Full)
	diverged.Exclude = []string{"full-0"}
	expectUnavailable(t, p, diverged)
	expectVisits(len(departed) - 1)
}
