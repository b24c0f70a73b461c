package spool

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const eventCount = 40

// unacknowledgingLog writes batches, if it has a Log, and never reports that they are durable.
type unacknowledgingLog struct{ Log }

func (l unacknowledgingLog) WriteBatches(ctx context.Context, lane record.Lane, batches []record.Batch) error {
	if l.Log != nil {
		_ = l.Log.WriteBatches(ctx, lane, batches) // It fails only when ctx has ended.
	}
	<-ctx.Done()
	return ctx.Err()
}

// appendEvents uses both lanes.
func appendEvents(t *testing.T, s *Spool) {
	for index := range eventCount {
		s.AppendEvent(event.FileData{Offset: index, Data: make([]byte, index%2*100_000)}, math.MaxInt64)
	}
	testenv.RequireNoError(t, s.Sync(t.Context()))
}

func countEvents(t *testing.T, cluster *capturetest.Cluster) (count int) {
	testenv.RequireNoError(t, cluster.NewReader().ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func(records []record.Record) error {
		count += len(records)
		return nil
	}))
	return count
}

func requireForwarded(t *testing.T, s *Spool, cluster *capturetest.Cluster, expectedCount int) {
	testenv.WaitUntil(t, "the spool is empty", func() bool { return s.GetSize() == 0 })
	if count := countEvents(t, cluster); count != expectedCount {
		t.Fatalf("the log has %d events, expected %d", count, expectedCount)
	}
	testenv.RequireNoError(t, s.Sync(t.Context()))
	testenv.RequireNoError(t, s.Close())
}

func TestEventsAreLoggedOnceAfterRestarts(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	for index, log := range []unacknowledgingLog{{}, {cluster.NewWriter("second")}} {
		s := Open(directory, log)
		s.SetValue("key", fmt.Sprint(index))
		appendEvents(t, s)
		testenv.WaitUntil(t, "the log has a part", func() bool { return log.Log == nil || countEvents(t, cluster) > 0 })
		testenv.RequireNoError(t, s.Close())
	}
	requireForwarded(t, Open(directory, cluster.NewWriter("third")), cluster, 2*eventCount)
	s := Open(directory, unacknowledgingLog{})
	defer s.Close()
	if s.GetSize() != 0 || s.GetValue("key") != "1" {
		t.Fatalf("the size is %d and the value %q, expected 0 and 1", s.GetSize(), s.GetValue("key"))
	}
}

func TestEventsAreLoggedWithoutAUsableFile(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	testenv.RequireNoError(t, os.WriteFile(filepath.Join(directory, fileName), bytes.Repeat([]byte("damage"), 10_000), 0o600))
	for index, current := range []string{directory, filepath.Join(directory, "missing")} {
		s := Open(current, cluster.NewWriter("agent"))
		appendEvents(t, s)
		requireForwarded(t, s, cluster, (index+1)*eventCount)
	}
}
