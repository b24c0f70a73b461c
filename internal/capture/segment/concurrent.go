package segment

import (
	"bytes"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/capture/record"
)

// extentConcurrency bounds the cores and the memory of a scan for sessions.
const extentConcurrency = 4

// scanConcurrently is Scan for a query that selects little of each extent, and so spends its time on
// decompression. It passes the entries in their stored order, and adds the batches that it has read to covered.
func scanConcurrently(ctx context.Context, source Source, id ID, extents []Extent, query Query, visitor Visitor, covered *record.BatchSet) error {
	for group := range slices.Chunk(extents, extentConcurrency) {
		entries, batches := make([][]Entry, len(group)), make([]record.BatchSet, len(group))
		var reads errgroup.Group
		for position, extent := range group {
			reads.Go(func() error {
				_, err := Scan(ctx, source, id, &Index{Extents: []Extent{extent}}, query, Visitor{
					VisitEntry: func(entry Entry) error {
						entry.Batch = bytes.Clone(entry.Batch)
						entries[position] = append(entries[position], entry)
						return nil
					},
					VisitProgress: func(read record.BatchSet) error { batches[position] = read; return nil },
				})
				return err
			})
		}
		readErr := reads.Wait()
		for position := range group {
			for _, entry := range entries[position] {
				if err := visitor.VisitEntry(entry); err != nil {
					return err
				}
			}
			covered.AddSet(batches[position])
		}
		if readErr != nil {
			return readErr
		}
	}
	return nil
}
