// Package store keeps the segments of one capture node: group commit, recovery
// and the inventory of synced batches.
//
// After a restart or a write error a store starts a new segment, so recovery
// cannot destroy data. Only Maintain replaces or removes a segment's file.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
	// SealInterval is the age at which a segment is sealed. Zero selects the default.
	SealInterval time.Duration
}

// Store is a node's collection of segments. It is safe for concurrent use.
type Store struct {
	clock             retentionClock
	options           Options
	files             segment.Source
	policy            atomic.Pointer[Policy]
	appenders         [record.LaneCount]*appender
	space             atomic.Pointer[space]
	retiring          atomic.Bool
	slowdownFreeBytes atomic.Int64
	probe             volumeProbe
	// checkedCount is the position of CheckSegments in the local segments.
	checkedCount int
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup

	// adoptionMutex keeps a segment from being adopted twice.
	adoptionMutex sync.Mutex
	// rebuildMutex is held while an archived segment is indexed again.
	rebuildMutex sync.Mutex
	// uploadMutex is shared by the workers of Maintain, and excludes them from a
	// segment that an adoption archives.
	uploadMutex sync.RWMutex
	// indexMutex serializes the changes of index files. It is taken before mutex.
	indexMutex sync.Mutex
	mutex      sync.Mutex
	// segments is appended to or replaced. The mutex also guards its elements.
	segments   []*storedSegment
	nextNumber uint64
	// inventory holds the synced batches, and added those since TakeAddedBatches.
	inventory, added record.BatchSet
	// evicted holds those that are only in the archive, and expired those that
	// retention has deleted.
	evicted, expired record.BatchSet
	// restorable and expiryRetention are as in expiryFile.
	restorable             record.BatchSet
	expiryRetention        time.Duration
	retentionIncreaseCount uint64
	// replaced holds the damaged batches that need no recovery.
	replaced    record.BatchSet
	storedBytes int64
	// recoveryTime is when a segment last gained readable batches.
	recoveryTime time.Time
	corruptCount uint64
}

type storedSegment struct {
	id segment.ID
	// index is nil once it has been saved to its file.
	index *segment.Index
	// sealed is true if the segment no longer grows. Only then is batches set.
	// That set is replaced, never modified.
	sealed   bool
	batches  record.BatchSet
	sessions segment.SessionRange
	endTime  time.Time
	// size is that of the local file.
	size int64
	// compacted is true once the file is compressed or found incompressible.
	compacted, uploaded bool
	// archiveDirectory is set when the local file is evicted.
	archiveDirectory string
	// deleted is true once retention has removed the segment.
	deleted bool
	// damaged is as in segment.Index, and is replaced as batches is.
	damaged record.BatchSet
	// revision counts the replacements of batches.
	revision uint64
	// recheckCount counts the calls of RecheckDamaged since the segment was damaged.
	recheckCount uint64
	// writer is the segment's appender, which closes sealedSignal. Both are nil
	// for a recovered segment.
	writer       *appender
	sealedSignal chan struct{}
}

func (s *storedSegment) markSealed(index *segment.Index) {
	s.sealed, s.batches, s.sessions, s.endTime = true, index.CollectBatches(), index.FindSessionRange(), index.EndTime
	s.damaged = index.Damaged
}

func (s *storedSegment) isSealedLocally() bool {
	return s.sealed && s.archiveDirectory == "" && (!s.batches.IsEmpty() || !s.damaged.IsEmpty())
}

// Status holds a store's counters.
type Status struct {
	BatchCount uint64
	// CorruptCount is the number of batches found damaged since Open.
	CorruptCount                       uint64
	StoredBytes, FreeBytes, TotalBytes int64
	Retiring                           bool
	// RetentionIncreaseCount rises when expired batches stop counting as held.
	RetentionIncreaseCount uint64
}

// Open recovers the store on options.Volume.
func Open(options Options) (*Store, error) {
	s := &Store{options: options, files: segment.NewDirectorySource(options.Volume)}
	s.SetPolicy(Policy{})
	s.SetSlowdownFreeBytes(options.SlowdownFreeBytes)
	expiry, expiryErr := loadExpired(options.Volume)
	s.expired, s.restorable, s.expiryRetention = expiry.Batches.Subtract(expiry.Restorable), expiry.Restorable, expiry.Retention
	if err := errors.Join(removeTemporaryFiles(options.Volume), s.recoverSegments(), expiryErr, s.loadRetirement(), s.measureSpace()); err != nil {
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
	ids, indexOnlyIDs, err := segment.List(s.options.Volume)
	if err != nil {
		return err
	}
	for _, id := range indexOnlyIDs {
		// AdoptArchived replaces an index that is damaged.
		index, err := segment.LoadIndex(s.options.Volume, id)
		if err != nil {
			continue
		}
		stored := &storedSegment{id: id, archiveDirectory: index.ArchiveDirectory, uploaded: index.ArchiveDirectory != ""}
		if !stored.uploaded {
			index = &segment.Index{EndTime: index.EndTime, Damaged: index.Damaged.Union(index.CollectBatches())}
			stored.index = index
		}
		s.addSealedSegment(stored, index)
	}
	for _, id := range ids {
		if err := s.recoverSegment(id); err != nil {
			return fmt.Errorf("recover segment %s: %w", id.FileName(), err)
		}
	}
	return s.options.Volume.Sync(".")
}

func (s *Store) recoverSegment(id segment.ID) error {
	info, err := fs.Stat(s.options.Volume, id.FileName())
	if err != nil {
		return err
	}
	stored := &storedSegment{id: id, size: info.Size()}
	index, err := segment.LoadIndex(s.options.Volume, id)
	// After an interrupted eviction, the index describes the object.
	if err != nil || index.EndTime.IsZero() || index.ArchiveDirectory != "" {
		if index, err = s.buildIndex(id); errors.Is(err, syscall.EIO) {
			slog.Error("segment cannot be read until a scrub succeeds", "segment", id.FileName(), "error", err)
			index = &segment.Index{}
		} else if err != nil {
			return err
		}
		stored.index = index
		s.saveIndex(stored, index)
	}
	s.addSealedSegment(stored, index)
	return nil
}

func (s *Store) addSealedSegment(stored *storedSegment, index *segment.Index) {
	stored.markSealed(index)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = append(s.segments, stored)
	s.addBatchesLocked(stored)
	s.storedBytes += stored.size
	s.nextNumber = max(s.nextNumber, stored.id.Number+1)
}

func (s *Store) addBatchesLocked(stored *storedSegment) {
	s.inventory.AddSet(stored.batches)
	s.added.AddSet(stored.batches)
	if stored.archiveDirectory != "" {
		s.evicted.AddSet(stored.batches)
	}
}

func (s *Store) resizeSegmentLocked(stored *storedSegment, size int64) {
	s.storedBytes += size - stored.size
	stored.size = size
}

func (s *Store) loadIndex(snapshot storedSegment) (*segment.Index, error) {
	if snapshot.index != nil {
		return snapshot.index, nil
	}
	return segment.LoadIndex(s.options.Volume, snapshot.id)
}

// buildIndex syncs first, because a killed process can leave complete frames
// that are only in the page cache.
func (s *Store) buildIndex(id segment.ID) (*segment.Index, error) {
	if err := s.options.Volume.Sync(id.FileName()); err != nil {
		return nil, err
	}
	return segment.BuildIndex(s.files, id, skipThrottle)
}

func skipThrottle(int) error { return nil }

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

// SelectHeld returns the members of batches of which the store needs no copy:
// they are synced here, archived or expired.
func (s *Store) SelectHeld(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Subtract(batches.Subtract(s.inventory).Subtract(s.expired))
}

// SelectServed returns the members of batches that a scan returns, from the disk
// or from the archive.
func (s *Store) SelectServed(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Intersect(s.inventory).Subtract(s.expired)
}

// SelectEvicted returns the members of batches that are in an evicted segment.
func (s *Store) SelectEvicted(batches record.BatchSet) record.BatchSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return batches.Intersect(s.evicted)
}

// CheckArchive returns an error while the policy has no archive, but some batches are only there.
func (s *Store) CheckArchive() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if policy := s.policy.Load(); policy != nil && policy.Archive == nil && !s.evicted.IsEmpty() {
		return fmt.Errorf("%d batches are only in the archive, which storage.archive no longer names", s.evicted.Len())
	}
	return nil
}

// TakeAddedBatches returns the batches recovered, adopted or synced since the last call.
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
		TotalBytes:   s.space.Load().totalBytes,
		Retiring:     s.retiring.Load(),

		RetentionIncreaseCount: s.retentionIncreaseCount,
	}
}
