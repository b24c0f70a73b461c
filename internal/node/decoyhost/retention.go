package decoyhost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/link"
	"decoysplice/internal/visit"
)

// leasedSlot lasts until its release, or until no incarnation of the agent knows it.
// A retained slot then waits returnTTL for the next incarnation.
type leasedSlot struct {
	suspendableSlot
	firstSessionID string
	egressKey      slotKey
	// lifetime ends with release.
	lifetime context.Context
	release  context.CancelFunc

	mutex            sync.Mutex
	isRetained       bool
	incarnationCount int
	returnTTL        time.Duration
	expiry           *time.Timer
}

// newLeasedSlot returns a slot without state, which counts in workers until it has been destroyed.
func (h *Host) newLeasedSlot(header archiveHeader, workers *sync.WaitGroup) *leasedSlot {
	slot := &leasedSlot{suspendableSlot: suspendableSlot{header: header, store: h.store, generations: &h.generations, restores: &h.restores}, firstSessionID: header.Binding.SessionID, returnTTL: header.ReturnTTL}
	slot.generation.Store(header.Description.Generation)
	if owner := h.members[header.Description.Name.Decoy]; owner != nil {
		slot.machine = owner.machine
	}
	slot.egressKey = slotKey{header.Binding.SessionID, header.Binding.Leg}
	slot.lifetime, slot.release = context.WithCancel(context.Background())
	workers.Add(1)
	context.AfterFunc(slot.lifetime, func() {
		defer workers.Done()
		if err := slot.Close(); err != nil {
			slog.Warn("slot was not destroyed cleanly", "decoy", header.Description.Name.Decoy, "error", err)
		}
		h.latestLegs.Delete(slot.egressKey)
		h.generations.pending.Delete(header.Description.ID)
		h.confirmRelease(header.Description.ID)
	})
	return slot
}

func (h *Host) retainSlot(slot *leasedSlot) {
	slot.mutex.Lock()
	if !slot.isRetained {
		slot.isRetained = true
		h.retainedSlots.Store(slot, nil)
		context.AfterFunc(slot.lifetime, func() { h.retainedSlots.Delete(slot) })
	}
	slot.mutex.Unlock()
	slot.enableRecovery(slot.raiseReturnTTL(time.Duration(h.returnTTL.Load())))
}

// addSlot makes slot known to the incarnation until either ends.
func (a *agentHandler) addSlot(slot *leasedSlot) {
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.incarnationCount++; slot.expiry != nil {
		slot.expiry.Stop()
	}
	a.slots.Store(slot.header.Description.ID, slot)
	stop := context.AfterFunc(a.ctx, slot.removeIncarnation)
	context.AfterFunc(slot.lifetime, func() {
		stop()
		a.slots.Delete(slot.header.Description.ID)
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
		description := slot.getHeader().Description
		description.IsSuspended = slot.isSuspended.Load()
		adopted = append(adopted, description)
		a.host.latestLegs.Delete(slot.egressKey) // The new agent knows no other session.
	}
	return adopted
}

func (a *agentHandler) sendRetainedSlots() {
	remaining := a.adoptRetainedSlots()
	for ; len(remaining) >= link.RetainedSlotBatchSize; remaining = remaining[link.RetainedSlotBatchSize:] {
		a.control.Send(link.FrameRetainedSlots, remaining[:link.RetainedSlotBatchSize])
	}
	a.control.Send(link.FrameRetainedSlots, remaining)
}

func (a *agentHandler) suspendSlot(slot *leasedSlot, isForced bool) {
	if err := slot.suspend(isForced); err != nil {
		slog.Info("a visit's slot stays in memory", "session", slot.firstSessionID, "reason", err)
		a.control.Send(link.FrameSuspend, slot.header.Description.ID)
	}
}

// retainSavedSlots takes over the slots that the host's previous process has suspended.
func (h *Host) retainSavedSlots(workers *sync.WaitGroup) {
	for path, header := range h.savedSlots {
		slot := h.newLeasedSlot(header, workers)
		slot.archivePath = path
		h.retainInheritedSlot(slot)
	}
	h.savedSlots = nil
}

// retainOrphans takes over the slots that the host's previous process has left running, and saves them in the background.
func (h *Host) retainOrphans(ctx context.Context, workers *sync.WaitGroup) {
	for _, orphan := range h.orphans {
		slot := h.newLeasedSlot(orphan.record.content.Header, workers)
		slot.orphan = orphan
		h.retainInheritedSlot(slot)
		workers.Go(func() { slot.saveOrphan(ctx) })
	}
	h.orphans = nil
}

func (h *Host) retainInheritedSlot(slot *leasedSlot) {
	slot.isSuspended.Store(true)
	slot.changes.Inherit(slot.generation.Load())
	h.retainSlot(slot)
	slot.expiry = time.AfterFunc(slot.returnTTL, slot.release)
	if slot.machine == nil { // its decoy has been removed
		slot.release()
	}
}

// saveRetainedSlots leaves the visits to the host's next process.
func (h *Host) saveRetainedSlots() {
	const concurrency = 64 // most of the time is spent waiting for programs to exit
	var saves errgroup.Group
	saves.SetLimit(concurrency)
	for key := range h.retainedSlots.Range {
		slot := key.(*leasedSlot)
		saves.Go(func() error {
			defer slot.release()
			if err := slot.suspend(true); err != nil {
				slog.Warn("a visit's slot ends with its host", "session", slot.firstSessionID, "reason", err)
			} else {
				slot.detachArchive()
			}
			return nil
		})
	}
	_ = saves.Wait() // errors are logged
}

// checkFailedSlot returns openErr. If a visit's slot has died, and has not merely
// refused the request, it releases the slot and returns visit.ErrSlotGone.
func (a *agentHandler) checkFailedSlot(ctx context.Context, request link.OpenRequest, openErr error) error {
	isWaiting := errors.Is(openErr, link.ErrRestoreQueued) || errors.Is(openErr, link.ErrHostNotReady)
	if openErr == nil || isWaiting || !request.Returning || ctx.Err() != nil {
		return openErr
	}
	slot := a.findSlot(request.SlotID)
	if slot == nil {
		return visit.ErrSlotGone
	}
	if err := cmp.Or(slot.probeBetweenMoves(slot.lifetime), slot.lifetime.Err()); err != nil {
		slot.release()
		return fmt.Errorf("%w: %w", visit.ErrSlotGone, errors.Join(err, openErr))
	}
	return openErr
}
