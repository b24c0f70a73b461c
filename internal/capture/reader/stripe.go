package reader

import (
	"context"
	"errors"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
)

// readStriped lists the batches after cursor, and then fetches each from only one
// of its nodes. visitEntry must add them to cursor. isFinished is false if a node
// did not deliver its share, which another may hold.
func (r *Reader) readStriped(ctx context.Context, nodes []config.Capture, cursor *Cursor, filter record.Filter, visitEntry func(int, segment.Entry) error) (isFinished bool, err error) {
	listing := segment.Query{Filter: filter, Exclude: cursor.processed.Clone(), ListsOnly: true}
	holdings := make([]record.BatchSet, len(nodes))
	listErr := r.scanAllNodes(ctx, nodes, listing, r.silenceTimeout, visitEntry, func(nodeIndex int, covered record.BatchSet) {
		holdings[nodeIndex].AddSet(covered.Subtract(listing.Exclude))
	})
	if listErr != nil && !errors.Is(listErr, ErrIncomplete) {
		return true, listErr
	}
	queries, listed := assignStripes(filter, holdings)
	if listed.IsEmpty() {
		return true, listErr
	}
	if _, err := r.scanNodes(ctx, nodes, queries, 0, visitEntry, nil); err != nil {
		return true, err
	}
	return listed.Subtract(cursor.processed).IsEmpty(), listErr
}

// assignStripes splits each batch's series evenly between its first two holders, so
// that all nodes advance through time at the same rate. A node with no share gets
// no query.
func assignStripes(filter record.Filter, holdings []record.BatchSet) (queries map[int]segment.Query, listed record.BatchSet) {
	var shared record.BatchSet
	queries = make(map[int]segment.Query)
	for index, held := range holdings {
		if held = held.Subtract(shared); !held.IsEmpty() {
			secondCopies := held.Intersect(listed)
			queries[index] = segment.Query{Filter: filter, Include: held, ExcludeEven: secondCopies}
			listed.AddSet(held)
			shared.AddSet(secondCopies)
		}
	}
	for index, query := range queries {
		query.ExcludeOdd = query.Include.Subtract(query.ExcludeEven).Intersect(shared)
		queries[index] = query
	}
	return queries, listed
}
