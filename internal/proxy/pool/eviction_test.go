package pool

import (
	"testing"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/agent/visit"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

func TestOnlyASessionWithoutASlotEvictsAVisit(t *testing.T) {
	p := startCluster(t, 2).startPool(t)
	var departed []Request
	for range 2 * fullSessionLimit {
		request := newRequest(protocol.Full)
		lease := openLease(t, p, request)
		lease.RetainEscalated()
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
