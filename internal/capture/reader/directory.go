package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
)

// ScanDirectory calls visit for each selected record in one node's directory,
// in stored order and with duplicates. syncTime is never later than the node's
// acknowledgement. The payload is valid only during the call. Only Read
// resolves InputReference records.
func ScanDirectory(ctx context.Context, path string, filter record.Filter, visit func(stored record.Record, syncTime time.Time) error) error {
	return scanSegments(ctx, path, segment.Query{Filter: filter}, segment.Visitor{VisitEntry: func(entry segment.Entry) error {
		for stored := range entry.Batch.Records() {
			if err := visit(stored, entry.SyncTime); err != nil {
				return err
			}
		}
		return nil
	}})
}

var errArchived = errors.New("is in the archive, which only a running node reads")

// scanSegments continues after a file that cannot be read, and returns its error at the end.
// That wraps errArchived only if no file has another error.
func scanSegments(ctx context.Context, path string, query segment.Query, visitor segment.Visitor) error {
	directory := os.DirFS(path)
	ids, indexOnlyIDs, firstErr := segment.List(directory)
	var archivedErr error
	for _, id := range slices.Concat(ids, indexOnlyIDs) {
		index, _ := segment.LoadPartialIndex(directory, id, query.Filter) // Without it the whole file is read.
		intact, err := segment.Scan(ctx, segment.NewDirectorySource(directory), id, index, query, visitor)
		if err != nil && !errors.As(err, new(*fs.PathError)) {
			return fmt.Errorf("directory %s: %w", path, err)
		}
		if index != nil {
			if errors.Is(err, fs.ErrNotExist) && index.ArchiveDirectory != "" {
				archivedErr, err = fmt.Errorf("segment %s %w", id.FileName(), errArchived), nil
			}
			if visitor.ReportDamage(index.Damaged); !intact {
				visitor.ReportDamage(index.CollectBatches())
			}
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if err := cmp.Or(firstErr, archivedErr); err != nil {
		return fmt.Errorf("directory %s: %w", path, err)
	}
	return nil
}
