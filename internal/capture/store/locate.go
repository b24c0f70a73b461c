package store

import "decoysplice/internal/capture/record"

// LocateSessions returns a superset of the batches on the disk that have records of scope.
// It reads only indexes.
func (s *Store) LocateSessions(scope record.Scope) (batches record.BatchSet) {
	for _, snapshot := range s.snapshotSegments() {
		if snapshot.archiveDirectory != "" || snapshot.sealed && !snapshot.sessions.OverlapsScope(scope) {
			continue
		}
		index, err := s.loadIndex(snapshot)
		if err != nil {
			batches.AddSet(snapshot.batches)
			continue
		}
		for _, extent := range index.Extents {
			for session := range extent.Sessions {
				if scope.Contains(session) {
					batches.AddSet(extent.Batches)
					break
				}
			}
		}
	}
	return s.SelectServed(batches)
}
