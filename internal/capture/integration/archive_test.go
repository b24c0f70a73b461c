package integration

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/archive"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/cluster/config"
)

// backUpSegments returns a volume with the current content of the segment files of member.
func backUpSegments(t *testing.T, member *capturetest.Node) *capturetest.Volume {
	backup := capturetest.NewVolume()
	names, _ := fs.Glob(member.Volume, "*.segment")
	for _, name := range names {
		content, readErr := fs.ReadFile(member.Volume, name)
		file, _ := backup.Create(name)
		_, err := file.WriteAt(content, 0)
		testenv.RequireNoError(t, errors.Join(readErr, err))
	}
	return backup
}

// uploadSegments seals and uploads the segments of nodes, which keep them for localRetention.
func uploadSegments(t *testing.T, bucket *capturetest.Bucket, localRetention time.Duration, nodes ...*capturetest.Node) {
	settings := bucket.Settings
	settings.LocalRetention = localRetention
	sealSegments(nodes...)
	setStorage(config.Storage{Archive: &settings}, nodes...)
	opened, err := archive.Open(settings)
	testenv.RequireNoError(t, err)
	for _, member := range nodes {
		waitForObjects(t, opened, member)
	}
	if localRetention == 0 {
		waitForNoLocalSegments(t, nodes...)
	}
}

func TestOldDisksDoNotShortenArchivedSegments(t *testing.T) {
	for _, name := range []string{"intact object", "damaged object"} {
		t.Run(name, func(t *testing.T) {
			bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
			attacker := openSession(cluster.NewWriter("proxy"))
			attacker.writeExchanges(t, 40) // More than one compressed chunk.
			backups := []*capturetest.Volume{backUpSegments(t, cluster.Nodes[0]), backUpSegments(t, cluster.Nodes[1])}
			attacker.writeExchanges(t, 5)
			uploadSegments(t, bucket, time.Hour, cluster.Nodes...)
			opened, _ := archive.Open(bucket.Settings)
			for index, member := range cluster.Nodes {
				member.Stop()
				member.Volume = backups[index]
				names, _ := fs.Glob(member.Volume, "*.segment")
				for _, segmentName := range names {
					if info, _ := fs.Stat(member.Volume, segmentName); name == "damaged object" && info.Size() > 1<<20 {
						size, _ := opened.GetSize(t.Context(), member.Name+"/"+segmentName)
						content := make([]byte, size)
						testenv.RequireNoError(t, opened.ReadRange(t.Context(), member.Name+"/"+segmentName, content, 0))
						content[20] ^= 0xff
						testenv.RequireNoError(t, opened.WriteObject(t.Context(), member.Name+"/"+segmentName, content))
					}
				}
			}
			sealSegments(cluster.Nodes...)
			attacker.waitForTwoCopies(t, cluster.NewReader())
			eraseDisks(cluster.Nodes...)
			attacker.waitForTwoCopies(t, cluster.NewReader())
		})
	}
}

func TestNodesThatHaveNotReadTheArchiveDoNotAnswer(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	openSession(cluster.NewWriter("proxy")).writeExchanges(t, 5)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	bucket.RefusesRequests.Store(true)
	eraseDisks(cluster.Nodes...)
	if err := readWholeLog(t, cluster); !errors.Is(err, reader.ErrIncomplete) {
		t.Errorf("the read returned %v, expected %v", err, reader.ErrIncomplete)
	}
}

func TestAdoptedSegmentsGetASecondHolder(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	uploadSegments(t, bucket, time.Hour, cluster.Nodes[0])
	eraseDisks(cluster.Nodes...)
	setStorage(config.Storage{Archive: &bucket.Settings}, cluster.Nodes[1])
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestArchiveReplacesDamagedLocalCopies(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	uploadSegments(t, bucket, time.Hour, cluster.Nodes...)
	for _, member := range cluster.Nodes {
		member.NetworkGate.Close()
	}
	for _, member := range cluster.Nodes {
		member.Volume.CorruptData([]byte("\x28\xb5\x2f\xfd")) // The start of a Zstandard frame.
	}
	for _, member := range cluster.Nodes {
		member.NetworkGate.Open()
	}
	attacker.waitForTwoCopies(t, cluster.NewReader())
	testenv.WaitUntil(t, "no loss is reported", func() bool { return !isLossReported(t, cluster) })
}

func TestDamagedObjectsStopCountingAsCopies(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	uploadSegments(t, bucket, 0, cluster.Nodes[0])
	overwriteArchive(t, bucket.Settings, ".segment", cluster.Nodes[0])
	attacker.waitForTwoCopies(t, cluster.NewReader())
}

func TestOfflineReadOfEvictedRecordsIsIncomplete(t *testing.T) {
	t.Parallel()
	bucket := capturetest.StartBucket(t, nil)
	cluster := capturetest.StartCluster(t, capturetest.Options{Machines: []string{"a", "b"}, MaintenanceInterval: fastRepair, OnDisk: true})
	openSession(cluster.NewWriter("proxy")).writeExchanges(t, 5)
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	second.Stop()
	sealSegments(first)
	setStorage(config.Storage{Archive: &bucket.Settings}, first)
	testenv.WaitUntil(t, "the segments are evicted", func() bool {
		paths, _ := filepath.Glob(filepath.Join(first.Directory, "*.segment"))
		return len(paths) == 0
	})
	for _, expected := range []error{nil, reader.ErrIncomplete} {
		err := reader.NewOffline(cluster.ListCaptures()).ReadTail(t.Context(), &reader.Cursor{}, record.Filter{}, func([]record.Record) error { return nil })
		if !errors.Is(err, expected) {
			t.Errorf("the read returned %v, expected %v", err, expected)
		}
		removeFiles(t, "*", second)
	}
}

// failDownloads makes those of the current segments of nodes, and of their indexes, fail with code.
func failDownloads(bucket *capturetest.Bucket, code string, nodes ...*capturetest.Node) {
	for _, member := range nodes {
		names, _ := fs.Glob(member.Volume, "*.index")
		for _, name := range names {
			bucket.ErrorCodes.Store(name, code)
			bucket.ErrorCodes.Store(strings.TrimSuffix(name, ".index"), code)
		}
	}
}

func TestObjectsThatALifecycleRuleDeletedDuringDowntimeHaveExpired(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	openSession(cluster.NewWriter("proxy")).writeExchanges(t, 5)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	for _, member := range cluster.Nodes {
		file, _ := member.Volume.Create("clock")
		_, err := file.WriteAt(segment.EncodeChecksummed(time.Now().Add(-72*time.Hour)), 0)
		testenv.RequireNoError(t, err)
	}
	setStorage(config.Storage{Archive: &bucket.Settings, Retention: time.Nanosecond}, cluster.Nodes...)
	testenv.RequireNoError(t, bucket.DeleteObjects())
	if isLossReported(t, cluster) {
		t.Error("expired batches are reported as lost")
	}
}

func TestObjectInAnOfflineStorageClassHidesNoOther(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	w := cluster.NewWriter("proxy")
	openSession(w).writeExchanges(t, 1)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	failDownloads(bucket, "InvalidObjectState", cluster.Nodes...)
	openSession(w).writeExchanges(t, 2)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	recordCount := 0
	err := cluster.NewReader().Read(t.Context(), record.Filter{}, func(reader.Entry) error { recordCount++; return nil })
	if !errors.Is(err, reader.ErrIncomplete) || recordCount != 4 {
		t.Errorf("read %d records with error %v, expected 4 with %v", recordCount, err, reader.ErrIncomplete)
	}
	eraseDisks(cluster.Nodes...)
	cluster.Nodes[0].WaitForCatchUp()
}

func TestLongerRetentionAdoptsTheSegmentsThatWereLeftOut(t *testing.T) {
	bucket, cluster := capturetest.StartBucket(t, nil), startCluster(t, fastRepair, "a", "b")
	attacker := openSession(cluster.NewWriter("proxy"))
	attacker.writeExchanges(t, 5)
	uploadSegments(t, bucket, 0, cluster.Nodes...)
	setStorage(config.Storage{Archive: &bucket.Settings, Retention: time.Nanosecond}, cluster.Nodes...)
	eraseDisks(cluster.Nodes...)
	cluster.Nodes[0].WaitForCatchUp()
	setStorage(config.Storage{Archive: &bucket.Settings, Retention: time.Hour}, cluster.Nodes...)
	attacker.waitForTwoCopies(t, cluster.NewReader())
}
