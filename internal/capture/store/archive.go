package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

const (
	adoptionConcurrency = 16
	archiveReadSize     = 8 << 20
)

// Archive is durable object storage with one directory for each node. An object
// appears whole or not at all. A missing one yields fs.ErrNotExist.
type Archive interface {
	WriteObject(ctx context.Context, name string, data []byte) error
	GetSize(ctx context.Context, name string) (int64, error)
	ReadRange(ctx context.Context, name string, buffer []byte, offset int64) error
	ListDirectory(ctx context.Context, directory string) ([]string, error)
}

// ErrNotRestored reports an object whose storage class cannot be read without a restore.
var ErrNotRestored = errors.New("the object's storage class needs a restore")

var errArchiveRead = errors.New("an archived segment cannot be read")

type readAtFunc func(buffer []byte, offset int64) (int, error)

func (f readAtFunc) ReadAt(buffer []byte, offset int64) (int, error) { return f(buffer, offset) }

func newArchiveSource(ctx context.Context, archive Archive, directory string) segment.Source {
	return func(id segment.ID, read func(*io.SectionReader) error) error {
		name := path.Join(directory, id.FileName())
		if archive == nil {
			return fmt.Errorf("%w: %s needs storage.archive", errArchiveRead, name)
		}
		size, err := archive.GetSize(ctx, name)
		if err != nil {
			return fmt.Errorf("%w: %w", errArchiveRead, err)
		}
		return read(io.NewSectionReader(readAtFunc(func(buffer []byte, offset int64) (int, error) {
			if err := archive.ReadRange(ctx, name, buffer, offset); err != nil {
				return 0, fmt.Errorf("%w: %w", errArchiveRead, err)
			}
			return len(buffer), nil
		}), 0, size))
	}
}

// isObjectDamaged distinguishes a missing or corrupt object from a failed request.
func isObjectDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrMalformed)
}

// ReadObject returns the content of the named object.
func ReadObject(ctx context.Context, archive Archive, name string) ([]byte, error) {
	size, err := archive.GetSize(ctx, name)
	if err != nil {
		return nil, err
	}
	content := make([]byte, min(max(size, 0), 2*maxSegmentSize))
	for offset := 0; offset < len(content) && err == nil; offset += archiveReadSize {
		err = archive.ReadRange(ctx, name, content[offset:min(offset+archiveReadSize, len(content))], int64(offset))
	}
	return content, err
}

func readArchivedIndex(ctx context.Context, archive Archive, location segment.Location) (*segment.Index, error) {
	encoded, err := ReadObject(ctx, archive, path.Join(location.Directory, location.ID.IndexFileName()))
	if err != nil {
		return nil, err
	}
	index, err := segment.DecodeIndex(location.ID, encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: archive directory %s: %w", record.ErrMalformed, location.Directory, err)
	}
	return index, nil
}

// downloadSegment returns an archived segment and the index of its intact batches. Both
// are empty if the object is missing.
func downloadSegment(ctx context.Context, archive Archive, location segment.Location) ([]byte, *segment.Index, error) {
	content, err := ReadObject(ctx, archive, path.Join(location.Directory, location.ID.FileName()))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	index, err := segment.BuildIndex(segment.NewMemorySource(content), location.ID, skipThrottle)
	return content, index, err
}

// AdoptArchived adds the archived segments that the store does not know, from the
// directories that isAssigned selects. That recovers the share of a lost disk or
// a removed node by reading indexes alone.
func (s *Store) AdoptArchived(ctx context.Context, policy Policy, isAssigned func(directory string) (bool, error)) error {
	s.adoptionMutex.Lock()
	defer s.adoptionMutex.Unlock()
	directories, err := policy.Archive.ListDirectory(ctx, "")
	for _, directory := range directories {
		if isOwn, assignmentErr := isAssigned(directory); !isOwn {
			err = errors.Join(err, assignmentErr)
			continue
		}
		names, listErr := policy.Archive.ListDirectory(ctx, directory)
		var locations []segment.Location
		for _, name := range names {
			if id := segment.ParseID(name); id.IndexFileName() == name || id.FileName() == name {
				locations = append(locations, segment.Location{Directory: directory, ID: id})
			}
		}
		err = errors.Join(err, listErr, s.adoptUnknown(ctx, policy, locations))
	}
	return err
}

// LocateEvicted returns at most limit evicted segments that hold members of
// batches, and those members.
func (s *Store) LocateEvicted(batches record.BatchSet, limit int) (locations []segment.Location, located record.BatchSet) {
	for _, snapshot := range s.snapshotSegments() {
		if held := snapshot.batches.Intersect(batches); snapshot.archiveDirectory != "" && !held.IsEmpty() {
			locations = append(locations, segment.Location{Directory: snapshot.archiveDirectory, ID: snapshot.id})
			located.AddSet(held)
		}
		if len(locations) == limit {
			break
		}
	}
	return locations, located
}

// AdoptSegments makes the store serve segments that another node has evicted.
func (s *Store) AdoptSegments(ctx context.Context, locations []segment.Location) error {
	policy := s.policy.Load()
	if policy.Archive == nil {
		return errors.New("adopting segments needs storage.archive")
	}
	if err := s.CheckWritable(record.Bulk); err != nil {
		return err
	}
	if !s.adoptionMutex.TryLock() {
		return errors.New("another adoption is in progress")
	}
	defer s.adoptionMutex.Unlock()
	return s.adoptUnknown(ctx, *policy, locations)
}

func (s *Store) adoptUnknown(ctx context.Context, policy Policy, locations []segment.Location) error {
	known, visited := make(map[segment.ID]*storedSegment), make(map[segment.ID]bool)
	for stored := range s.snapshotSegments() {
		known[stored.id] = stored
	}
	var adoptions errgroup.Group
	adoptions.SetLimit(adoptionConcurrency)
	for _, location := range locations {
		switch stored := known[location.ID]; {
		case visited[location.ID]:
		case stored == nil:
			adoptions.Go(func() error { return s.adoptSegment(ctx, policy, location.Directory, location.ID) })
		case location.Directory == s.options.Node && !s.snapshotSegment(stored).uploaded:
			adoptions.Go(func() error {
				if err := s.adoptLongerVersion(ctx, policy.Archive, stored, location); !errors.Is(err, ErrNotRestored) {
					return err
				}
				return nil // Maintain reports the object.
			})
		}
		visited[location.ID] = true
	}
	return adoptions.Wait()
}

// adoptLongerVersion replaces a local segment whose object has more batches, as after the
// restoration of a backup in which the segment was open.
func (s *Store) adoptLongerVersion(ctx context.Context, archive Archive, stored *storedSegment, location segment.Location) error {
	index, err := readArchivedIndex(ctx, archive, location)
	if !isObjectDamaged(err) && (err != nil || s.snapshotSegment(stored).batches.ContainsAll(index.CollectBatches())) {
		return err
	}
	s.uploadMutex.Lock()
	defer s.uploadMutex.Unlock()
	return s.archiveSegment(ctx, archive, stored, false, skipThrottle)
}

func (s *Store) adoptSegment(ctx context.Context, policy Policy, directory string, id segment.ID) error {
	location := segment.Location{Directory: directory, ID: id}
	index, err := readArchivedIndex(ctx, policy.Archive, location)
	if isObjectDamaged(err) {
		// One at a time, because the whole segment is in memory.
		s.rebuildMutex.Lock()
		_, index, err = downloadSegment(ctx, policy.Archive, location)
		s.rebuildMutex.Unlock()
	}
	if err == nil && len(index.Extents) == 0 || errors.Is(err, ErrNotRestored) {
		// Repair restores the other copies of its batches, and the audit reports those that have none.
		slog.Error("an archived segment and its index are unreadable", "directory", directory, "segment", id.FileName(), "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	now, err := s.readRetentionClock(policy)
	if err != nil {
		return err
	}
	if policy.hasExpired(index.EndTime, now) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.expired.AddSet(index.CollectBatches())
		s.lowerExpiryRetentionLocked(policy.Retention)
		return nil
	}
	// The index needs no sync: if it is lost, the next start adopts the segment again.
	index.ArchiveDirectory = directory
	if err := writeFile(s.options.Volume, id.IndexFileName(), index.Encode()); err != nil {
		return err
	}
	s.mutex.Lock()
	if batches := index.CollectBatches(); !batches.Intersect(s.expired).IsEmpty() { // The retention has grown.
		s.expired = s.expired.Subtract(batches)
	}
	s.mutex.Unlock()
	s.addSealedSegment(&storedSegment{id: id, archiveDirectory: directory, uploaded: true}, index)
	return nil
}
