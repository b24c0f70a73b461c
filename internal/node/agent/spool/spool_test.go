package spool

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	eventCount = 40
	// bulkEventCount fills several reads.
	bulkEventCount = 3 * readSizeLimit / targetBatchSize
)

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

// blockedLog signals its first write, and delays all until resumed is closed.
type blockedLog struct {
	Log
	entered, resumed chan struct{}
}

func (l blockedLog) WriteBatches(ctx context.Context, lane record.Lane, batches []record.Batch) error {
	sendToken(l.entered)
	<-l.resumed
	return l.Log.WriteBatches(ctx, lane, batches)
}

// storeBulkEvents leaves bulkEventCount events in the file, in one transaction.
func storeBulkEvents(t *testing.T, directory string) {
	s := Open(directory, unacknowledgingLog{})
	s.RunAtomically(func() {
		for index := range bulkEventCount {
			s.AppendEvent(event.FileData{Offset: index, Data: make([]byte, targetBatchSize)}, math.MaxInt64)
		}
	})
	testenv.RequireNoError(t, s.Sync(t.Context()))
	testenv.RequireNoError(t, s.Close())
}

// damagePage overwrites the identifier of a leaf page in the middle of the file. It returns
// the page's number of batches, and a function that undoes the damage.
func damagePage(t *testing.T, directory string) (batchCount int, restorePage func()) {
	const leafFlag = 2
	path := filepath.Join(directory, fileName)
	content, err := os.ReadFile(path)
	testenv.RequireNoError(t, err)
	var offsets []int
	for offset := 0; offset < len(content); offset += os.Getpagesize() {
		header := content[offset:]
		isLeaf := binary.NativeEndian.Uint64(header) == uint64(offset/os.Getpagesize()) && binary.NativeEndian.Uint16(header[8:]) == leafFlag
		if overflowCount := binary.NativeEndian.Uint32(header[12:]); isLeaf && overflowCount > 0 {
			offsets = append(offsets, offset)
		}
	}
	offset := offsets[len(offsets)/2]
	writeIdentifier := func(identifier []byte) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		testenv.RequireNoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(identifier, int64(offset))
		testenv.RequireNoError(t, err)
	}
	writeIdentifier(make([]byte, 8))
	return int(binary.NativeEndian.Uint16(content[offset+10:])), func() { writeIdentifier(content[offset : offset+8]) }
}

func TestForwardingContinuesAfterAFailedRead(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	storeBulkEvents(t, directory)
	log := blockedLog{Log: cluster.NewWriter("agent"), entered: make(chan struct{}, 1), resumed: make(chan struct{})}
	s := Open(directory, log)
	<-log.entered
	damagedCount, restorePage := damagePage(t, directory)
	close(log.resumed)
	testenv.WaitUntil(t, "the log has the readable events", func() bool { return countEvents(t, cluster) == bulkEventCount-damagedCount })
	s.SetValue("key", "value")
	appendEvents(t, s)
	restorePage()
	requireForwarded(t, s, cluster, bulkEventCount+eventCount)
	s = Open(directory, unacknowledgingLog{})
	defer s.Close()
	if s.GetSize() != 0 || s.GetValue("key") != "value" {
		t.Fatalf("the size is %d and the value %q, expected 0 and value", s.GetSize(), s.GetValue("key"))
	}
}

func TestReadableEventsOfADamagedFileAreLogged(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	storeBulkEvents(t, directory)
	damagedCount, _ := damagePage(t, directory)
	requireForwarded(t, Open(directory, cluster.NewWriter("agent")), cluster, bulkEventCount-damagedCount)
}

func TestTruncatedFileIsReplaced(t *testing.T) {
	for _, size := range []int{100, os.Getpagesize(), 2*os.Getpagesize() - 1} {
		cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
		storeBulkEvents(t, directory)
		testenv.RequireNoError(t, os.Truncate(filepath.Join(directory, fileName), int64(size)))
		s := Open(directory, cluster.NewWriter("agent"))
		appendEvents(t, s)
		requireForwarded(t, s, cluster, eventCount)
		if _, err := os.Stat(filepath.Join(directory, fileName+".damaged")); err != nil {
			t.Errorf("a file of %d bytes was not replaced: %v", size, err)
		}
	}
}

// The shared lock of a reader prevents only an opening for writes.
func TestEventsOfAReadOnlyFileAreLogged(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	storeBulkEvents(t, directory)
	other, err := bbolt.Open(filepath.Join(directory, fileName), 0, &bbolt.Options{ReadOnly: true})
	testenv.RequireNoError(t, err)
	defer other.Close()
	s := Open(directory, cluster.NewWriter("agent"))
	appendEvents(t, s)
	requireForwarded(t, s, cluster, bulkEventCount+eventCount)
}

// eraseFreelist overwrites the page that lists the free ones, which holds no event.
func eraseFreelist(t *testing.T, directory string) {
	const freelistOffset, transactionOffset = 48, 64
	file, err := os.OpenFile(filepath.Join(directory, fileName), os.O_RDWR, 0)
	testenv.RequireNoError(t, err)
	defer file.Close()
	pageSize := os.Getpagesize()
	meta := make([]byte, 2*pageSize)
	_, err = file.ReadAt(meta, 0)
	testenv.RequireNoError(t, err)
	if binary.NativeEndian.Uint64(meta[pageSize+transactionOffset:]) > binary.NativeEndian.Uint64(meta[transactionOffset:]) {
		meta = meta[pageSize:]
	}
	_, err = file.WriteAt(make([]byte, pageSize), int64(binary.NativeEndian.Uint64(meta[freelistOffset:]))*int64(pageSize))
	testenv.RequireNoError(t, err)
}

func TestEventsOfAFileWithADamagedFreelistAreLogged(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	storeBulkEvents(t, directory)
	eraseFreelist(t, directory)
	requireForwarded(t, Open(directory, cluster.NewWriter("agent")), cluster, bulkEventCount)
}

func TestEventsAreLoggedAfterDamageToTheFreelistOfAnOpenFile(t *testing.T) {
	cluster, directory := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}}), t.TempDir()
	s := Open(directory, cluster.NewWriter("agent"))
	eraseFreelist(t, directory)
	appendEvents(t, s)
	appendEvents(t, s)
	requireForwarded(t, s, cluster, 2*eventCount)
}
