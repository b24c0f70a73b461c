package reader

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func TestTailFetchesOneCopyUnlessItsNodeFails(t *testing.T) {
	const seriesLength = 100
	placements := []string{"ab", "bc", "ac", "abc", "c"}
	var id segment.ID
	contents := map[string][]byte{}
	for series, names := range placements {
		for number := range uint64(seriesLength) {
			batch := record.Batch(record.Append(record.NewBatch(nil), record.Record{Sequence: 1, Type: record.Wire}))
			batch.Seal(record.BatchID{Series: uint64(series), Number: number})
			for _, name := range names {
				contents[string(name)] = id.AppendBatch(contents[string(name)], batch, time.Unix(1, 0))
			}
		}
	}
	for _, failingName := range []string{"", "a", "b"} {
		var sentCount atomic.Int64
		log := &Reader{scanNode: func(ctx context.Context, node config.Node, query segment.Query, visitor segment.Visitor, _ func([]config.Node)) error {
			visitEntry := visitor.VisitEntry
			visitor.VisitEntry = func(entry segment.Entry) error {
				if sentCount.Add(1); node.Name == failingName {
					return io.ErrUnexpectedEOF
				}
				return visitEntry(entry)
			}
			_, err := segment.Scan(ctx, segment.NewMemorySource(contents[node.Name]), id, nil, query, visitor)
			return err
		}}
		var nodes []config.Capture
		for name := range contents {
			nodes = append(nodes, config.Capture{Node: config.Node{Name: name, Machine: name}})
		}
		log.nodes.Store(&nodes)
		visitedCount := 0
		err := log.ReadTail(t.Context(), &Cursor{}, record.Filter{}, func([]record.Record) error { visitedCount++; return nil })
		if expected := seriesLength * len(placements); err != nil || visitedCount != expected || failingName == "" && sentCount.Load() != int64(expected) {
			t.Errorf("failing node %q: %d batches sent and %d visited, expected %d (error %v)", failingName, sentCount.Load(), visitedCount, expected, err)
		}
	}
}

func TestTailSkipsASilentMachineOnlyIfAllOthersAnswer(t *testing.T) {
	const connectTimeout = time.Minute
	for _, secondErr := range []error{nil, transport.ErrCatchingUp, io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			log := NewLive(nil, []config.Capture{{Node: config.Node{Machine: "a"}}, {Node: config.Node{Machine: "b"}}, {Node: config.Node{Machine: "silent"}}})
			log.scanNode = func(ctx context.Context, node config.Node, _ segment.Query, _ segment.Visitor, _ func([]config.Node)) error {
				if node.Machine != "silent" {
					return map[string]error{"b": secondErr}[node.Machine]
				}
				ctx, cancel := context.WithTimeout(ctx, connectTimeout)
				defer cancel()
				<-ctx.Done()
				return ctx.Err()
			}
			expectedDelay, expectedErr := connectTimeout, ErrIncomplete
			if secondErr == nil {
				expectedDelay, expectedErr = liveSilenceTimeout, nil
			}
			for _, projection := range []record.Projection{record.ProjectActivity, record.ProjectUploads} {
				startTime := time.Now()
				err := log.ReadTail(t.Context(), &Cursor{}, record.Filter{Projection: projection}, nil)
				if delay := time.Since(startTime); delay != expectedDelay || !errors.Is(err, expectedErr) {
					t.Errorf("%s, second node's error %v: returned %v after %s, expected %v after %s", projection, secondErr, err, delay, expectedErr, expectedDelay)
				}
			}
		})
	}
}

func TestReadIsRepeatedIfDamagedBatchesReturnBeforeTheAudit(t *testing.T) {
	for recoveryCount, expected := range map[int32]error{1: nil, maxAttemptCount: ErrIncomplete} {
		var scanCount atomic.Int32
		log := NewLive(nil, []config.Capture{{Node: config.Node{Machine: "a"}}, {Node: config.Node{Machine: "b"}}})
		log.scanNode = func(context.Context, config.Node, segment.Query, segment.Visitor, func([]config.Node)) error {
			scanCount.Add(1)
			return transport.ErrCatchingUp
		}
		log.auditNode = func(context.Context, config.Node) (transport.Status, error) {
			if scanCount.Load() <= 2*recoveryCount {
				return transport.Status{RecoveryAge: time.Nanosecond}, nil
			}
			return transport.Status{RecoveryAge: time.Hour}, nil
		}
		if err := log.Read(t.Context(), record.Filter{}, nil); !errors.Is(err, expected) || scanCount.Load() < 4 {
			t.Errorf("%d recoveries gave %d scans and %v, expected a repetition and %v", recoveryCount, scanCount.Load(), err, expected)
		}
	}
}
