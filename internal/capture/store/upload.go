package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// archiveSegment returns nil only after archive has confirmed that it holds all batches of
// stored. It never removes a batch from the object. It evicts the local file if isEvictable
// is true, or if the object has batches that the file lacks.
func (s *Store) archiveSegment(ctx context.Context, archive Archive, stored *storedSegment, isEvictable bool, throttle func(int) error) error {
	snapshot, location := s.snapshotSegment(stored), segment.Location{Directory: s.options.Node, ID: stored.id}
	if !snapshot.isSealedLocally() {
		return nil
	}
	if local, err := fs.Stat(s.options.Volume, stored.id.FileName()); err == nil && !isEvictable {
		if err := confirmUpload(ctx, archive, location, local.Size(), snapshot.batches); !isObjectDamaged(err) {
			s.setUploaded(stored, snapshot.revision, err == nil)
			return err
		}
	}
	index, isVerified, err := s.updateObjects(ctx, archive, stored, snapshot, throttle)
	if err != nil {
		return err
	}
	archived := index.CollectBatches()
	if !isEvictable && snapshot.batches.ContainsAll(archived) {
		s.setUploaded(stored, snapshot.revision, true)
		return nil
	}
	if !isVerified {
		if _, index, err = downloadSegment(ctx, archive, location); err != nil {
			return err
		}
	}
	return s.evictSegment(stored, index)
}

func (s *Store) setUploaded(stored *storedSegment, revision uint64, isUploaded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.uploaded = isUploaded && stored.revision == revision
}

// updateObjects uploads the segment and its index where the archive's are missing, incomplete
// or damaged. It returns the object's index. isVerified is true if that results from a download.
func (s *Store) updateObjects(ctx context.Context, archive Archive, stored *storedSegment, snapshot storedSegment, throttle func(int) error) (index *segment.Index, isVerified bool, err error) {
	location := segment.Location{Directory: s.options.Node, ID: stored.id}
	content, index, err := downloadSegment(ctx, archive, location)
	if err != nil || len(index.Extents) == 0 && snapshot.batches.IsEmpty() {
		return index, true, err
	}
	archived := index.CollectBatches()
	isVerified = archived.ContainsAll(snapshot.batches) && (snapshot.batches.IsEmpty() || !stored.id.HasDamagedTable(content))
	if !isVerified {
		if content, index, err = s.buildObject(ctx, stored, snapshot, content, archived, throttle); err != nil {
			return nil, false, err
		}
		if err := archive.WriteObject(ctx, path.Join(location.Directory, stored.id.FileName()), content); err != nil {
			return nil, false, err
		}
	} else if err := confirmUpload(ctx, archive, location, int64(len(content)), archived); !isObjectDamaged(err) {
		return index, true, err
	}
	if err := archive.WriteObject(ctx, path.Join(location.Directory, stored.id.IndexFileName()), index.Encode()); err != nil {
		return nil, false, err
	}
	return index, isVerified, confirmUpload(ctx, archive, location, int64(len(content)), index.CollectBatches())
}

// buildObject returns a file with the batches of snapshot and with archived, which are
// those of object.
func (s *Store) buildObject(ctx context.Context, stored *storedSegment, snapshot storedSegment, object []byte, archived record.BatchSet, throttle func(int) error) ([]byte, *segment.Index, error) {
	content, err := s.readSegment(stored.id, throttle)
	if err != nil {
		return nil, nil, err
	}
	index, err := s.verifyContent(ctx, stored, snapshot, content, throttle)
	if err != nil || index.CollectBatches().ContainsAll(archived) {
		return content, index, err
	}
	added := index.CollectBatches().Subtract(archived)
	if content, err = stored.id.MergeBatches(object, content, added); err != nil {
		return nil, nil, err
	}
	snapshot.batches = archived.Union(added)
	index, err = s.verifyContent(ctx, stored, snapshot, content, throttle)
	return content, index, err
}

// confirmUpload checks that the archived segment has expectedSize, and that its index lists
// exactly batches. A mismatch satisfies isObjectDamaged.
func confirmUpload(ctx context.Context, archive Archive, location segment.Location, expectedSize int64, batches record.BatchSet) error {
	size, err := archive.GetSize(ctx, path.Join(location.Directory, location.ID.FileName()))
	if err != nil {
		return err
	}
	index, err := readArchivedIndex(ctx, archive, location)
	if err != nil {
		return err
	}
	if listed := index.CollectBatches(); size != expectedSize || !listed.ContainsAll(batches) || !batches.ContainsAll(listed) {
		return fmt.Errorf("%w: the archive holds %d bytes and %d batches, expected %d and %d", record.ErrMalformed, size, listed.Len(), expectedSize, batches.Len())
	}
	return nil
}

func (s *Store) isReplaced(damaged record.BatchSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.replaced.ContainsAll(damaged)
}

// evictSegment replaces the file of stored by the object that index describes.
func (s *Store) evictSegment(stored *storedSegment, index *segment.Index) error {
	s.indexMutex.Lock()
	defer s.indexMutex.Unlock()
	current, archived := s.snapshotSegment(stored), index.CollectBatches()
	if current.deleted {
		return nil
	}
	if !archived.ContainsAll(current.batches) || !s.isReplaced(current.damaged.Subtract(archived)) {
		return fmt.Errorf("the archived object lacks %d batches of the local file", current.batches.Union(current.damaged).Subtract(archived).Len())
	}
	s.replaceIndex(stored, index, s.options.Node)
	volume := s.options.Volume
	saveErr := replaceFile(volume, stored.id.IndexFileName(), index.Encode())
	// On a full disk, the removal frees the space for the index. After a crash in between,
	// the next start adopts the object.
	if err := volume.Remove(stored.id.FileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(saveErr, err)
	}
	if saveErr != nil {
		if err := errors.Join(volume.Sync("."), replaceFile(volume, stored.id.IndexFileName(), index.Encode())); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.index = nil
	return nil
}
