package visit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/boltfile"
)

// storeVersion covers the database, the change log and the blobs. A database without one has
// version 1, whose records are valid: one with a writer is dirty, and none has a log. Those of version 2
// are valid too, and have no State.Changes. A build that ignored those would restore an older state.
const storeVersion = "3"

// nextSuffix names a file until it replaces the one without that suffix.
const nextSuffix = ".next"

var (
	bucketName, formatBucketName = []byte("visits"), []byte("format")
	versionKey, identityKey      = []byte("version"), []byte("identity")
)

var errDamagedEntry = errors.New("a record does not decode")

type storedEntry struct {
	Key        Key       `json:"key"`
	Record     Record    `json:"record"`
	Promise    ballot    `json:"promise,omitzero"`
	ExpiryTime time.Time `json:"expiry_time"`
	// DepartureTime is the time from which a raised return_ttl counts. Earlier builds omit it.
	DepartureTime time.Time `json:"departure_time,omitzero"`
	// IsInterrupted is the value of entry.isInterrupted after a restart.
	IsInterrupted bool `json:"interrupted,omitempty"`
}

// databaseContent is all of a database, or the changes of one transaction.
type databaseContent struct {
	entries []storedEntry
	// identity is empty while the owner may lack something.
	identity string
}

func isDamage(err error) bool { return boltfile.IsDamage(err) || errors.Is(err, errDamagedEntry) }

// readDatabase writes nothing, so it works on a full or read-only disk. With an error for
// which isDamage is true, it returns the entries that it could read.
func readDatabase(path string) (content databaseContent, err error) {
	if info, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 {
		return content, nil
	}
	database, err := boltfile.Open(path, bbolt.Options{Timeout: time.Second, ReadOnly: true})
	if err != nil {
		return content, err
	}
	defer database.Close()
	err = boltfile.CatchCorruption(func() error { return database.View(content.readBuckets) })
	return content, err
}

func (c *databaseContent) readBuckets(transaction *bbolt.Tx) (damage error) {
	if format := transaction.Bucket(formatBucketName); format != nil {
		if version := format.Get(versionKey); version != nil && !slices.Contains([]string{"1", "2", storeVersion}, string(version)) {
			return fmt.Errorf("the format version is %q, expected %q", version, storeVersion)
		}
		c.identity = string(format.Get(identityKey))
	}
	bucket := transaction.Bucket(bucketName)
	if bucket == nil {
		return nil
	}
	cursor := bucket.Cursor()
	for name, encoded := cursor.First(); name != nil; name, encoded = cursor.Next() {
		var stored storedEntry
		if json.Unmarshal(encoded, &stored) == nil {
			c.entries = append(c.entries, stored)
		} else {
			damage = errDamagedEntry
		}
	}
	return damage
}

// createDatabase replaces the file at path by one with content, and returns that open. It keeps a damaged file.
func createDatabase(path string, content databaseContent, isDamaged bool) (*bbolt.DB, error) {
	if err := os.RemoveAll(path + nextSuffix); err != nil {
		return nil, err
	}
	defer os.Remove(path + nextSuffix) // It must not take space after an error.
	database, err := boltfile.Open(path+nextSuffix, bbolt.Options{Timeout: time.Second})
	if err != nil {
		return nil, err
	}
	if err = updateDatabase(database, content); err == nil && isDamaged && !isMissing(path) {
		err = os.Rename(path, path+".damaged")
	}
	if err == nil {
		err = errors.Join(os.Rename(path+nextSuffix, path), atomicfile.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return database, nil
}

// updateDatabase deletes each of the entries that has neither a promise nor passwords.
func updateDatabase(database *bbolt.DB, changes databaseContent) error {
	entries := map[string]*storedEntry{}
	for index, stored := range changes.entries {
		entries[fmt.Sprint(stored.Key)] = &changes.entries[index]
	}
	return boltfile.Update(database, func(transaction *bbolt.Tx) error {
		format, formatErr := transaction.CreateBucketIfNotExists(formatBucketName)
		bucket, err := transaction.CreateBucketIfNotExists(bucketName)
		if err = errors.Join(formatErr, err); err != nil {
			return err
		}
		err = errors.Join(format.Put(versionKey, []byte(storeVersion)), format.Put(identityKey, []byte(changes.identity)))
		// bbolt splits a page only at the commit, so insertions in another order take quadratic time.
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			if entries[name].Promise == (ballot{}) && len(entries[name].Record.Attempts) == 0 {
				err = errors.Join(err, bucket.Delete([]byte(name)))
				continue
			}
			encoded, encodeErr := json.Marshal(entries[name])
			err = errors.Join(err, encodeErr, bucket.Put([]byte(name), encoded))
		}
		return err
	})
}
