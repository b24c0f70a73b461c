package decoyhost

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/node/decoyhost/changefeed"
)

// generationQueue holds the slots whose generation the agent has not been sent. It is safe for concurrent use.
type generationQueue struct {
	pending sync.Map // slot id to link.RetainedSlot
	// added has a capacity of 1.
	added chan struct{}
}

// addSlot must follow the storing of the generation, or a crash would make the slot look outdated.
func (q *generationQueue) addSlot(description link.RetainedSlot) {
	q.pending.Store(description.ID, description)
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// sendGenerations serves one incarnation of the agent until ctx ends.
func (q *generationQueue) sendGenerations(ctx context.Context, control *link.Control) {
	for sleep.For(ctx, reportDelay) {
		select {
		case <-q.added:
		case <-ctx.Done():
			return
		}
		for id := range q.pending.Range {
			if description, isPending := q.pending.LoadAndDelete(id); isPending {
				control.Send(link.FrameGeneration, description)
			}
		}
	}
}

// getHeader returns the slot's header with its current generation.
func (s *suspendableSlot) getHeader() archiveHeader {
	header := s.header
	header.Description.Generation = s.generation.Load()
	if restored := s.restoredBinding.Load(); restored != nil {
		header.Binding = *restored
	}
	return header
}

// advanceGeneration outdates all copies of the slot's files. It returns a generation that survives a crash.
func (s *suspendableSlot) advanceGeneration() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record := s.record.Load(); record != nil {
		record.rewriteState()
	}
	return s.getStoredGenerationLocked()
}

func (s *suspendableSlot) getStoredGenerationLocked() uint64 {
	if record := s.record.Load(); record != nil {
		record.mutex.Lock()
		defer record.mutex.Unlock()
	}
	return s.generation.Load()
}

// returningConn is a later session of a slot. It implements link.GenerationConn and link.RecordingConn.
type returningConn struct {
	*changefeed.Session
	generation uint64
}

func (c returningConn) GetSlotGeneration() uint64 { return c.generation }

var errOutdatedSlot = errors.New("the slot is from an old copy of its host's directory")

// isOutdated releases the slot of request if the visit's owners know a later generation.
func (a *agentHandler) isOutdated(request link.OpenRequest) bool {
	slot := a.findSlot(request.SlotID)
	if slot == nil || slot.generation.Load() >= request.MinGeneration {
		return false
	}
	slog.Warn("discarding a visit's slot from an old copy of its host's directory", "session", slot.firstSessionID)
	slot.release()
	return true
}

// listLatestGenerations returns the highest generation in headers by slot id.
func listLatestGenerations(headers map[string]archiveHeader) map[uint64]uint64 {
	generations := map[uint64]uint64{}
	for _, header := range headers {
		generations[header.Description.ID] = max(generations[header.Description.ID], header.Description.Generation)
	}
	return generations
}

// removeOutdatedArchives leaves one archive of each slot in headers: that of its highest generation.
func (s *slotStore) removeOutdatedArchives(headers map[string]archiveHeader) error {
	generations := listLatestGenerations(headers)
	for path, header := range headers {
		if latest, isMissing := generations[header.Description.ID]; isMissing && latest == header.Description.Generation {
			delete(generations, header.Description.ID)
			continue
		}
		if err := s.removeArchive(path); err != nil {
			return err
		}
		delete(headers, path)
	}
	return nil
}
