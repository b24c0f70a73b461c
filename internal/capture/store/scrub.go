package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// checkLimit is the number of sealed segments that one call of CheckSegments opens.
const checkLimit = 256

// isUnreadable distinguishes the failure of a file or an object from that of the process
// or of the archive's service.
func isUnreadable(err error) bool {
	if errors.Is(err, errArchiveRead) {
		return errors.Is(err, fs.ErrNotExist)
	}
	return errors.As(err, new(*fs.PathError)) && !isProcessLimit(err)
}

// Scrub verifies each sealed segment on the disk, calling throttle with the
// length of each batch. Unreadable batches leave the inventory, so that the nodes
// with their other copies replicate them again. They return once they are readable.
func (s *Store) Scrub(ctx context.Context, throttle func(byteCount int) error) {
	segments := s.selectSegments(func(stored *storedSegment) bool { return stored.sealed && stored.archiveDirectory == "" })
	// A pass can take days. A random order lets restarts neglect no segment.
	rand.Shuffle(len(segments), func(i, j int) { segments[i], segments[j] = segments[j], segments[i] })
	s.scrubSegments(ctx, segments, throttle)
}

// RecheckDamaged scrubs the damaged segments with exponential backoff, counted in calls.
func (s *Store) RecheckDamaged(ctx context.Context, throttle func(byteCount int) error) {
	s.scrubSegments(ctx, s.selectSegments(func(stored *storedSegment) bool {
		if stored.damaged.IsEmpty() {
			return false
		}
		stored.recheckCount++
		return bits.OnesCount64(stored.recheckCount) == 1
	}), throttle)
}

// CheckSegments opens the open segments and the next checkLimit sealed ones, and scrubs
// those that are missing, inaccessible or truncated. Calls must not overlap.
func (s *Store) CheckSegments(ctx context.Context) {
	sealedCount := 0
	segments := s.selectSegments(func(stored *storedSegment) bool {
		if stored.archiveDirectory != "" || stored.batches.IsEmpty() {
			return !stored.sealed
		}
		sealedCount++
		return sealedCount > s.checkedCount && sealedCount <= s.checkedCount+checkLimit
	})
	if s.checkedCount += checkLimit; s.checkedCount >= sealedCount {
		s.checkedCount = 0
	}
	s.scrubSegments(ctx, slices.DeleteFunc(segments, func(stored *storedSegment) (isWhole bool) {
		expectedSize := s.snapshotSegment(stored).size
		err := s.files(stored.id, func(file *io.SectionReader) error {
			isWhole = file.Size() >= expectedSize
			return nil
		})
		return isWhole || err != nil && !isUnreadable(err)
	}), func(int) error { return ctx.Err() })
}

// selectSegments calls isSelected for each segment while it holds the mutex.
func (s *Store) selectSegments(isSelected func(*storedSegment) bool) (selected []*storedSegment) {
	s.mutex.Lock()
	segments := s.segments
	s.mutex.Unlock()
	for group := range slices.Chunk(segments, checkLimit) {
		s.mutex.Lock()
		for _, stored := range group {
			if isSelected(stored) {
				selected = append(selected, stored)
			}
		}
		s.mutex.Unlock()
	}
	return selected
}

func (s *Store) scrubSegments(ctx context.Context, segments []*storedSegment, throttle func(int) error) {
	for _, stored := range segments {
		err := s.scrubSegment(ctx, stored, s.snapshotSegment(stored).revision, throttle)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			slog.Error("segment cannot be scrubbed", "segment", stored.id.FileName(), "error", err)
		}
	}
}

// scrubSegment seals stored, and makes it hold exactly its readable batches. It does
// nothing if the segment is no longer at revision.
func (s *Store) scrubSegment(ctx context.Context, stored *storedSegment, revision uint64, throttle func(int) error) error {
	if err := stored.requestSeal(ctx); err != nil {
		return err
	}
	snapshot := s.snapshotSegment(stored)
	if snapshot.revision != revision {
		return nil
	}
	index, size, err := s.indexReadable(ctx, snapshot, throttle)
	if err != nil {
		return err
	}
	// A lifecycle rule follows the wall clock, which is ahead of the retention clock after downtime.
	if snapshot.archiveDirectory != "" && len(index.Extents) == 0 && s.policy.Load().hasExpired(snapshot.endTime, time.Now()) {
		return s.deleteExpired(*s.policy.Load(), func(other storedSegment) bool { return other.id == stored.id })
	}
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	current := s.snapshotSegment(stored)
	if current.revision != revision || current.deleted {
		return nil
	}
	if current.size == snapshot.size && size < current.size {
		s.mutex.Lock()
		s.resizeSegmentLocked(stored, size)
		s.mutex.Unlock()
	}
	if previous, _ := s.loadIndex(current); previous == nil || !index.CollectBatches().ContainsAll(current.batches) || !previous.Locates(index) {
		s.replaceIndex(stored, index, current.archiveDirectory)
		s.saveIndex(stored, index)
	}
	return nil
}

// indexReadable also returns the size of the local file.
func (s *Store) indexReadable(ctx context.Context, snapshot storedSegment, throttle func(int) error) (index *segment.Index, size int64, err error) {
	if snapshot.archiveDirectory != "" {
		index, err = segment.BuildIndex(newArchiveSource(ctx, s.policy.Load().Archive, snapshot.archiveDirectory), snapshot.id, throttle)
	} else {
		// The batches are durable, so this only evicts the page cache. A disk that refuses it may still be readable.
		_ = s.options.Volume.Sync(snapshot.id.FileName())
		index, err = segment.BuildIndex(s.files, snapshot.id, throttle)
		if info, statErr := fs.Stat(s.options.Volume, snapshot.id.FileName()); statErr == nil {
			size = info.Size()
		}
	}
	if isUnreadable(err) {
		slog.Error("segment cannot be read", "segment", snapshot.id.FileName(), "error", err)
		return &segment.Index{}, snapshot.size, nil
	}
	return index, size, err
}

// replaceIndex makes stored hold the batches of index, in archiveDirectory unless that is
// empty. The caller holds indexMutex, and saves index afterwards.
func (s *Store) replaceIndex(stored *storedSegment, index *segment.Index, archiveDirectory string) {
	previous, intact := s.snapshotSegment(stored), index.CollectBatches()
	lost := previous.batches.Subtract(intact)
	index.ArchiveDirectory, index.Damaged = archiveDirectory, previous.damaged.Subtract(intact).Union(lost)
	if !previous.endTime.IsZero() && previous.batches.ContainsAll(intact) || previous.endTime.After(index.EndTime) {
		index.EndTime = previous.endTime
	}
	duplicates, evictedDuplicates := s.findDuplicates(stored, lost)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.markSealed(index)
	stored.index, stored.archiveDirectory, stored.uploaded = index, archiveDirectory, archiveDirectory != ""
	stored.revision++
	if !previous.batches.ContainsAll(intact) {
		s.recoveryTime = time.Now()
	}
	if !lost.IsEmpty() {
		slog.Error("segment is damaged", "segment", stored.id.FileName(), "lost_batch_count", lost.Len())
		s.inventory, s.evicted = s.inventory.Subtract(lost.Subtract(duplicates)), s.evicted.Subtract(lost.Subtract(evictedDuplicates))
		s.corruptCount += lost.Len()
		stored.recheckCount = 0
	}
	if s.addBatchesLocked(stored); archiveDirectory != "" {
		s.resizeSegmentLocked(stored, 0)
	}
}

// findDuplicates returns the members of batches that segments other than excluded hold,
// as after a resend, and the subset that evicted ones hold.
func (s *Store) findDuplicates(excluded *storedSegment, batches record.BatchSet) (duplicates, evicted record.BatchSet) {
	if batches.IsEmpty() {
		return duplicates, evicted
	}
	for stored, snapshot := range s.snapshotSegments() {
		if held := batches.Intersect(snapshot.batches); stored != excluded {
			if duplicates.AddSet(held); snapshot.archiveDirectory != "" {
				evicted.AddSet(held)
			}
		}
	}
	return duplicates, evicted
}

// ListDamaged returns the batches that a segment once had and that cannot be read there.
func (s *Store) ListDamaged() (damaged record.BatchSet) {
	for _, stored := range s.selectSegments(func(stored *storedSegment) bool { return !stored.damaged.IsEmpty() }) {
		damaged.AddSet(s.snapshotSegment(stored).damaged)
	}
	return damaged
}

// SetReplaced names the damaged batches that have another copy or need none. The file of
// any other damaged batch is not evicted, because the damage may be transient.
func (s *Store) SetReplaced(batches record.BatchSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaced = batches
}

// GetRecoveryAge returns the time since a sealed segment last gained readable batches, or 0.
func (s *Store) GetRecoveryAge() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.recoveryTime.IsZero() {
		return 0
	}
	return max(time.Since(s.recoveryTime), 1)
}
