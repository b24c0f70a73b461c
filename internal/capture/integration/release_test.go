package integration

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// refuseCopies leaves member only the space for its manifest.
func refuseCopies(t *testing.T, member *capturetest.Node) {
	member.Volume.SetFreeBytes(1 << 20)
	testenv.WaitUntil(t, "the node is full", func() bool { return member.RequestStatus(transport.OperationStatus).Pressure == math.MaxUint8 })
}

// waitForExpected waits until the saved manifest of each node expects batchCount batches.
func waitForExpected(t *testing.T, batchCount uint64, nodes ...*capturetest.Node) {
	t.Helper()
	for _, member := range nodes {
		testenv.WaitUntil(t, fmt.Sprintf("%s expects %d batches", member.Name, batchCount), func() bool {
			manifest, _ := store.LoadManifest(member.Volume)
			return manifest.ListExpected().Len() == batchCount
		})
	}
}

// restoreExpiredCopy returns a cluster in which a longer retention has restored the copies of the
// first node. The third holds none.
func restoreExpiredCopy(t *testing.T) *capturetest.Cluster {
	cluster := startSealingCluster(t, "a", "b")
	w, first := cluster.NewWriter("proxy"), cluster.Nodes[0]
	attacker := openSession(w)
	attacker.writeExchanges(t, 5)
	w.Close()
	addInformedNode(t, cluster)
	batchCount := first.RequestStatus(transport.OperationStatus).BatchCount
	refuseCopies(t, cluster.Nodes[2])
	setStorage(config.Storage{Retention: time.Nanosecond}, first)
	waitForExpected(t, 0, cluster.Nodes...)
	setStorage(config.Storage{Retention: time.Hour}, first)
	attacker.waitForTwoCopies(t, cluster.NewReader())
	waitForExpected(t, batchCount, cluster.Nodes...)
	return cluster
}

func TestLossOfBatchesThatALongerRetentionRestoredIsReported(t *testing.T) {
	cluster := restoreExpiredCopy(t)
	restartNodes(cluster.Nodes[2])
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the loss is reported", func() bool { return isLossReported(t, cluster) })
}

func TestRestoredBatchesThatExpireAgainAreNotLost(t *testing.T) {
	cluster := restoreExpiredCopy(t)
	setStorage(config.Storage{Retention: time.Nanosecond}, cluster.Nodes...)
	waitForNoLocalSegments(t, cluster.Nodes...)
	waitForExpected(t, 0, cluster.Nodes...)
	setStorage(config.Storage{Retention: time.Hour}, cluster.Nodes...)
	eraseDisks(cluster.Nodes[:2]...)
	restartNodes(cluster.Nodes...)
	if isLossReported(t, cluster) {
		t.Error("expired batches are reported as lost")
	}
}

func TestSecondLossOfAnAcceptedBatchIsReported(t *testing.T) {
	cluster := writeOnFirstNodes(t)
	first, original := cluster.Nodes[0], cluster.Nodes[0].Volume
	batchCount := first.RequestStatus(transport.OperationStatus).BatchCount
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the third node reports the loss", func() bool { return cluster.Nodes[2].RequestStatus(transport.OperationStatus).LostCount == batchCount })
	cluster.Nodes[2].RequestStatus(transport.OperationAcceptLoss)
	refuseCopies(t, cluster.Nodes[2])
	first.Stop()
	first.Volume = original
	first.Start()
	waitForExpected(t, batchCount, cluster.Nodes[2])
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the second loss is reported", func() bool { return isLossReported(t, cluster) })
}

func TestExpiryFileWithoutARetentionAllowsRepair(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	attacker, first := writeSealedSession(t, cluster), cluster.Nodes[0]
	setStorage(config.Storage{Retention: time.Nanosecond}, first)
	waitForNoLocalSegments(t, first)
	first.Stop()
	var earlierFile struct {
		Version int             `json:"version"`
		Batches record.BatchSet `json:"batches"`
	}
	encoded, err := fs.ReadFile(first.Volume, "expired")
	testenv.RequireNoError(t, errors.Join(err, segment.DecodeChecksummed(encoded, &earlierFile)))
	file, err := first.Volume.Create("expired")
	testenv.RequireNoError(t, err)
	_, err = file.WriteAt(segment.EncodeChecksummed(earlierFile), 0)
	testenv.RequireNoError(t, err)
	setStorage(config.Storage{Retention: time.Hour}, first)
	first.Start()
	attacker.waitForTwoCopies(t, cluster.NewReader())
}
