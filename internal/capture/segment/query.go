package segment

import (
	"context"
	"math"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
)

// stripeLength is the number of consecutive batches of a series that form a stripe.
const stripeLength = 32

// Query selects stored records. Its zero value selects all of them.
type Query struct {
	record.Filter
	// Include, unless empty, lists the batches to read.
	Include record.BatchSet `json:"include,omitzero"`
	// Exclude lists batches to skip.
	Exclude record.BatchSet `json:"exclude,omitzero"`
	// ExcludeEven and ExcludeOdd list batches to skip if their stripe has that parity.
	ExcludeEven record.BatchSet `json:"exclude_even,omitzero"`
	ExcludeOdd  record.BatchSet `json:"exclude_odd,omitzero"`
	// ListsOnly selects no batch, so that the scan only reports progress.
	ListsOnly bool `json:"lists_only,omitempty"`
}

// Visitor receives the results of a scan. An error ends the scan.
type Visitor struct {
	// VisitEntry receives a batch that holds only selected records, at least
	// one. The batch is valid only during the call.
	VisitEntry func(Entry) error
	// VisitProgress, if not nil, receives the batches of each finished
	// segment, including those that the query did not select.
	VisitProgress func(covered record.BatchSet) error
	// VisitLoss, if not nil, receives the number of batches that have no copy on any node.
	VisitLoss func(lostCount uint64)
	// VisitAcceptance, if not nil, receives the time at which an operator last accepted a loss.
	VisitAcceptance func(time.Time)
	// VisitDamage, if not nil, receives the batches of a segment that is not fully readable.
	// VisitProgress receives those that were read.
	VisitDamage func(batches record.BatchSet)
}

// ReportDamage calls VisitDamage if it is set.
func (v Visitor) ReportDamage(batches record.BatchSet) {
	if v.VisitDamage != nil {
		v.VisitDamage(batches)
	}
}

// ReportProgress calls VisitProgress if it is set.
func (v Visitor) ReportProgress(covered record.BatchSet) error {
	if v.VisitProgress == nil {
		return nil
	}
	return v.VisitProgress(covered)
}

// Scan runs query on segment id. It reads the whole file if index is nil, and
// does not open it if index rules out a match.
// intact is false if a batch that index lists turned out to be damaged.
func Scan(ctx context.Context, source Source, id ID, index *Index, query Query, visitor Visitor) (intact bool, err error) {
	var covered record.BatchSet
	selectRecords := query.NewSelector()
	visit := func(entry Entry, _, _ int64) error {
		covered.Add(entry.Batch.ID())
		if !query.selectsBatch(entry.Batch.ID()) || ctx.Err() != nil {
			return ctx.Err()
		}
		if entry.Batch = selectRecords(entry.Batch); entry.Batch == nil {
			return nil
		}
		return visitor.VisitEntry(entry)
	}
	selected := []Extent{{End: math.MaxInt64}}
	if index != nil {
		selected = nil
		for _, extent := range index.Extents {
			if query.matchesExtent(extent) {
				selected = append(selected, extent)
			} else {
				covered.AddSet(extent.Batches)
			}
		}
	}
	if index != nil && len(query.Sessions)+len(query.Scope.Members) > 0 && len(selected) > 1 {
		if err := scanConcurrently(ctx, source, id, selected, query, visitor, &covered); err != nil {
			return false, err
		}
	} else if len(selected) > 0 {
		err := source.decodeSegment(id, func(decoder *decoder) error {
			// The other holder of a stripe sends it. Small reads would be slow in the archive.
			if isStriped := !query.ExcludeEven.IsEmpty() || !query.ExcludeOdd.IsEmpty(); isStriped && index != nil && index.ArchiveDirectory == "" {
				listed := index.CollectBatches()
				decoder.skipBatch = func(id record.BatchID) bool {
					isSkipped := listed.Contains(id) && !query.selectsBatch(id)
					if isSkipped {
						covered.Add(id)
					}
					return isSkipped
				}
			}
			return decoder.readExtents(selected, visit)
		})
		if err != nil {
			return false, err
		}
	}
	return index == nil || index.CollectBatches().Subtract(covered).IsEmpty(), visitor.ReportProgress(covered)
}

func (d *decoder) readExtents(extents []Extent, visit func(entry Entry, start, end int64) error) error {
	for _, extent := range extents {
		if err := d.readEntries(extent.Start, extent.End, visit); err != nil {
			return err
		}
	}
	return nil
}

func (q Query) selectsBatch(id record.BatchID) bool {
	if isEven := id.Number/stripeLength%2 == 0; q.ListsOnly || isEven && q.ExcludeEven.Contains(id) || !isEven && q.ExcludeOdd.Contains(id) {
		return false
	}
	return (q.Include.IsEmpty() || q.Include.Contains(id)) && !q.Exclude.Contains(id)
}

// SelectsAny reports whether Include and Exclude admit a member of batches.
func (q Query) SelectsAny(batches record.BatchSet) bool {
	if !q.Include.IsEmpty() {
		batches = batches.Intersect(q.Include)
	}
	return !batches.Subtract(q.Exclude).IsEmpty()
}

func (q Query) matchesExtent(extent Extent) bool {
	if q.ListsOnly || !q.SelectsAny(extent.Batches) {
		return false
	}
	var typeMask uint32
	for _, session := range q.Sessions {
		typeMask |= extent.Sessions[session]
	}
	if len(q.Sessions) == 0 {
		for session, sessionMask := range extent.Sessions {
			if q.Scope.Contains(session) {
				typeMask |= sessionMask
			}
		}
	}
	if len(q.Types) == 0 {
		return typeMask != 0
	}
	return slices.ContainsFunc(q.Types, func(recordType record.Type) bool { return typeMask&(1<<recordType) != 0 })
}
