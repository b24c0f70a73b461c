package writer

import (
	"context"
	"errors"
	"fmt"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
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
	type answer struct {
		machine   string
		positions map[record.SessionID]uint64
		err       error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, missingCounts := make(chan answer, len(nodes)), map[string]int{}
	for _, node := range nodes {
		missingCounts[node.Machine]++
		go func() {
			result := answer{machine: node.Machine}
			conn, err := transport.Dial(ctx, w.tls, node.Node, transport.Request{Operation: transport.OperationLastPositions, Batches: batches})
			if err == nil {
				err = conn.ReadJSON(&result.positions)
				conn.Close()
			}
			result.err = err
			answers <- result
		}()
	}
	var failures []error
	merged := map[record.SessionID]uint64{}
	for range nodes {
		result := <-answers
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		for session, position := range result.positions {
			merged[session] = max(merged[session], position)
		}
		missingCounts[result.machine]--
		if missingCounts[result.machine] == 0 {
			delete(missingCounts, result.machine)
		}
		if len(missingCounts) < replica.CopyCount {
			return merged, nil
		}
	}
	return nil, fmt.Errorf("%d capture machines did not answer: %w", len(missingCounts), errors.Join(failures...))
}
