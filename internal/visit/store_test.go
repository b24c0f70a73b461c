package visit

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"go.etcd.io/bbolt"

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
				for index, file := range d.store.log.files {
					d.store.log.files[index] = copiedFile{file.(*os.File), syncedPaths[name]}
				}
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
			if restarted.OpenStore(directory)(); restarted.store == nil {
				t.Errorf("a store with %d intact bytes was not replaced", size)
			}
		}
	}
}

func TestStoreWithARecordThatDoesNotDecodeIsReplaced(t *testing.T) {
	for _, record := range []string{`{"key":`, `{"key":7}`, `{"key":{"Source":"198.18"}}`} {
		directory, d := t.TempDir(), NewDirectory(returnTTL)
		closeStore := d.OpenStore(directory)
		testenv.RequireNoError(t, d.store.updateDatabase(func(transaction *bbolt.Tx) error {
			return transaction.Bucket(bucketName).Put([]byte("key"), []byte(record))
		}))
		closeStore()
		restarted := NewDirectory(returnTTL)
		if restarted.OpenStore(directory)(); restarted.store == nil {
			t.Errorf("a store with the record %s was not replaced", record)
		}
	}
}

func TestStoreOpensWithoutAVersionAndRefusesALaterOne(t *testing.T) {
	path := t.TempDir()
	updateDatabase := func(change func(*bbolt.Tx) error) {
		database, err := bbolt.Open(filepath.Join(path, storeFileName), 0o600, nil)
		testenv.RequireNoError(t, err)
		defer database.Close()
		testenv.RequireNoError(t, database.Update(change))
	}
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(1)
		closeStore := c.directories["agent-0"].OpenStore(path)
		c.publishSlot(1)
		closeStore()
		updateDatabase(func(transaction *bbolt.Tx) error { return transaction.DeleteBucket(formatBucketName) })
		restarted := NewDirectory(returnTTL)
		defer restarted.OpenStore(path)()
		c.replaceAgent("agent-0", restarted)
		c.expectSlot(t, 1, testSlot)
	})
	updateDatabase(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(formatBucketName).Put(versionKey, []byte("3"))
	})
	if NewDirectory(returnTTL).loadStore(filepath.Join(path, storeFileName)) == nil {
		t.Error("a store of version 3 was loaded")
	}
}

func TestStoreClosesAfterDamageToItsOpenFile(t *testing.T) {
	directory, d := t.TempDir(), NewDirectory(returnTTL)
	closeStore := d.OpenStore(directory)
	path := filepath.Join(directory, storeFileName)
	testenv.RequireNoError(t, os.Truncate(path, int64(2*os.Getpagesize())))
	testenv.RequireNoError(t, os.Truncate(path, 1<<20))
	if d.store.updateDatabase(checkStoreVersion) == nil {
		t.Fatal("a damaged file accepted a commit")
	}
	var isClosed atomic.Bool
	go func() {
		closeStore()
		isClosed.Store(true)
	}()
	testenv.WaitUntil(t, "the store has closed", isClosed.Load)
}
