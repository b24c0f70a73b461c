package reader

import (
	"context"
	"errors"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
)

// Entry is a record with all of its copies.
type Entry struct {
	record.Record
	// Copies holds the earliest copy on each node that has the record.
	Copies []Copy
	// MissingCount is the number of the session's records that are missing
	// directly before this one. It is 0 unless the filter selects whole sessions.
	MissingCount uint64
	// IsEndUnknown marks an entry without a record, after which any number may be missing.
	IsEndUnknown bool
}

// Read calls visit once for each selected record, ordered by session and then
// by sequence. visit may keep the entry. A large result is sorted in a
// temporary file, so memory is bounded.
//
// An InputReference record is returned as the Input that it replaces. If its wire
// records are missing, so that it was never durable, it counts as missing too.
func (r *Reader) Read(ctx context.Context, filter record.Filter, visit func(Entry) error) error {
	if len(filter.Types) > 0 && !slices.Contains(filter.Types, record.Input) {
		return r.readSorted(ctx, filter, visit)
	}
	references := &resolver{types: filter.Types, visit: visit}
	filter.Types = nil
	if err := r.readSorted(ctx, filter, references.visitEntry); err != nil {
		return err
	}
	return references.err
}

func (r *Reader) readSorted(ctx context.Context, filter record.Filter, visit func(Entry) error) error {
	var nodes []config.Capture
	var sorted sorter
	defer sorted.close()
	scanErr := r.readCurrentNodes(func(current []config.Capture) error {
		sorted.close()
		nodes, sorted = current, sorter{bufferSize: r.sortBufferSize}
		// Entry.Copies needs the answer of every node.
		return r.scanAllNodes(ctx, nodes, segment.Query{Filter: filter}, 0, sorted.addEntry, nil)
	})
	if scanErr != nil && !errors.Is(scanErr, ErrIncomplete) {
		return scanErr
	}
	var current Entry
	for next, err := range sorted.mergeRuns() {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		// A successor repeats the records that may not be durable, and their originals count as copies.
		if next.Session == current.Session && next.Epoch < current.Epoch && (next.Sequence != current.Sequence || !next.Time.Equal(current.Time) || next.Type != current.Type) {
			continue
		}
		if current.Copies == nil || next.Session != current.Session || next.Sequence != current.Sequence {
			if current.Copies != nil {
				if err := visit(current); err != nil {
					return err
				}
			}
			previous := current.Record
			current = Entry{Record: next.Record}
			if len(filter.Types) == 0 && !filter.BySubject {
				current.MissingCount = countMissing(previous, next.Record)
			}
		}
		node := nodes[next.nodeIndex]
		added := Copy{Node: node.Name, Machine: node.Machine, SyncTime: next.syncTime, Estimated: next.estimated}
		if index := slices.IndexFunc(current.Copies, func(known Copy) bool { return known.Node == node.Name }); index < 0 {
			current.Copies = append(current.Copies, added)
		} else if added.SyncTime.Before(current.Copies[index].SyncTime) {
			current.Copies[index] = added
		}
		if next.Epoch < current.Epoch {
			slices.SortStableFunc(current.Copies, func(a, b Copy) int { return a.SyncTime.Compare(b.SyncTime) })
		}
	}
	if current.Copies != nil {
		if err := visit(current); err != nil {
			return err
		}
	}
	return scanErr
}

func countMissing(previous, next record.Record) uint64 {
	if previous.Session != next.Session {
		previous.Sequence = 0
	}
	return next.Sequence - min(previous.Sequence+1, next.Sequence)
}
