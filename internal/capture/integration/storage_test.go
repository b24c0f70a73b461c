package integration

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

func startSealingCluster(t *testing.T, machines ...string) *capturetest.Cluster {
	t.Parallel()
	return capturetest.StartCluster(t, capturetest.Options{Machines: machines, MaintenanceInterval: fastRepair, SealInterval: 5 * fastRepair})
}

func writeSealedSession(t *testing.T, cluster *capturetest.Cluster) *session {
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 40)
	for _, member := range cluster.Nodes {
		testenv.WaitUntil(t, "each segment has an index", func() bool {
			indexes, _ := fs.Glob(member.Volume, "*.index")
			return len(indexes) == countLocalSegments(member)
		})
	}
	return attacker
}

func restartNodes(nodes ...*capturetest.Node) {
	for _, member := range nodes {
		member.Stop()
		member.Start()
		member.WaitForCatchUp()
	}
}

func setStorage(storage config.Storage, nodes ...*capturetest.Node) {
	storage.MiBPerSecond = 1024
	for _, member := range nodes {
		member.SetStorage(storage)
	}
}

func countLocalSegments(nodes ...*capturetest.Node) (count int) {
	for _, member := range nodes {
		names, _ := fs.Glob(member.Volume, "*.segment")
		count += len(names)
	}
	return count
}

func waitForNoLocalSegments(t *testing.T, nodes ...*capturetest.Node) {
	t.Helper()
	testenv.WaitUntil(t, "no segment is local", func() bool { return countLocalSegments(nodes...) == 0 })
}

// requireNoRepair stops deletions, and checks that no segment returns to nodes.
func requireNoRepair(t *testing.T, storage config.Storage, nodes ...*capturetest.Node) {
	t.Helper()
	setStorage(storage, nodes...)
	restartNodes(nodes...)
	restartNodes(nodes[0]) // Its catch-up waits for a clean repair pass of the last node.
	if count := countLocalSegments(nodes...); count > 0 {
		t.Fatalf("repair restored %d segments", count)
	}
}

func TestCompressedSegmentsReadBackAfterPowerLoss(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	attacker, first := writeSealedSession(t, cluster), cluster.Nodes[0]
	originalSize := first.RequestStatus(transport.OperationStatus).StoredBytes
	setStorage(config.Storage{}, cluster.Nodes...)
	testenv.WaitUntil(t, "the segments are compressed", func() bool { return first.RequestStatus(transport.OperationStatus).StoredBytes < originalSize/4 })
	for _, member := range cluster.Nodes {
		member.CutPower(rand.New(rand.NewPCG(1, 1)))
	}
	cluster.Nodes = cluster.Nodes[:1]
	first.Start()
	if count := attacker.countMachines(t, cluster.NewReader()); count != 1 {
		t.Errorf("the session is whole on %d machines, expected 1", count)
	}
}

func TestArchivedSessionReadsBackWithoutLocalSegments(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b", "c")
	attacker := writeSealedSession(t, cluster)
	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes...)
	waitForNoLocalSegments(t, cluster.Nodes...)
	attacker.requireTwoCopies(t, cluster.NewReader())

	retaining := bucket.Settings
	retaining.LocalRetention = time.Hour
	requireNoRepair(t, config.Storage{Archive: &retaining}, cluster.Nodes...)

	// One node is removed, and the others lose their disks.
	for _, member := range cluster.Nodes {
		member.Stop()
		member.Volume = capturetest.NewVolume()
	}
	cluster.Nodes = cluster.Nodes[1:]
	for _, member := range cluster.Nodes {
		member.Start()
	}
	requireNoRepair(t, config.Storage{Archive: &retaining}, cluster.Nodes...)
	if attacker.countMachines(t, cluster.NewReader()) == 0 {
		t.Fatal("the session is not whole after the loss of all disks")
	}
	cluster.Nodes[1].Stop()
	cluster.Nodes = cluster.Nodes[:1]
	restartNodes(cluster.Nodes...)
	if attacker.countMachines(t, cluster.NewReader()) == 0 {
		t.Error("the last node does not serve the segments of the removed nodes")
	}
}

func TestFailingArchiveLosesNothingAndIsReported(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b")
	attacker := writeSealedSession(t, cluster)
	bucket.DropsWrites.Store(true)
	setStorage(config.Storage{Retention: time.Nanosecond, Archive: &bucket.Settings}, cluster.Nodes...)
	for _, refuses := range []bool{false, true} {
		bucket.RefusesRequests.Store(refuses)
		bucket.FailureCount.Store(0)
		testenv.WaitUntil(t, "several passes have failed", func() bool { return bucket.FailureCount.Load() > 30 })
		attacker.requireTwoCopies(t, cluster.NewReader())
	}

	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes...)
	bucket.DropsWrites.Store(false)
	bucket.RefusesRequests.Store(false)
	waitForNoLocalSegments(t, cluster.Nodes...)
	bucket.RefusesRequests.Store(true)
	if err := readWholeLog(t, cluster); !errors.Is(err, reader.ErrIncomplete) {
		t.Errorf("a read without the archive returned %v, expected %v", err, reader.ErrIncomplete)
	}
	recent := openSession(cluster.NewWriter("second-proxy"))
	recent.writeExchanges(t, 2)
	recent.requireTwoCopies(t, cluster.NewReader())
}

func TestLowSpaceEvictsBeforeLocalRetention(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b")
	attacker := writeSealedSession(t, cluster)
	bucket.Settings.LocalRetention = time.Hour
	setStorage(config.Storage{WarningFreePercent: 25, Archive: &bucket.Settings}, cluster.Nodes...)
	cluster.Nodes[0].Volume.SetFreeBytes(capturetest.VolumeSize * 24 / 100)
	waitForNoLocalSegments(t, cluster.Nodes[0])
	if countLocalSegments(cluster.Nodes[1]) == 0 {
		t.Error("a node with ample space evicted its segments")
	}
	attacker.requireTwoCopies(t, cluster.NewReader())
}

func TestRepairRestoresOnlyUnexpiredSegments(t *testing.T) {
	cluster := startSealingCluster(t, "a", "b")
	writeSealedSession(t, cluster)
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	setStorage(config.Storage{Retention: time.Nanosecond}, first)
	waitForNoLocalSegments(t, first)
	// A full node catches up only if its peer has no copy to restore.
	first.Volume.SetFreeBytes(0)
	requireNoRepair(t, config.Storage{Retention: time.Nanosecond}, first)
	first.Volume.SetFreeBytes(capturetest.VolumeSize)
	setStorage(config.Storage{Retention: time.Hour}, first)
	restartNodes(first)

	recent := writeSealedSession(t, cluster)
	second.Stop()
	second.Volume = capturetest.NewVolume()
	second.Start()
	recent.waitForTwoCopies(t, cluster.NewReader())
}

func TestArchivedSegmentOutlivesItsNodeAndTheOtherCopy(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	cluster := startSealingCluster(t, "a", "b")
	attacker, evicting, erased := writeSealedSession(t, cluster), cluster.Nodes[0], cluster.Nodes[1]
	setStorage(config.Storage{Archive: &bucket.Settings}, evicting)
	waitForNoLocalSegments(t, evicting)

	erased.Stop()
	erased.Volume = capturetest.NewVolume()
	retaining := bucket.Settings
	retaining.LocalRetention = time.Hour
	requireNoRepair(t, config.Storage{Archive: &retaining}, erased)
	evicting.Stop()
	if attacker.countMachines(t, cluster.NewReader()) == 0 {
		t.Error("the session is not whole while the node that archived it is down")
	}
}

func TestFullVolumeStillEvictsAndExpires(t *testing.T) {
	bucket := capturetest.StartBucket(t, nil)
	for name, storage := range map[string]config.Storage{"archive": {Archive: &bucket.Settings}, "retention": {Retention: time.Nanosecond}} {
		t.Run(name, func(t *testing.T) {
			cluster := startSealingCluster(t, "a", "b")
			attacker, full := writeSealedSession(t, cluster), cluster.Nodes[0]
			full.Volume.SetFreeBytes(0)
			setStorage(storage, full)
			waitForNoLocalSegments(t, full)
			restartNodes(full)
			if count, expected := attacker.countMachines(t, cluster.NewReader()), map[string]int{"archive": 2, "retention": 1}[name]; count != expected {
				t.Errorf("the session is on %d machines, expected %d", count, expected)
			}
		})
	}
}
