// Package store keeps the segments of one capture node: group commit, recovery
// and the inventory of synced batches.
//
// A store never truncates, rewrites or deletes a segment. After a restart or a
// write error it starts a new one, so recovery cannot destroy data.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// Options configures a Store.
type Options struct {
	Volume Volume
	// Node and Machine are written to each segment's description.
	Node, Machine string
	// SlowdownFreeBytes is the free space below which pressure rises. If zero,
	// it is a fifth of the volume, and at most 4 GiB.
	SlowdownFreeBytes int64
}

// Store is a node's collection of segments. It is safe for concurrent use.
type Store struct {
	options    Options
	appenders  [record.LaneCount]*appender
	space      atomic.Pointer[space]
	retiring   atomic.Bool
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// segments is append-only. The mutex also guards its elements.
	segments   []*storedSegment
	nextNumber uint64
	// inventory holds the synced batches, and added those since TakeAddedBatches.
	inventory, added record.BatchSet
	storedBytes      int64
	corruptCount     uint64
}

type storedSegment struct {
	id segment.ID
	// index is nil once it has been saved to its file.
	index *segment.Index
	// sealed is true if the segment no longer grows. Only then is batches set.
	// That set is replaced, never modified.
	sealed  bool
	batches record.BatchSet
}

// Status holds a store's counters.
type Status struct {
	BatchCount uint64
	// CorruptCount is the number of batches found damaged since Open.
	CorruptCount           uint64
	StoredBytes, FreeBytes int64
	Retiring               bool
}

// Open recovers the store on options.Volume.
func Open(options Options) (*Store, error) {
	s := &Store{options: options}
	if err := errors.Join(s.recoverSegments(), s.loadRetirement(), s.measureSpace()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	for lane := range record.LaneCount {
		s.appenders[lane] = newAppender(s, lane)
	}
	for _, appender := range s.appenders {
		s.goroutines.Go(func() { appender.run(ctx) })
	}
	s.goroutines.Go(func() { s.monitorSpace(ctx) })
	return s, nil
}

// Close seals the open segments. Queued batches are dropped without a callback.
func (s *Store) Close() {
	s.cancel()
	s.goroutines.Wait()
}

func (s *Store) recoverSegments() error {
	ids, err := segment.List(s.options.Volume)
	if err != nil {
		return err
	}
	for _, id := range ids {
		stored := &storedSegment{id: id, sealed: true}
		index, err := segment.LoadIndex(s.options.Volume, id)
		if err != nil {
			if index, err = s.buildIndex(id, func(int) error { return nil }); err != nil {
				return fmt.Errorf("recover segment %s: %w", id.FileName(), err)
			}
			stored.index = index
			s.saveIndex(stored, index)
		}
		stored.batches = index.CollectBatches()
		s.segments = append(s.segments, stored)
		s.inventory.AddSet(stored.batches)
		s.storedBytes += index.Size()
		s.nextNumber = id.Number + 1
	}
	s.added = s.inventory.Clone()
	return s.options.Volume.Sync(".")
}

// buildIndex syncs first, because a killed process can leave complete frames
// that are only in the page cache.
func (s *Store) buildIndex(id segment.ID, throttle func(byteCount int) error) (*segment.Index, error) {
	if err := s.options.Volume.Sync(id.FileName()); err != nil {
		return nil, err
	}
	return segment.BuildIndex(s.options.Volume, id, throttle)
}

// saveIndex moves the index of a sealed segment from memory to its file.
func (s *Store) saveIndex(stored *storedSegment, index *segment.Index) {
	if err := writeFile(s.options.Volume, stored.id.IndexFileName(), index.Encode()); err != nil {
		slog.Warn("segment index stays in memory", "segment", stored.id.FileName(), "error", err)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.index = nil
}

// GetInventory returns a copy of the set of synced batches.
func (s *Store) GetInventory() record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inventory.Clone()
}

// SelectHeld returns the members of batches that are synced here.
func (s *Store) SelectHeld(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Intersect(s.inventory)
}

// TakeAddedBatches returns the batches recovered or synced since the last call.
func (s *Store) TakeAddedBatches() record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := s.added
	s.added = record.BatchSet{}
	return added
}

// GetStatus returns the current counters.
func (s *Store) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Status{
		BatchCount:   s.inventory.Len(),
		CorruptCount: s.corruptCount,
		StoredBytes:  s.storedBytes,
		FreeBytes:    s.space.Load().freeBytes,
		Retiring:     s.retiring.Load(),
	}
}
