package writer

import (
	"context"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// spareSeriesCount exceeds the pairs of nodes that a lane starts to use in a second.
const spareSeriesCount = 16

// ListUnfinishedBatches returns the batches that hold the writer's records that are
// not durable yet, and those of the near future.
func (w *Writer) ListUnfinishedBatches() (unfinished record.BatchSet) {
	for _, l := range w.lanes {
		var all record.BatchSet
		for index := range l.seriesCount.Load() + spareSeriesCount {
			all.AddSeries(l.firstSeries + index)
		}
		unfinished.AddSet(all.Subtract(l.listDurable()))
	}
	return unfinished
}

// FindLastPositions returns each session's highest record.PackPosition in batches,
// which may be those of another writer. It misses no durable record, since it
// waits for all machines but one.
func (w *Writer) FindLastPositions(ctx context.Context, nodes []config.Capture, batches record.BatchSet) (map[record.SessionID]uint64, error) {
	return w.collectPositions(ctx, nodes, transport.Request{Operation: transport.OperationLastPositions, Batches: batches})
}

func (w *Writer) collectPositions(ctx context.Context, nodes []config.Capture, request transport.Request) (map[record.SessionID]uint64, error) {
	merged := map[record.SessionID]uint64{}
	err := callQuorum(ctx, nodes, func(ctx context.Context, node config.Node) (map[record.SessionID]uint64, error) {
		return callNode[map[record.SessionID]uint64](ctx, w, node, request)
	}, func(positions map[record.SessionID]uint64) {
		for session, position := range positions {
			merged[session] = max(merged[session], position)
		}
	})
	return merged, err
}
