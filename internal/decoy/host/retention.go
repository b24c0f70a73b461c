package host

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/agent/visit"
	"decoysplice/internal/decoy"
)

// leasedSlot lasts until its release, or until no incarnation of the agent knows it.
// A retained slot then waits returnTTL for the next incarnation.
type leasedSlot struct {
	decoy.Slot
	description    link.RetainedSlot
	firstSessionID string
	returnTTL      time.Duration
	// lifetime ends with release.
	lifetime context.Context
	release  context.CancelFunc

	mutex            sync.Mutex
	isRetained       bool
	incarnationCount int
	expiry           *time.Timer
}

func (h *Host) retainSlot(slot *leasedSlot) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if !slot.isRetained {
		slot.isRetained = true
		h.retainedSlots.Store(slot, nil)
		context.AfterFunc(slot.lifetime, func() { h.retainedSlots.Delete(slot) })
	}
}

// addSlot makes slot known to the incarnation until either ends.
func (a *agentHandler) addSlot(slot *leasedSlot) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.incarnationCount++; slot.expiry != nil {
		slot.expiry.Stop()
	}
	a.slots.Store(slot.description.ID, slot)
	stop := context.AfterFunc(a.ctx, slot.removeIncarnation)
	context.AfterFunc(slot.lifetime, func() {
		stop()
		a.slots.Delete(slot.description.ID)
	})
}

func (s *leasedSlot) removeIncarnation() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.incarnationCount--; {
	case s.incarnationCount > 0:
	case s.isRetained:
		s.expiry = time.AfterFunc(s.returnTTL, s.release)
	default:
		s.release()
	}
}

// adoptRetainedSlots gives a new incarnation the visits of earlier ones.
func (a *agentHandler) adoptRetainedSlots() (adopted []link.RetainedSlot) {
	for key := range a.host.retainedSlots.Range {
		slot := key.(*leasedSlot)
		a.addSlot(slot)
		adopted = append(adopted, slot.description)
		a.host.latestSessions.Delete(slot.firstSessionID) // The new agent knows no other session.
	}
	return adopted
}

func (h *Host) releaseRetainedSlots() {
	for key := range h.retainedSlots.Range {
		key.(*leasedSlot).release()
	}
}

// checkFailedSlot returns openErr. If a visit's slot has died, and has not merely
// refused the request, it releases the slot and returns visit.ErrSlotGone.
func (a *agentHandler) checkFailedSlot(ctx context.Context, request link.OpenRequest, openErr error) error {
	if openErr == nil || !request.Returning || ctx.Err() != nil {
		return openErr
	}
	slot := a.findSlot(request.SlotID)
	if slot == nil {
		return visit.ErrSlotGone
	}
	prober, ok := slot.Slot.(decoy.Prober)
	if !ok {
		return openErr
	}
	ctx, cancel := context.WithTimeout(slot.lifetime, openTimeout/2)
	defer cancel()
	if err := prober.Probe(ctx); err != nil {
		slot.release()
		return fmt.Errorf("%w: %w", visit.ErrSlotGone, errors.Join(err, openErr))
	}
	return openErr
}
