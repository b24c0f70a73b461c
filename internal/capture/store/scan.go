package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"

	"decoysplice/internal/capture/segment"
)

// snapshotSegments iterates over the segments, each with a private copy of its state.
func (s *Store) snapshotSegments() iter.Seq2[*storedSegment, storedSegment] {
	return func(yield func(*storedSegment, storedSegment) bool) {
		s.mutex.Lock()
		segments := s.segments
		s.mutex.Unlock()
		for _, stored := range segments {
			s.mutex.Lock()
			snapshot := *stored
			if !snapshot.sealed {
				snapshot.index = snapshot.index.Clone()
			}
			s.mutex.Unlock()
			if !snapshot.sealed {
				snapshot.batches = snapshot.index.CollectBatches()
			}
			if !yield(stored, snapshot) {
				return
			}
		}
	}
}

// Scan runs query on all batches that were synced before the call. Damage that
// it meets in a sealed segment is handled as in Scrub. Damage in an open one is
// reported as an error after the scan.
func (s *Store) Scan(ctx context.Context, query segment.Query, visitor segment.Visitor) error {
	var damage error
	for stored, snapshot := range s.snapshotSegments() {
		intact, err := s.scanSegment(ctx, snapshot, query, visitor)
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

func (s *Store) scanSegment(ctx context.Context, snapshot storedSegment, query segment.Query, visitor segment.Visitor) (intact bool, err error) {
	if !query.SelectsAny(snapshot.batches) {
		return true, nil
	}
	index := snapshot.index
	if index == nil {
		index, _ = segment.LoadIndex(s.options.Volume, snapshot.id) // Without it the whole file is read.
	}
	intact, err = segment.Scan(ctx, s.options.Volume, snapshot.id, index, query, visitor)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return intact && index != nil, err
}

// Scrub verifies each sealed segment on the disk, calling throttle with the
// length of each batch. Damaged batches leave the inventory, so that the nodes
// with their other copies replicate them again.
func (s *Store) Scrub(ctx context.Context, throttle func(byteCount int) error) {
	for stored, snapshot := range s.snapshotSegments() {
		if !snapshot.sealed || snapshot.batches.IsEmpty() {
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
	_, indexErr := segment.LoadIndex(s.options.Volume, stored.id)
	s.mutex.Lock()
	lost := stored.batches.Subtract(intact)
	if lost.IsEmpty() && indexErr == nil {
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
