package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/segment"
)

const adoptionConcurrency = 16

// Archive is durable object storage with one directory for each node. An object
// appears whole or not at all. A missing one yields fs.ErrNotExist.
type Archive interface {
	WriteObject(ctx context.Context, name string, data []byte) error
	GetSize(ctx context.Context, name string) (int64, error)
	ReadRange(ctx context.Context, name string, buffer []byte, offset int64) error
	ListDirectory(ctx context.Context, directory string) ([]string, error)
}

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

// uploadSegment writes the index last, so an index implies its segment.
func (s *Store) uploadSegment(ctx context.Context, archive Archive, id segment.ID, content []byte, index *segment.Index) error {
	if err := archive.WriteObject(ctx, path.Join(s.options.Node, id.FileName()), content); err != nil {
		return err
	}
	return archive.WriteObject(ctx, path.Join(s.options.Node, id.IndexFileName()), index.Encode())
}

// confirmUpload asks archive whether it holds the local file of id and its index.
func (s *Store) confirmUpload(ctx context.Context, archive Archive, id segment.ID) (bool, error) {
	local, err := fs.Stat(s.options.Volume, id.FileName())
	if err != nil {
		return false, err
	}
	size, err := archive.GetSize(ctx, path.Join(s.options.Node, id.FileName()))
	if err == nil {
		_, err = archive.GetSize(ctx, path.Join(s.options.Node, id.IndexFileName()))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && size == local.Size(), err
}

// evictSegment removes the file of an archived segment. Its index stays, and so do
// its batches in the inventory.
func (s *Store) evictSegment(stored *storedSegment) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	index, err := s.loadIndex(s.snapshotSegment(stored))
	if err != nil {
		return err
	}
	index = index.Clone()
	index.ArchiveDirectory = s.options.Node
	if err := replaceFile(s.options.Volume, stored.id.IndexFileName(), index.Encode()); err != nil {
		return err
	}
	s.mutex.Lock()
	stored.archiveDirectory, stored.index = index.ArchiveDirectory, nil
	s.resizeSegmentLocked(stored, 0)
	s.evicted.AddSet(stored.batches)
	s.mutex.Unlock()
	return s.options.Volume.Remove(stored.id.FileName())
}

// AdoptArchived adds the archived segments that the store does not know, from the
// directories that isAssigned selects. That recovers the share of a lost disk or
// a removed node by reading indexes alone.
func (s *Store) AdoptArchived(ctx context.Context, policy Policy, isAssigned func(directory string) bool) error {
	directories, err := policy.Archive.ListDirectory(ctx, "")
	known := make(map[segment.ID]bool)
	var adoptions errgroup.Group
	adoptions.SetLimit(adoptionConcurrency)
	for _, directory := range directories {
		if !isAssigned(directory) {
			continue
		}
		names, listErr := policy.Archive.ListDirectory(ctx, directory)
		err = errors.Join(err, listErr)
		// This follows the listing, which may include uploads that are newer than the call.
		for _, snapshot := range s.snapshotSegments() {
			known[snapshot.id] = true
		}
		for _, name := range names {
			if id := segment.ParseID(name); id.IndexFileName() == name && !known[id] {
				known[id] = true
				adoptions.Go(func() error { return s.adoptSegment(ctx, policy, directory, id) })
			}
		}
	}
	return errors.Join(err, adoptions.Wait())
}

func (s *Store) adoptSegment(ctx context.Context, policy Policy, directory string, id segment.ID) error {
	name := path.Join(directory, id.IndexFileName())
	size, err := policy.Archive.GetSize(ctx, name)
	if err != nil {
		return err
	}
	encoded := make([]byte, min(max(size, 0), maxSegmentSize))
	if err := policy.Archive.ReadRange(ctx, name, encoded, 0); err != nil {
		return err
	}
	index, err := segment.DecodeIndex(id, encoded)
	if err != nil {
		return fmt.Errorf("archive directory %s: %w", directory, err)
	}
	if policy.hasExpired(index.EndTime, time.Now()) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.expired.AddSet(index.CollectBatches())
		return nil
	}
	// The index needs no sync: if it is lost, the next start adopts the segment again.
	index.ArchiveDirectory = directory
	if err := writeFile(s.options.Volume, id.IndexFileName(), index.Encode()); err != nil {
		return err
	}
	s.addSealedSegment(&storedSegment{id: id, archiveDirectory: directory, uploaded: true}, index)
	return nil
}
