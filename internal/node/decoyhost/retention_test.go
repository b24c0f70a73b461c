package decoyhost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/decoy/full"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// refusingSlot opens no session.
type refusingSlot struct{ probeErr error }

func (refusingSlot) Open(context.Context, protocol.Binding) (protocol.Conn, error) {
	return nil, errors.New("connection refused")
}

func (s refusingSlot) Probe(context.Context) error { return s.probeErr }

func (refusingSlot) Close() error { return nil }

func TestRetainedSlotWaitsForTheNextIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, workers := &Host{}, new(sync.WaitGroup)
		ctx, endFirst := context.WithCancel(t.Context())
		first := &agentHandler{ctx: ctx, host: h, workers: workers}
		for id := range uint64(2) {
			first.registerSlot(refusingSlot{}, link.OpenRequest{SlotID: id, ReturnTTL: time.Minute})
		}
		h.retainSlot(first.findSlot(1))
		endFirst()
		time.Sleep(time.Minute - time.Second)

		ctx, endSecond := context.WithCancel(t.Context())
		second := &agentHandler{ctx: ctx, host: h, workers: workers}
		adopted := second.adoptRetainedSlots()
		time.Sleep(time.Hour)
		if len(adopted) != 1 || second.findSlot(1) == nil {
			t.Errorf("the next incarnation has adopted %v, expected slot 1 to last", adopted)
		}
		endSecond()
		endTime := time.Now()
		if workers.Wait(); time.Since(endTime) != time.Minute {
			t.Errorf("the slot outlived its agent by %s, expected its return_ttl", time.Since(endTime))
		}
	})
}

func TestRaisedReturnTTLAppliesToExistingSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const raisedTTL = 10 * time.Minute
		directory, h, workers := t.TempDir(), &Host{members: map[string]*member{"full": {machine: &full.Machine{}}}}, new(sync.WaitGroup)
		testenv.RequireNoError(t, h.openStore(directory))
		ctx, endIncarnation := context.WithCancel(t.Context())
		handler := &agentHandler{ctx: ctx, host: h, workers: workers}
		for id := range uint64(2) {
			handler.registerSlot(refusingSlot{}, link.OpenRequest{Decoy: "full", SlotID: id, ReturnTTL: time.Second})
		}
		_, err := h.store.writeArchive(handler.findSlot(0).header, false, func(io.Writer) error { return nil })
		testenv.RequireNoError(t, err)
		h.retainSlot(handler.findSlot(0))
		testenv.RequireNoError(t, handler.HandleFrame(link.Frame{Type: link.FrameReturnTTL, Payload: fmt.Append(nil, int64(raisedTTL))}))
		h.retainSlot(handler.findSlot(1))
		expectRetention := func(h *Host, expectedCount int) {
			t.Helper()
			time.Sleep(raisedTTL - time.Second)
			count, startTime := 0, time.Now()
			for range h.retainedSlots.Range {
				count++
			}
			if workers.Wait(); count != expectedCount || time.Since(startTime) != time.Second {
				t.Errorf("%d slots lasted another %s, expected %d for 1s", count, time.Since(startTime), expectedCount)
			}
			filelock.Release(h.store.lock)
		}
		endIncarnation()
		expectRetention(h, 2)

		restarted := &Host{members: h.members}
		testenv.RequireNoError(t, restarted.openStore(directory))
		restarted.retainSavedSlots(workers)
		expectRetention(restarted, 1)
	})
}

func TestOnlyADeadSlotIsReportedAsGone(t *testing.T) {
	handler := &agentHandler{ctx: t.Context(), host: &Host{members: map[string]*member{"full": {machine: &full.Machine{}}}}, workers: new(sync.WaitGroup)}
	for id, probeErr := range []error{nil, errors.New("the guest has exited")} {
		request := link.OpenRequest{Decoy: "full", SlotID: uint64(id), Returning: true}
		handler.registerSlot(refusingSlot{probeErr}, request)
		if _, err := handler.Open(t.Context(), request); errors.Is(err, visit.ErrSlotGone) != (probeErr != nil) {
			t.Errorf("the error is %v for a slot whose probe returns %v", err, probeErr)
		}
	}
}

// answeringSlot answers each probe whose context has not ended.
type answeringSlot struct{ refusingSlot }

func (answeringSlot) Probe(ctx context.Context) error { return ctx.Err() }

// It needs the real clock, because synctest's does not advance during a wait for a mutex.
func TestFailedOpenKeepsASlotThatIsBeingRestored(t *testing.T) {
	t.Parallel()
	handler := &agentHandler{ctx: t.Context(), host: &Host{}, workers: new(sync.WaitGroup)}
	request, openErr := link.OpenRequest{SlotID: 1, Returning: true}, errors.New("refused")
	handler.registerSlot(answeringSlot{}, request)
	restore := &handler.findSlot(request.SlotID).suspendableSlot.mutex
	restore.Lock()
	time.AfterFunc(openTimeout/2+time.Second, restore.Unlock)
	if err := handler.checkFailedSlot(t.Context(), request, openErr); errors.Is(err, visit.ErrSlotGone) || !errors.Is(err, openErr) {
		t.Errorf("the error is %v, expected only %v", err, openErr)
	}
}
