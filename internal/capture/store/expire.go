package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// The expiry file lists the batches that retention has deleted. The node still
// reports them as held, so that a peer whose copy expires later does not restore
// them.
const (
	expiryFileName    = "expired"
	expiryFileVersion = 1
)

type expiryFile struct {
	Version int             `json:"version"`
	Batches record.BatchSet `json:"batches"`
}

func loadExpired(directory fs.FS) (record.BatchSet, error) {
	encoded, err := fs.ReadFile(directory, expiryFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return record.BatchSet{}, nil
	}
	var file expiryFile
	if segment.DecodeChecksummed(encoded, &file) != nil || file.Version != expiryFileVersion {
		slog.Warn("ignoring an invalid expiry file: repair may restore expired batches", "file", expiryFileName)
		return record.BatchSet{}, err
	}
	return file.Batches, err
}

// expireSegments deletes the segments that are older than policy.Retention. With
// an archive it deletes only evicted ones, whose copy the archive has confirmed.
func (s *Store) expireSegments(policy Policy) error {
	now, clockErr := s.readRetentionClock(policy)
	return errors.Join(clockErr, s.deleteExpired(func(snapshot storedSegment) bool {
		return snapshot.sealed && policy.hasExpired(snapshot.endTime, now) &&
			(policy.Archive == nil || snapshot.archiveDirectory != "" || snapshot.batches.IsEmpty() && s.isReplaced(snapshot.damaged))
	}))
}

func (s *Store) deleteExpired(isExpired func(storedSegment) bool) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	deleted := make(map[*storedSegment]bool)
	var batches record.BatchSet
	for stored, snapshot := range s.snapshotSegments() {
		if isExpired(snapshot) {
			deleted[stored] = true
			batches.AddSet(snapshot.batches.Union(snapshot.damaged))
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	s.mutex.Lock()
	batches.AddSet(s.expired)
	s.mutex.Unlock()
	encoded := segment.EncodeChecksummed(expiryFile{Version: expiryFileVersion, Batches: batches})
	err := replaceFile(s.options.Volume, expiryFileName, encoded)
	if isOutOfSpace(err) {
		// After a crash, the indexes make the segments expire again.
		for stored := range deleted {
			_ = s.options.Volume.Remove(stored.id.FileName()) // The second removal reports a failure.
		}
		err = errors.Join(s.options.Volume.Sync("."), replaceFile(s.options.Volume, expiryFileName, encoded))
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.expired.AddSet(batches)
	s.inventory, s.evicted = s.inventory.Subtract(batches), s.evicted.Subtract(batches)
	s.segments = slices.DeleteFunc(slices.Clone(s.segments), func(stored *storedSegment) bool { return deleted[stored] })
	for stored := range deleted {
		stored.batches, stored.damaged, stored.deleted = record.BatchSet{}, record.BatchSet{}, true
		s.resizeSegmentLocked(stored, 0)
	}
	s.mutex.Unlock()
	var failures []error
	for stored := range deleted {
		for _, name := range []string{stored.id.IndexFileName(), stored.id.FileName()} {
			if err := s.options.Volume.Remove(name); !errors.Is(err, fs.ErrNotExist) {
				failures = append(failures, err)
			}
		}
	}
	slog.Info("deleted expired segments", "segment_count", len(deleted), "retention", s.policy.Load().Retention)
	return errors.Join(failures...)
}
