package visit

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/testenv"
)

// copiedFile copies its content to directory at each sync.
type copiedFile struct {
	*os.File
	directory string
}

func (f copiedFile) Sync() error {
	content, err := os.ReadFile(f.Name())
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(f.directory, filepath.Base(f.Name())), content, 0o600)
}

func TestConfirmedChangeSurvivesAPowerLossOfAllOwners(t *testing.T) {
	for _, ownerCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			c, syncedPaths := newTestCluster(ownerCount), map[string]string{}
			for name, d := range c.directories {
				path := t.TempDir()
				for _, suffix := range []string{".0", ".1"} { // An earlier loss has left incomplete entries.
					testenv.RequireNoError(t, os.WriteFile(filepath.Join(path, storeFileName+suffix), []byte(`{"key":`), 0o600))
				}
				defer d.OpenStore(path)()
				syncedPaths[name] = t.TempDir()
				d.store.log.mutex.Lock()
				d.store.log.current.file = copiedFile{d.store.log.current.file.(atomicfile.LinkedFile).File, syncedPaths[name]}
				d.store.log.mutex.Unlock()
			}
			c.publishSlot(1)
			for name, path := range syncedPaths {
				restarted := NewDirectory(returnTTL)
				defer restarted.OpenStore(path)()
				c.replaceAgent(name, restarted)
			}
			c.expectSlot(t, 1, testSlot)
		})
	}
}

func TestDamagedStoreIsReplaced(t *testing.T) {
	for _, size := range []int{0, 100, os.Getpagesize(), 2*os.Getpagesize() - 1, 2 * os.Getpagesize()} {
		for _, isZeroFilled := range []bool{false, true} {
			directory := t.TempDir()
			path := filepath.Join(directory, storeFileName)
			NewDirectory(returnTTL).OpenStore(directory)()
			testenv.RequireNoError(t, os.Truncate(path, int64(size)))
			if isZeroFilled {
				testenv.RequireNoError(t, os.Truncate(path, 1<<20))
			}
			restarted := NewDirectory(returnTTL)
			if restarted.OpenStore(directory)(); restarted.CheckStore() != nil {
				t.Errorf("a store with %d intact bytes was not replaced", size)
			}
		}
	}
}

func editDatabase(t *testing.T, nodeDirectory string, change func(*bbolt.Tx) error) {
	database, err := bbolt.Open(filepath.Join(nodeDirectory, storeFileName), 0o600, nil)
	testenv.RequireNoError(t, err)
	defer database.Close()
	testenv.RequireNoError(t, database.Update(change))
}

func TestStoreWithARecordThatDoesNotDecodeIsReplaced(t *testing.T) {
	for _, record := range []string{`{"key":`, `{"key":7}`, `{"key":{"Source":"198.18"}}`} {
		directory := t.TempDir()
		NewDirectory(returnTTL).OpenStore(directory)()
		editDatabase(t, directory, func(transaction *bbolt.Tx) error {
			return transaction.Bucket(bucketName).Put([]byte("key"), []byte(record))
		})
		restarted := NewDirectory(returnTTL)
		if restarted.OpenStore(directory)(); restarted.CheckStore() != nil || isMissing(filepath.Join(directory, storeFileName+".damaged")) {
			t.Errorf("a store with the record %s was not replaced", record)
		}
	}
}

func TestStoreOpensWithoutAVersionAndRefusesALaterOne(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(1)
		closeStore := c.directories["agent-0"].OpenStore(path)
		c.publishSlot(1)
		closeStore()
		editDatabase(t, path, func(transaction *bbolt.Tx) error { return transaction.DeleteBucket(formatBucketName) })
		restarted := NewDirectory(returnTTL)
		defer restarted.OpenStore(path)()
		c.replaceAgent("agent-0", restarted)
		c.expectSlot(t, 1, testSlot)
	})
	editDatabase(t, path, func(transaction *bbolt.Tx) error {
		return transaction.Bucket(formatBucketName).Put(versionKey, []byte("4"))
	})
	d := NewDirectory(returnTTL)
	defer d.OpenStore(path)()
	if _, err := d.Join(newBinding(0)).Read(); err == nil || d.CheckStore() == nil {
		t.Error("an owner with a store of version 3 answers or is ready")
	}
}

func TestStoreClosesAfterDamageToItsOpenFile(t *testing.T) {
	directory, d := t.TempDir(), NewDirectory(returnTTL)
	closeStore := d.OpenStore(directory)
	path := filepath.Join(directory, storeFileName)
	testenv.RequireNoError(t, os.Truncate(path, int64(2*os.Getpagesize())))
	testenv.RequireNoError(t, os.Truncate(path, 1<<20))
	sendRequest(t, d, request{Promise: ballot{Number: 2}})
	testenv.WaitUntil(t, "a transaction has failed", func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		return d.watch.repairRequestCount > 0
	})
	var isClosed atomic.Bool
	go func() {
		closeStore()
		isClosed.Store(true)
	}()
	testenv.WaitUntil(t, "the store has closed", isClosed.Load)
}
