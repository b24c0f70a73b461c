package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// snapshotSegments iterates over the segments, each with a private copy of its state.
func (s *Store) snapshotSegments() iter.Seq2[*storedSegment, storedSegment] {
	return func(yield func(*storedSegment, storedSegment) bool) {
		s.mutex.Lock()
		segments := s.segments
		s.mutex.Unlock()
		for _, stored := range segments {
			if !yield(stored, s.snapshotSegment(stored)) {
				return
			}
		}
	}
}

func (s *Store) snapshotSegment(stored *storedSegment) storedSegment {
	s.mutex.Lock()
	snapshot := *stored
	if !snapshot.sealed {
		snapshot.index = snapshot.index.Clone()
	}
	s.mutex.Unlock()
	if !snapshot.sealed {
		snapshot.batches = snapshot.index.CollectBatches()
	}
	return snapshot
}

// Scan runs query on all batches that were synced before the call. Damage that
// it meets in a sealed segment is handled as in Scrub. Damage in an open one, or
// a failure of the archive, is reported as an error after the scan.
func (s *Store) Scan(ctx context.Context, query segment.Query, visitor segment.Visitor) error {
	var damage error
	isArchiveDown := false
	for stored, snapshot := range s.snapshotSegments() {
		if isArchiveDown && snapshot.archiveDirectory != "" {
			continue
		}
		intact, err := s.scanSegment(ctx, stored, snapshot, query, visitor)
		if errors.Is(err, errArchiveRead) {
			damage, isArchiveDown = err, !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, record.ErrMalformed)
			continue
		}
		if err == nil && !intact && snapshot.sealed {
			err = s.scrubSegment(stored, func(int) error { return ctx.Err() })
		}
		if err != nil {
			return err
		}
		if !intact && !snapshot.sealed {
			damage = fmt.Errorf("open segment %s is damaged", stored.id.FileName())
		}
	}
	return damage
}

func (s *Store) scanSegment(ctx context.Context, stored *storedSegment, snapshot storedSegment, query segment.Query, visitor segment.Visitor) (intact bool, err error) {
	lacksSessions := snapshot.sealed && len(query.Sessions) > 0 && !slices.ContainsFunc(query.Sessions, snapshot.sessions.Contains)
	if lacksSessions || !query.SelectsAny(snapshot.batches) {
		return true, nil
	}
	if snapshot.sealed && !snapshot.sessions.OverlapsScope(query.Scope) {
		return true, visitor.ReportProgress(snapshot.batches)
	}
	index, _ := s.loadIndex(snapshot) // Without it the whole file is read.
	if snapshot.archiveDirectory != "" {
		intact, err = segment.Scan(ctx, newArchiveSource(ctx, s.policy.Load().Archive, snapshot.archiveDirectory), snapshot.id, index, query, visitor)
		if err == nil && !intact {
			err = fmt.Errorf("%w: %s: %w", errArchiveRead, snapshot.id.FileName(), record.ErrMalformed)
		}
		return intact, err
	}
	intact, err = segment.Scan(ctx, s.files, snapshot.id, index, query, visitor)
	if !errors.Is(err, fs.ErrNotExist) {
		return intact && index != nil, err
	}
	if current := s.snapshotSegment(stored); current.archiveDirectory != "" {
		return s.scanSegment(ctx, stored, current, query, visitor)
	}
	return false, nil
}

// Scrub verifies each sealed segment on the disk, calling throttle with the
// length of each batch. Damaged batches leave the inventory, so that the nodes
// with their other copies replicate them again.
func (s *Store) Scrub(ctx context.Context, throttle func(byteCount int) error) {
	s.mutex.Lock()
	segments := s.segments
	s.mutex.Unlock()
	// A pass can take days. A random order lets restarts neglect no segment.
	for _, index := range rand.Perm(len(segments)) {
		stored := segments[index]
		if snapshot := s.snapshotSegment(stored); !snapshot.isSealedLocally() {
			continue
		}
		err := s.scrubSegment(stored, throttle)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			slog.Error("segment cannot be scrubbed", "segment", stored.id.FileName(), "error", err)
		}
	}
}

func (s *Store) scrubSegment(stored *storedSegment, throttle func(byteCount int) error) error {
	index, err := s.buildIndex(stored.id, throttle)
	if errors.Is(err, fs.ErrNotExist) {
		index, err = &segment.Index{}, nil
	}
	if err != nil {
		return err
	}
	intact := index.CollectBatches()
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	_, indexErr := segment.LoadIndex(s.options.Volume, stored.id)
	s.mutex.Lock()
	lost := stored.batches.Subtract(intact)
	// Maintain may have removed the file meanwhile.
	if !stored.isSealedLocally() || lost.IsEmpty() && indexErr == nil {
		s.mutex.Unlock()
		return nil
	}
	stored.index, stored.batches = index, intact
	s.inventory = s.inventory.Subtract(lost)
	s.corruptCount += lost.Len()
	s.mutex.Unlock()
	slog.Error("segment or its index is damaged", "segment", stored.id.FileName(), "lost_batch_count", lost.Len())
	s.saveIndex(stored, index)
	// A batch that was resent may have an intact copy in another segment.
	for _, snapshot := range s.snapshotSegments() {
		duplicates := lost.Intersect(snapshot.batches)
		s.mutex.Lock()
		s.inventory.AddSet(duplicates)
		s.added.AddSet(duplicates)
		s.mutex.Unlock()
	}
	return nil
}
