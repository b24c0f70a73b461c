package reader

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
)

const cursorVersion = 1

// Cursor is the set of batches that a consumer has processed. It names no node
// or offset, so it stays valid through repair and the replacement of disks.
// Its zero value is the start of the log. Use each cursor with one filter.
type Cursor struct {
	processed record.BatchSet
}

type encodedCursor struct {
	Version   int             `json:"version"`
	Processed record.BatchSet `json:"processed"`
}

// Clone returns an independent copy.
func (c Cursor) Clone() Cursor { return Cursor{processed: c.processed.Clone()} }

// Union returns a new cursor with the batches of c and other.
func (c Cursor) Union(other Cursor) Cursor {
	return Cursor{processed: c.processed.Union(other.processed)}
}

// MarshalJSON implements json.Marshaler.
func (c Cursor) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedCursor{Version: cursorVersion, Processed: c.processed})
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *Cursor) UnmarshalJSON(encoded []byte) error {
	var decoded encodedCursor
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return fmt.Errorf("decode cursor: %w", err)
	}
	if decoded.Version != cursorVersion {
		return fmt.Errorf("cursor version is %d, expected %d", decoded.Version, cursorVersion)
	}
	c.processed = decoded.Processed
	return nil
}

// ReadTail calls visit with the selected records of each batch that is not in
// cursor, and returns at the current end of the log. Batches come in any order,
// and payloads are valid only during the call. Only Read resolves InputReference
// records.
//
// When ReadTail returns, with or without an error, cursor covers exactly the
// records for which visit returned nil. A consumer that saves the cursor in
// one transaction with its results therefore sees each record once.
func (r *Reader) ReadTail(ctx context.Context, cursor *Cursor, filter record.Filter, visit func([]record.Record) error) error {
	visitEntry := func(_ int, entry segment.Entry) error {
		if cursor.processed.Contains(entry.Batch.ID()) {
			return nil
		}
		if err := visit(slices.Collect(entry.Batch.Records())); err != nil {
			return err
		}
		cursor.processed.Add(entry.Batch.ID())
		return nil
	}
	return r.readCurrentNodes(func(nodes []config.Capture) error {
		if filter.KeepsAllRecords() {
			if isFinished, err := r.readStriped(ctx, nodes, cursor, filter, visitEntry); isFinished {
				return err
			}
		}
		query := segment.Query{Filter: filter, Exclude: cursor.processed.Clone()}
		return r.scanAllNodes(ctx, nodes, query, r.silenceTimeout, visitEntry, func(_ int, covered record.BatchSet) { cursor.processed.AddSet(covered) })
	})
}

// ReadProcessed calls visit as ReadTail does, but for the batches that are in cursor.
func (r *Reader) ReadProcessed(ctx context.Context, cursor Cursor, filter record.Filter, visit func([]record.Record)) error {
	var visited record.BatchSet
	return r.readCurrentNodes(func(nodes []config.Capture) error {
		if cursor.processed.IsEmpty() {
			return nil
		}
		return r.scanAllNodes(ctx, nodes, segment.Query{Filter: filter, Include: cursor.processed}, r.silenceTimeout, func(_ int, entry segment.Entry) error {
			if !visited.Contains(entry.Batch.ID()) {
				visited.Add(entry.Batch.ID())
				visit(slices.Collect(entry.Batch.Records()))
			}
			return nil
		}, nil)
	})
}
