package store_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/store"
)

func openStore(t *testing.T, volume store.Volume) *store.Store {
	t.Helper()
	opened, err := store.Open(store.Options{Volume: volume})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	return opened
}

func startAppend(t *testing.T, target *store.Store, lane record.Lane, number uint64, size int) <-chan error {
	t.Helper()
	batch := record.Batch(record.Append(record.NewBatch(nil), record.Record{Type: record.Wire, Payload: make([]byte, size)}))
	batch.Seal(record.BatchID{Number: number})
	result := make(chan error, 1)
	if err := target.Append(t.Context(), lane, batch, func(err error) { result <- err }); err != nil {
		t.Fatal(err)
	}
	return result
}

func scanBatches(t *testing.T, source *store.Store) (batches record.BatchSet) {
	t.Helper()
	err := source.Scan(t.Context(), segment.Query{}, segment.Visitor{VisitEntry: func(entry segment.Entry) error {
		batches.Add(entry.Batch.ID())
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	return batches
}

func TestPowerLossKeepsAcknowledgedAndRecoveredBatches(t *testing.T) {
	for seed := range uint64(30) {
		random, volume := rand.New(rand.NewPCG(seed, 0)), capturetest.NewVolume()
		var promised record.BatchSet
		for round := range uint64(6) {
			current := openStore(t, volume)
			promised.AddSet(current.GetInventory())
			if lost := promised.Subtract(scanBatches(t, current)); !lost.IsEmpty() {
				t.Fatalf("seed %d, round %d: %d batches are lost", seed, round, lost.Len())
			}
			const batchCount = 40
			var results []<-chan error
			var survivor *capturetest.Volume
			crashIndex := random.Uint64N(batchCount)
			for index := range uint64(batchCount) {
				results = append(results, startAppend(t, current, record.Lane(random.IntN(2)), round*batchCount+index, random.IntN(3000)))
				if index == crashIndex {
					for len(results[index/2]) == 0 {
						runtime.Gosched()
					}
					survivor = volume.SimulatePowerLoss(random)
				}
			}
			for index, result := range results {
				if <-result == nil {
					promised.Add(record.BatchID{Number: round*batchCount + uint64(index)})
				}
			}
			current.Close()
			volume = survivor
		}
	}
}

func TestRecoverySyncsWhatAKilledProcessLeftInTheCache(t *testing.T) {
	volume := capturetest.NewVolume()
	volume.SyncGate.Close()
	defer volume.SyncGate.Open()
	startAppend(t, openStore(t, volume), record.Bulk, 0, 100_000)
	testenv.WaitUntil(t, "the batch is written", volume.SyncGate.HasWaiters)
	if count := openStore(t, volume).GetInventory().Len(); count != 1 {
		t.Fatalf("recovered %d batches, expected 1", count)
	}
	if count := openStore(t, volume.SimulatePowerLoss(rand.New(rand.NewPCG(1, 1)))).GetInventory().Len(); count != 1 {
		t.Fatalf("%d batches survived the power loss, expected 1", count)
	}
}

func TestQueuedBatchesShareOneSync(t *testing.T) {
	volume := capturetest.NewVolume()
	target := openStore(t, volume)
	volume.SyncGate.Close()
	last := startAppend(t, target, record.Interactive, 0, 100)
	testenv.WaitUntil(t, "the first sync blocks", volume.SyncGate.HasWaiters)
	for number := range uint64(50) {
		last = startAppend(t, target, record.Interactive, 1+number, 100)
	}
	volume.SyncGate.Open()
	if err := <-last; err != nil || volume.CountSyncs() != 2 {
		t.Fatalf("51 batches took %d syncs, expected 2; error %v", volume.CountSyncs(), err)
	}
}

func TestFailedSyncIsNeverCounted(t *testing.T) {
	volume := capturetest.NewVolume()
	target := openStore(t, volume)
	if err := <-startAppend(t, target, record.Bulk, 0, 100); err != nil {
		t.Fatal(err)
	}
	volume.SetSyncError(syscall.EIO)
	if err := <-startAppend(t, target, record.Bulk, 1, 100); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	volume.SetSyncError(nil)
	testenv.WaitUntil(t, "the store accepts writes", func() bool { return <-startAppend(t, target, record.Bulk, 2, 100) == nil })
	ids, _, _ := segment.List(volume)
	if batches := scanBatches(t, target); batches.Len() != 2 || batches.Contains(record.BatchID{Number: 1}) || len(ids) != 2 {
		t.Fatalf("the store has %d batches in %d segments, expected batches 0 and 2 in one segment each", batches.Len(), len(ids))
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	volume := capturetest.NewVolume()
	first := openStore(t, volume)
	if err := <-startAppend(t, first, record.Bulk, 0, 100); err != nil {
		t.Fatal(err)
	}
	first.Close()
	if !volume.CorruptData([]byte(`"extents"`)) {
		t.Fatal("there is no index")
	}
	if count := scanBatches(t, openStore(t, volume)).Len(); count != 1 {
		t.Fatalf("read %d batches, expected 1", count)
	}
}

func TestBulkIsRefusedBeforeKeystrokes(t *testing.T) {
	volume := capturetest.NewVolume()
	volume.SetFreeBytes(capturetest.VolumeSize * 15 / 1000)
	target := openStore(t, volume)
	if err := <-startAppend(t, target, record.Bulk, 0, 100); !errors.Is(err, store.ErrFull) {
		t.Errorf("bulk error is %v, expected ErrFull", err)
	}
	if err := <-startAppend(t, target, record.Interactive, 1, 100); err != nil {
		t.Errorf("interactive error is %v", err)
	}
}

// unreadableFiles is a volume whose directory works, and whose existing files do not.
type unreadableFiles struct{ store.Volume }

func (v unreadableFiles) Stat(name string) (fs.FileInfo, error) { return fs.Stat(v.Volume, name) }

func (v unreadableFiles) Open(name string) (fs.File, error) {
	if _, err := v.Stat(name); err == nil && name != "." {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EIO}
	}
	return v.Volume.Open(name)
}

func TestUnreadableFilesDoNotPreventAStart(t *testing.T) {
	volume := capturetest.NewVolume()
	first := openStore(t, volume)
	testenv.RequireNoError(t, errors.Join(<-startAppend(t, first, record.Bulk, 0, 100), first.SaveManifest(store.Manifest{})))
	_, err := store.LoadManifest(unreadableFiles{volume})
	testenv.RequireNoError(t, err)
	if during, after := openStore(t, unreadableFiles{volume}).GetInventory().Len(), openStore(t, volume).GetInventory().Len(); during != 0 || after != 1 {
		t.Errorf("the store has %d batches during the fault and %d after it, expected 0 and 1", during, after)
	}
}
