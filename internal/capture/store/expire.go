package store

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"time"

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
	// Restorable is the subset that expired before the retention was raised, and that repair may restore.
	Restorable record.BatchSet `json:"restorable,omitzero"`
	// Retention is the shortest under which the other batches expired, or 0 if that is unknown.
	Retention time.Duration `json:"retention,omitempty"`
}

func loadExpired(directory fs.FS) (expiryFile, error) {
	encoded, err := fs.ReadFile(directory, expiryFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return expiryFile{}, nil
	}
	var file expiryFile
	if segment.DecodeChecksummed(encoded, &file) != nil || file.Version != expiryFileVersion {
		slog.Warn("ignoring an invalid expiry file: repair may restore expired batches", "file", expiryFileName)
		return expiryFile{}, err
	}
	if file.Retention == 0 { // It may have been shorter than any later one.
		file.Restorable = file.Batches
	}
	return file, err
}

func (s *Store) encodeExpiryLocked(added record.BatchSet) []byte {
	return segment.EncodeChecksummed(expiryFile{
		Version: expiryFileVersion, Batches: s.expired.Union(s.restorable).Union(added),
		Restorable: s.restorable.Subtract(s.expired).Subtract(added), Retention: s.expiryRetention,
	})
}

func (s *Store) lowerExpiryRetentionLocked(retention time.Duration) {
	s.expiryRetention = min(cmp.Or(s.expiryRetention, retention), cmp.Or(retention, s.expiryRetention))
}

// allowRestoration stops counting the expired batches as held if policy keeps segments
// for longer than they were kept. A peer's copy then stays in the log, and needs a second one.
func (s *Store) allowRestoration(policy Policy) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	s.mutex.Lock()
	var encoded []byte
	if !s.expired.IsEmpty() && (policy.Retention == 0 || policy.Retention > s.expiryRetention) {
		s.restorable, s.expired, s.expiryRetention = s.restorable.Union(s.expired), record.BatchSet{}, 0
		s.retentionIncreaseCount++
		encoded = s.encodeExpiryLocked(record.BatchSet{})
	}
	s.mutex.Unlock()
	if encoded == nil {
		return nil
	}
	return replaceFile(s.options.Volume, expiryFileName, encoded)
}

// expireSegments deletes the segments that are older than policy.Retention. With
// an archive it deletes only evicted ones, whose copy the archive has confirmed.
func (s *Store) expireSegments(policy Policy) error {
	now, clockErr := s.readRetentionClock(policy)
	return errors.Join(clockErr, s.allowRestoration(policy), s.deleteExpired(policy, func(snapshot storedSegment) bool {
		return snapshot.sealed && policy.hasExpired(snapshot.endTime, now) &&
			(policy.Archive == nil || snapshot.archiveDirectory != "" || snapshot.batches.IsEmpty() && s.isReplaced(snapshot.damaged))
	}))
}

func (s *Store) deleteExpired(policy Policy, isExpired func(storedSegment) bool) error {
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
	s.lowerExpiryRetentionLocked(policy.Retention)
	encoded := s.encodeExpiryLocked(batches)
	s.mutex.Unlock()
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
	slog.Info("deleted expired segments", "segment_count", len(deleted), "retention", policy.Retention)
	return errors.Join(failures...)
}
