package integration

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func eraseDisks(nodes ...*capturetest.Node) {
	capturetest.StopNodes(nodes...)
	for _, member := range nodes {
		member.Volume = capturetest.NewVolume()
	}
	for _, member := range nodes {
		member.Start()
	}
}

func isLossReported(t *testing.T, cluster *capturetest.Cluster) bool {
	log := cluster.NewReader()
	testenv.RequireNoError(t, log.ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil }))
	return errors.Is(log.CheckLoss(), transport.ErrLost)
}

// writeOnFirstNodes writes to the only two nodes, closes the writer and adds a third node.
func writeOnFirstNodes(t *testing.T) *capturetest.Cluster {
	cluster := startCluster(t, fastRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	openSession(w).writeExchanges(t, 5)
	w.Close()
	addInformedNode(t, cluster)
	return cluster
}

func addInformedNode(t *testing.T, cluster *capturetest.Cluster) {
	batchCount, third := cluster.Nodes[0].RequestStatus(transport.OperationStatus).BatchCount, cluster.AddNode("c")
	testenv.WaitUntil(t, "the third node has saved all batches in its manifest", func() bool {
		manifest, _ := store.LoadManifest(third.Volume)
		return manifest.Expected.Len() == batchCount
	})
}

func TestLossOfBothCopiesIsReportedUntilAccepted(t *testing.T) {
	cluster := writeOnFirstNodes(t)
	restartNodes(cluster.Nodes[2])
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the loss is reported", func() bool { return isLossReported(t, cluster) })
	for _, member := range cluster.Nodes {
		member.WaitForCatchUp()
		member.RequestStatus(transport.OperationAcceptLoss)
	}
	restartNodes(cluster.Nodes...)
	time.Sleep(observationPeriod)
	if isLossReported(t, cluster) {
		t.Error("an accepted loss is reported after a restart")
	}
}

func TestLossByRemovalOfBothNodesIsReported(t *testing.T) {
	cluster := writeOnFirstNodes(t)
	cluster.Nodes = cluster.Nodes[2:]
	cluster.AnnounceNodes()
	testenv.WaitUntil(t, "the loss is reported", func() bool { return isLossReported(t, cluster) })
}

func TestRestoredDiskEndsTheReportOfLoss(t *testing.T) {
	cluster := writeOnFirstNodes(t)
	first, original := cluster.Nodes[0], cluster.Nodes[0].Volume
	eraseDisks(cluster.Nodes[:2]...)
	testenv.WaitUntil(t, "the loss is reported", func() bool { return isLossReported(t, cluster) })
	first.Stop()
	first.Volume = original
	first.Start()
	testenv.WaitUntil(t, "no loss is reported", func() bool { return !isLossReported(t, cluster) })
}

func TestExpiredBatchesAreNotReportedAsLost(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b", "c")
	writeSealedSession(t, cluster)
	setStorage(config.Storage{Retention: time.Nanosecond}, cluster.Nodes...)
	waitForNoLocalSegments(t, cluster.Nodes...)
	for _, member := range cluster.Nodes {
		eraseDisks(member)
		member.WaitForCatchUp()
		time.Sleep(observationPeriod)
		if isLossReported(t, cluster) {
			t.Fatalf("a loss is reported after the replacement of %s", member.Name)
		}
	}
}

// waitForObjects returns the names of the objects of member, once it has uploaded all sealed segments.
func waitForObjects(t *testing.T, bucket *archive.Bucket, member *capturetest.Node) (names []string) {
	testenv.WaitUntil(t, "all segments are archived", func() bool {
		indexes, _ := fs.Glob(member.Volume, "*.index")
		names, _ = bucket.ListDirectory(t.Context(), member.Name)
		names = slices.DeleteFunc(names, func(name string) bool { return name == "cell.json" })
		return len(names) == 2*len(indexes)
	})
	return names
}

// overwriteArchive replaces each object with that suffix by zeros of the same length.
func overwriteArchive(t *testing.T, settings config.Archive, suffix string, nodes ...*capturetest.Node) {
	bucket, err := archive.Open(settings)
	testenv.RequireNoError(t, err)
	for _, member := range nodes {
		names := waitForObjects(t, bucket, member)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
			size, err := bucket.GetSize(t.Context(), member.Name+"/"+name)
			testenv.RequireNoError(t, errors.Join(err, bucket.WriteObject(t.Context(), member.Name+"/"+name, make([]byte, size))))
		}
	}
}

func TestEvictionReplacesDamagedObjects(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b")
	attacker, retaining := writeSealedSession(t, cluster), bucket.Settings
	retaining.LocalRetention = time.Hour
	setStorage(config.Storage{Archive: &retaining}, cluster.Nodes...)
	overwriteArchive(t, retaining, ".segment", cluster.Nodes...)
	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes...)
	waitForNoLocalSegments(t, cluster.Nodes...)
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestDamagedArchivedIndexesAreRebuilt(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b")
	attacker := writeSealedSession(t, cluster)
	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes...)
	waitForNoLocalSegments(t, cluster.Nodes...)
	overwriteArchive(t, bucket.Settings, ".index", cluster.Nodes...)
	eraseDisks(cluster.Nodes...)
	restartNodes(cluster.Nodes...)
	attacker.requireTwoCopies(t, cluster.NewReader())
	if isLossReported(t, cluster) {
		t.Error("archived batches are reported as lost")
	}
}
