package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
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

// Scan runs query on all batches that were synced before the call. Damage that it
// meets is handled as in Scrub. If it omits a batch that remains in the inventory, as
// after a failure of the archive, it returns an error after the scan.
func (s *Store) Scan(ctx context.Context, query segment.Query, visitor segment.Visitor) error {
	var omission error
	isArchiveDown := false
	for stored, snapshot := range s.snapshotSegments() {
		if isArchiveDown && snapshot.archiveDirectory != "" {
			continue
		}
		intact, err := s.scanSegment(ctx, snapshot, query, visitor)
		if err == nil && !intact {
			// The second scan delivers what a transient error or an eviction has hidden.
			if err = s.scrubSegment(ctx, stored, snapshot.revision, func(int) error { return ctx.Err() }); err == nil {
				intact, err = s.scanSegment(ctx, s.snapshotSegment(stored), query, visitor)
			}
		}
		switch {
		case errors.Is(err, errArchiveRead):
			omission, isArchiveDown = err, !errors.Is(err, ErrNotRestored)
		case err != nil:
			return err
		case !intact:
			omission = fmt.Errorf("reads of segment %s fail intermittently", stored.id.FileName())
		}
	}
	return omission
}

func (s *Store) scanSegment(ctx context.Context, snapshot storedSegment, query segment.Query, visitor segment.Visitor) (intact bool, err error) {
	lacksSessions := snapshot.sealed && len(query.Sessions) > 0 && !slices.ContainsFunc(query.Sessions, snapshot.sessions.Contains)
	if lacksSessions || !query.SelectsAny(snapshot.batches) {
		return true, nil
	}
	if snapshot.sealed && !snapshot.sessions.OverlapsScope(query.Scope) {
		return true, visitor.ReportProgress(snapshot.batches)
	}
	index := snapshot.index
	if index == nil {
		index, _ = segment.LoadPartialIndex(s.options.Volume, snapshot.id, query.Filter)
	}
	if index == nil {
		return false, nil
	}
	source := s.files
	if snapshot.archiveDirectory != "" {
		source = newArchiveSource(ctx, s.policy.Load().Archive, snapshot.archiveDirectory)
	}
	var visitorErr error
	intact, err = segment.Scan(ctx, source, snapshot.id, index, query, segment.Visitor{
		VisitEntry:    func(entry segment.Entry) error { visitorErr = visitor.VisitEntry(entry); return visitorErr },
		VisitProgress: func(covered record.BatchSet) error { visitorErr = visitor.ReportProgress(covered); return visitorErr },
	})
	if visitorErr == nil && isUnreadable(err) {
		return false, nil
	}
	return intact, err
}
