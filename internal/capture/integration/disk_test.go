package integration

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
)

func countBatches(member *capturetest.Node) uint64 {
	return member.RequestStatus(transport.OperationStatus).BatchCount
}

func removeFiles(t *testing.T, pattern string, nodes ...*capturetest.Node) {
	for _, member := range nodes {
		paths, _ := filepath.Glob(filepath.Join(member.Directory, pattern))
		for _, path := range paths {
			testenv.RequireNoError(t, os.Remove(path))
		}
	}
}

// sealSegments restarts nodes without waiting for their catch-up.
func sealSegments(nodes ...*capturetest.Node) {
	for _, member := range nodes {
		member.Stop()
		member.Start()
	}
}

func TestCopiesOnAFailedDiskAreReplicated(t *testing.T) {
	for name, injectFault := range map[string]func(*capturetest.Volume, error){
		"open": (*capturetest.Volume).SetOpenError,
		"sync": (*capturetest.Volume).SetSyncError,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := writeOnFirstNodes(t)
			failed, batchCount := cluster.Nodes[0], countBatches(cluster.Nodes[0])
			injectFault(failed.Volume, syscall.EIO)
			testenv.WaitUntil(t, "the third node has all batches", func() bool { return countBatches(cluster.Nodes[2]) == batchCount })
			injectFault(failed.Volume, nil)
			testenv.WaitUntil(t, "the disk counts again", func() bool {
				status := failed.RequestStatus(transport.OperationStatus)
				return status.BatchCount == batchCount && status.DescribeState() == "ready"
			})
		})
	}
}

func TestDeletedOpenSegmentAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, MaintenanceInterval: noRepair, OnDisk: true})
	w := cluster.NewWriter("proxy")
	openSession(w).writeExchanges(t, 2)
	removeFiles(t, "*.segment", cluster.Nodes[0])
	later := openSession(w)
	later.writeExchanges(t, 2)
	later.requireTwoCopies(t, reader.NewOffline(cluster.ListCaptures()))
}

func TestDeletedOpenSegmentIsRepairedWithoutARead(t *testing.T) {
	cluster := startCluster(t, fastRepair, "a", "b")
	attacker, first := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0]
	attacker.writeExchanges(t, 5)
	batchCount := countBatches(first)
	names, _ := fs.Glob(first.Volume, "*.segment")
	for _, name := range names {
		testenv.RequireNoError(t, first.Volume.Remove(name))
	}
	testenv.WaitUntil(t, "the batches are restored", func() bool {
		status := first.RequestStatus(transport.OperationStatus)
		return status.CorruptCount >= batchCount && status.BatchCount == batchCount
	})
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestReadThatFindsBothCopiesDamagedReportsTheLoss(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	sealSegments(cluster.Nodes...)
	for _, member := range cluster.Nodes {
		member.Volume.CorruptData(buildPayload(attacker.id, 3, keystrokeSize))
	}
	log := cluster.NewReader()
	if attacker.countMachines(t, log) != 0 || !errors.Is(log.CheckLoss(), transport.ErrLost) {
		t.Errorf("the first read reports %v, expected %v", log.CheckLoss(), transport.ErrLost)
	}
}

func TestTransientReadErrorOmitsNoRecord(t *testing.T) {
	cluster := startCluster(t, noRepair, "a", "b")
	attacker, first := openSession(cluster.NewWriter("proxy")), cluster.Nodes[0]
	attacker.writeExchanges(t, 5)
	cluster.Nodes[1].Stop()
	first.Volume.FailReads(1)
	if attacker.countMachines(t, cluster.NewReader()) != 1 {
		t.Error("the read of an open segment is incomplete")
	}
	first.Volume.FailReads(1)
	if attacker.countMachines(t, cluster.NewReader()) != 1 {
		t.Error("the read of a sealed segment is incomplete")
	}
}

func TestLossEndsWhenTheDiskIsReadableAgain(t *testing.T) {
	for _, name := range []string{"running", "restarted"} {
		t.Run(name, func(t *testing.T) {
			cluster := writeOnFirstNodes(t)
			restartNodes(cluster.Nodes[:2]...)
			first, batchCount := cluster.Nodes[0], countBatches(cluster.Nodes[0])
			cluster.Nodes[2].Stop()
			cluster.Nodes[1].Stop()
			first.Volume.FailReads(math.MaxInt32)
			eraseDisks(cluster.Nodes[1:]...)
			testenv.WaitUntil(t, "the loss is reported", func() bool { return first.RequestStatus(transport.OperationStatus).LostCount > 0 })
			if name == "restarted" {
				first.Stop()
			}
			if first.Volume.FailReads(0); name == "restarted" {
				first.Start()
			}
			testenv.WaitUntil(t, "no loss is reported", func() bool { return countBatches(first) == batchCount && !isLossReported(t, cluster) })
		})
	}
}

func TestOfflineReadReportsBatchesWithoutAnIntactCopy(t *testing.T) {
	t.Parallel()
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, MaintenanceInterval: noRepair, OnDisk: true})
	openSession(cluster.NewWriter("proxy")).writeExchanges(t, 5)
	for _, member := range cluster.Nodes {
		member.Stop()
	}
	removeFiles(t, "manifest", cluster.Nodes...)
	for index, expected := range []error{nil, transport.ErrLost} {
		paths, _ := filepath.Glob(filepath.Join(cluster.Nodes[index].Directory, "*.segment"))
		for _, path := range paths {
			testenv.RequireNoError(t, os.Truncate(path, 300))
		}
		log := reader.NewOffline(cluster.ListCaptures())
		err := log.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil })
		if err = errors.Join(err, log.CheckLoss()); !errors.Is(err, expected) {
			t.Errorf("with %d damaged copies the error is %v, expected %v", index+1, err, expected)
		}
	}
}
