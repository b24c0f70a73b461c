package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const (
	// maintenanceConcurrency is the number of segments that are in memory at once.
	maintenanceConcurrency = 3
	maintenanceReadSize    = 256 << 10
	// consecutiveFailureLimit ends a pass, so that an archive that refuses uploads
	// does not cause the whole backlog to be read again and again.
	consecutiveFailureLimit = 6
)

// Policy says what becomes of sealed segments. Its zero value only compresses.
// The fields are as in config.Storage.
type Policy struct {
	Retention, LocalRetention time.Duration
	WarningFreePercent        int
	Archive                   Archive
	// IsRetentionUnknown is true if Retention is zero only because its value is not known yet.
	IsRetentionUnknown bool
}

func (p Policy) hasExpired(endTime, now time.Time) bool {
	return p.Retention > 0 && !endTime.IsZero() && now.Sub(endTime) > p.Retention+min(p.Retention, record.MaxReferenceAge)
}

// SetPolicy replaces the policy.
func (s *Store) SetPolicy(policy Policy) {
	s.policy.Store(&policy)
	// The new archive may have the objects that the previous one lacked.
	s.selectSegments(func(stored *storedSegment) bool { stored.recheckCount = 0; return false })
}

// IsSpaceLow reports whether free space is below Policy.WarningFreePercent.
func (s *Store) IsSpaceLow() bool {
	current := s.space.Load()
	return current.freeBytes < current.totalBytes/100*int64(s.policy.Load().WarningFreePercent)
}

// Maintain makes one pass that expires, compresses, uploads and evicts sealed
// segments, oldest first. It calls throttle with the length of each read. Calls
// must not overlap.
func (s *Store) Maintain(ctx context.Context, throttle func(byteCount int) error) error {
	policy := s.policy.Load()
	expiryErr := s.expireSegments(*policy)
	var failureCount atomic.Int32
	var workers errgroup.Group
	workers.SetLimit(maintenanceConcurrency)
	for stored, snapshot := range s.snapshotSegments() {
		if ctx.Err() != nil || s.policy.Load() != policy || failureCount.Load() >= consecutiveFailureLimit {
			break
		}
		if !snapshot.isSealedLocally() {
			continue
		}
		workers.Go(func() error {
			if err := s.maintainSegment(ctx, *policy, stored, throttle); err != nil {
				failureCount.Add(1)
				return fmt.Errorf("segment %s: %w", stored.id.FileName(), err)
			}
			failureCount.Store(0)
			return nil
		})
	}
	return errors.Join(expiryErr, workers.Wait())
}

func (s *Store) maintainSegment(ctx context.Context, policy Policy, stored *storedSegment, throttle func(int) error) error {
	s.uploadMutex.RLock()
	defer s.uploadMutex.RUnlock()
	snapshot := s.snapshotSegment(stored)
	// A failed compression, as on a full disk, must not prevent the eviction.
	var err error
	// Compression would make transient damage permanent.
	if !snapshot.compacted && snapshot.isSealedLocally() && snapshot.damaged.IsEmpty() {
		err = s.compressSegment(ctx, stored, snapshot, throttle)
		s.mutex.Lock()
		stored.compacted = err == nil
		s.mutex.Unlock()
	}
	isEvictable := time.Since(snapshot.endTime) > policy.LocalRetention || policy.hasExpired(snapshot.endTime, time.Now()) || s.IsSpaceLow()
	isEvictable = isEvictable && s.isReplaced(snapshot.damaged) && !snapshot.batches.IsEmpty()
	if policy.Archive != nil && (!snapshot.uploaded || isEvictable) {
		err = errors.Join(err, s.archiveSegment(ctx, policy.Archive, stored, isEvictable, throttle))
	}
	return err
}

func (s *Store) compressSegment(ctx context.Context, stored *storedSegment, snapshot storedSegment, throttle func(int) error) error {
	var isCompressible bool
	err := s.files(stored.id, func(file *io.SectionReader) (err error) {
		isCompressible, err = segment.IsCompressible(file)
		return errors.Join(err, throttle(int(min(file.Size(), segment.SampledSize))))
	})
	if err != nil || !isCompressible {
		return err
	}
	content, err := s.readSegment(stored.id, throttle)
	if err != nil {
		return err
	}
	content = segment.Compress(content)
	if _, err := s.verifyContent(ctx, stored, snapshot, content, throttle); err != nil {
		return err
	}
	if current := s.space.Load(); current.freeBytes-maintenanceConcurrency*int64(len(content)) < current.reserveBytes {
		return fmt.Errorf("%w: no space for %d compressed bytes", ErrFull, len(content))
	}
	if err := replaceFile(s.options.Volume, stored.id.FileName(), content); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resizeSegmentLocked(stored, int64(len(content)))
	return nil
}

func (s *Store) readSegment(id segment.ID, throttle func(int) error) (content []byte, err error) {
	err = s.files(id, func(file *io.SectionReader) error {
		content = make([]byte, file.Size())
		for offset := 0; offset < len(content); offset += maintenanceReadSize {
			chunk := content[offset:min(offset+maintenanceReadSize, len(content))]
			if err := errors.Join(segment.ReadBlocks(file, chunk, int64(offset)), throttle(len(chunk))); err != nil {
				return err
			}
		}
		return nil
	})
	return content, err
}

// verifyContent checks that content, which is about to replace the file of stored,
// yields all batches of snapshot. Damage is handled as in Scrub.
func (s *Store) verifyContent(ctx context.Context, stored *storedSegment, snapshot storedSegment, content []byte, throttle func(int) error) (*segment.Index, error) {
	index, err := segment.BuildIndex(segment.NewMemorySource(content), stored.id, skipThrottle)
	if err != nil {
		return nil, err
	}
	if lost := snapshot.batches.Subtract(index.CollectBatches()); !lost.IsEmpty() {
		return nil, errors.Join(fmt.Errorf("%d batches are damaged", lost.Len()), s.scrubSegment(ctx, stored, snapshot.revision, throttle))
	}
	return index, nil
}

// GetUnarchivedBytes returns the size of the sealed segments that await upload.
func (s *Store) GetUnarchivedBytes() (size int64) {
	if s.policy.Load().Archive == nil {
		return 0
	}
	for _, snapshot := range s.snapshotSegments() {
		if snapshot.sealed && !snapshot.uploaded && !snapshot.batches.IsEmpty() {
			size += snapshot.size
		}
	}
	return size
}
