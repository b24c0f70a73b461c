package segment

import (
	"maps"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
)

// extentSize is the granularity at which a query skips data.
const extentSize = 2 << 20

// Index summarizes a segment, so that queries and restarts need not read it.
// It is derived data: a missing or damaged index is rebuilt. Its file is written
// by EncodeChecksummed.
type Index struct {
	Version int      `json:"version"`
	Extents []Extent `json:"extents"`
	// EndTime is the latest sync time of a batch.
	EndTime time.Time `json:"end_time,omitzero"`
	// ArchiveDirectory, unless empty, is where the archive holds the segment.
	ArchiveDirectory string `json:"archive_directory,omitempty"`
	// Damaged holds the batches that the segment once had, and that could not be read.
	Damaged record.BatchSet `json:"damaged,omitzero"`
}

// Extent summarizes the whole group commits between two offsets.
type Extent struct {
	Start   int64           `json:"start"`
	End     int64           `json:"end"`
	Batches record.BatchSet `json:"batches"`
	// Sessions maps each session to a mask with bit t set for each record.Type t.
	Sessions map[record.SessionID]uint32 `json:"sessions"`
}

// Add records a batch whose frame begins at start and whose group commit ends at end.
func (x *Index) Add(batch record.Batch, start, end int64) {
	last := len(x.Extents) - 1
	if last < 0 || (start >= x.Extents[last].End && start-x.Extents[last].Start >= extentSize) {
		x.Extents = append(x.Extents, Extent{Start: start, Sessions: make(map[record.SessionID]uint32)})
		last++
	}
	extent := &x.Extents[last]
	extent.End = end
	extent.Batches.Add(batch.ID())
	for entry := range batch.Records() {
		extent.Sessions[entry.Session] |= 1 << entry.Type
		if subject, ok := entry.FindSubject(); ok {
			extent.Sessions[subject] |= 1 << entry.Type
		}
	}
}

// Clone returns a copy that later calls of Add on x do not affect.
func (x *Index) Clone() *Index {
	extents := slices.Clone(x.Extents)
	if last := len(extents) - 1; last >= 0 {
		extents[last].Batches = extents[last].Batches.Clone()
		extents[last].Sessions = maps.Clone(extents[last].Sessions)
	}
	return &Index{Extents: extents, EndTime: x.EndTime, Damaged: x.Damaged}
}

// CollectBatches returns a new set of the segment's batches.
func (x *Index) CollectBatches() record.BatchSet {
	var batches record.BatchSet
	for _, extent := range x.Extents {
		batches.AddSet(extent.Batches)
	}
	return batches
}

// Locates reports whether x has the batches of each extent of other at the same offsets.
func (x *Index) Locates(other *Index) bool {
	return slices.EqualFunc(x.Extents, other.Extents, func(a, b Extent) bool {
		return a.Start <= b.Start && a.End >= b.End && a.Batches.ContainsAll(b.Batches)
	})
}

// SessionRange bounds the sessions of a segment. Identifiers sort by start time,
// so it rules out most segments without their index.
type SessionRange struct{ first, last record.SessionID }

// Contains reports whether id is within the bounds.
func (r SessionRange) Contains(id record.SessionID) bool {
	return r.first.Compare(id) <= 0 && id.Compare(r.last) <= 0
}

// OverlapsScope is false only if no member of scope is within the bounds.
func (r SessionRange) OverlapsScope(scope record.Scope) bool {
	return scope.OverlapsRange(r.first, r.last)
}

// FindSessionRange returns the bounds of the segment's sessions.
func (x *Index) FindSessionRange() SessionRange {
	var sessions []record.SessionID
	for _, extent := range x.Extents {
		sessions = slices.AppendSeq(sessions, maps.Keys(extent.Sessions))
	}
	if len(sessions) == 0 {
		return SessionRange{}
	}
	return SessionRange{slices.MinFunc(sessions, record.SessionID.Compare), slices.MaxFunc(sessions, record.SessionID.Compare)}
}

// BuildIndex reads segment id and indexes its intact batches. It calls
// throttle with the length of each, and stops at throttle's first error.
func BuildIndex(source Source, id ID, throttle func(byteCount int) error) (*Index, error) {
	index := &Index{}
	return index, source.decodeSegment(id, func(decoder *decoder) error {
		return decoder.readEntries(0, decoder.file.Size(), func(entry Entry, start, end int64) error {
			if index.Add(entry.Batch, start, end); entry.SyncTime.After(index.EndTime) {
				index.EndTime = entry.SyncTime
			}
			return throttle(len(entry.Batch))
		})
	})
}
