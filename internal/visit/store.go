package visit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/boltfile"
	"decoysplice/internal/base/sleep"
)

const (
	storeFileName = "visits.db"
	// saveInterval spaces the transactions of a store, which may share its disk with the capture log.
	saveInterval = 200 * time.Millisecond
	// saveRetryInterval follows an error.
	saveRetryInterval = 5 * time.Second
	// renewalInterval is the period in which visits with connections get a new expiry time.
	renewalInterval = 30 * time.Second
)

// storeVersion covers the database, the change log and the blobs. A database without one has
// version 1, whose records are valid: one with a writer is dirty, and none has a log.
const storeVersion = "2"

var (
	bucketName, formatBucketName = []byte("visits"), []byte("format")
	versionKey, identityKey      = []byte("version"), []byte("identity")
)

var errDamagedEntry = errors.New("a record does not decode")

// store lets a Directory outlive its process and a loss of power.
// The directory's mutex guards changedKeys.
type store struct {
	database    *bbolt.DB
	log         changeLog
	changedKeys map[Key]struct{}
	changed     signal
	// identity is saved only while the owner lacks nothing.
	identity string
}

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

// OpenStore loads the visits that are saved in nodeDirectory, and saves all changes
// there until closeStore is called. It must precede Join. If the file cannot be
// used, the visits rely on their other owners after a restart.
func (d *Directory) OpenStore(nodeDirectory string) (closeStore func()) {
	path := filepath.Join(nodeDirectory, storeFileName)
	if !isMissing(path) {
		d.recovery.Phase = recoveryOutdated
	}
	err := d.loadBlobs(blobDirectory(filepath.Join(nodeDirectory, blobDirectoryName)))
	if err == nil {
		err = d.loadStore(path)
	}
	if boltfile.IsDamage(err) || errors.Is(err, errDamagedEntry) {
		slog.Error("replacing a damaged store of visits", "path", path, "error", err)
		if err = os.Rename(path, path+".damaged"); err == nil {
			err = d.loadStore(path)
		}
	}
	if err != nil {
		slog.Error("visits are kept only in memory", "path", path, "error", err)
		return func() {}
	}
	d.markLoadedOrphans()
	ctx, cancel := context.WithCancel(context.Background())
	var saver sync.WaitGroup
	saver.Go(func() { d.saveChanges(ctx) })
	return func() {
		cancel()
		saver.Wait()
	}
}

func (d *Directory) loadBlobs(disk blobDirectory) error {
	sizes, err := disk.listFiles()
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.disk = disk
	for name, size := range sizes {
		e := d.ensureEntryLocked(name.key)
		e.addBlob(name.id, &storedBlob{size: size, isConfirmed: true})
		d.updateExpiryLocked(e)
	}
	d.usage.capacity = disk.measureCapacity(d.usage.totalBytes)
	return nil
}

func (s *store) updateDatabase(change func(*bbolt.Tx) error) error {
	return boltfile.Update(s.database, change)
}

func (d *Directory) loadStore(path string) error {
	database, err := boltfile.Open(path, bbolt.Options{Timeout: time.Second})
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.store = &store{database: database, changedKeys: map[Key]struct{}{}, changed: make(signal, 1)}
	var isIntact, isDamaged bool
	err = d.store.updateDatabase(func(transaction *bbolt.Tx) (err error) {
		if err := checkStoreVersion(transaction); err != nil {
			return err
		}
		saved := string(transaction.Bucket(formatBucketName).Get(identityKey))
		isIntact = saved != "" && saved == readIdentity(path+identitySuffix)
		if d.store.identity, err = renewIdentity(path + identitySuffix); err != nil {
			return err
		}
		if err := d.store.saveIdentity(transaction, isIntact); err != nil {
			return err
		}
		bucket, err := transaction.CreateBucketIfNotExists(bucketName)
		if err != nil {
			return err
		}
		return bucket.ForEach(func(_, encoded []byte) error {
			var stored storedEntry
			if err := json.Unmarshal(encoded, &stored); err != nil {
				isDamaged = true
			} else {
				d.loadEntryLocked(stored)
			}
			return nil
		})
	})
	if err == nil && isDamaged {
		err = errDamagedEntry
	}
	if err == nil {
		err = d.store.log.open(path, d.loadEntryLocked)
	}
	if err != nil {
		d.store = nil
		return errors.Join(err, database.Close())
	}
	if isIntact {
		d.recovery.Phase = recoveryIntact
	}
	return nil
}

func (s *store) saveIdentity(transaction *bbolt.Tx, isComplete bool) error {
	if !isComplete {
		return nil
	}
	return transaction.Bucket(formatBucketName).Put(identityKey, []byte(s.identity))
}

func checkStoreVersion(transaction *bbolt.Tx) error {
	format, err := transaction.CreateBucketIfNotExists(formatBucketName)
	if err != nil {
		return err
	}
	if version := format.Get(versionKey); version != nil && string(version) != "1" && string(version) != storeVersion {
		return fmt.Errorf("the format version is %q, expected %q", version, storeVersion)
	}
	return format.Put(versionKey, []byte(storeVersion))
}

func (d *Directory) loadEntryLocked(stored storedEntry) {
	e := d.ensureEntryLocked(stored.Key)
	if stored.Record.Ballot.isAbove(e.record.Ballot) {
		e.record, e.loggedBallot, e.copiedBallot = stored.Record, stored.Record.Ballot, stored.Record.Ballot
		d.stopExpiryLocked(e)
	}
	e.promise = getHigherBallot(e.promise, getHigherBallot(stored.Promise, stored.Record.Ballot))
	e.isInterrupted = e.isInterrupted || stored.IsInterrupted
	d.store.markChanged(e.key)
	d.usage.updateEntry(e)
	if e.expiry != nil {
		return
	}
	remaining := time.Until(stored.ExpiryTime)
	d.startExpiryLocked(e, min(remaining, d.returnTTL))
	if remaining <= 0 {
		e.departureTime = time.Time{} // The other owners may have ended the visit.
	} else if stored.DepartureTime.Before(e.departureTime) {
		e.departureTime = stored.DepartureTime
	}
}

// logRecordLocked precedes the report of e's record and promise to a member. It releases the mutex meanwhile.
func (d *Directory) logRecordLocked(e *entry) {
	if d.store == nil || !e.record.Ballot.isAbove(e.loggedBallot) && !e.promise.isAbove(e.loggedPromise) {
		return
	}
	stored := storedEntry{Key: e.key, Record: e.record, Promise: e.promise, ExpiryTime: time.Now().Add(d.returnTTL), DepartureTime: time.Now()}
	stored.IsInterrupted = e.isInterruptedByRestart()
	d.logEntriesLocked(stored)
	e.loggedBallot, e.loggedPromise = getHigherBallot(e.loggedBallot, stored.Record.Ballot), getHigherBallot(e.loggedPromise, stored.Promise)
}

// logEntriesLocked releases the mutex until entries are synced.
func (d *Directory) logEntriesLocked(entries ...storedEntry) {
	if d.store == nil {
		return
	}
	d.mutex.Unlock()
	defer d.mutex.Lock()
	if d.store.log.appendEntries(entries...) != nil { // saveChanges reports a disk that fails.
		_ = os.Remove(d.store.database.Path() + identitySuffix) // An earlier failure may have removed it.
	}
}

// markChanged accepts a nil store.
func (s *store) markChanged(key Key) {
	if s == nil {
		return
	}
	s.changedKeys[key] = struct{}{}
	s.changed.notify()
}

func (d *Directory) saveChanges(ctx context.Context) {
	defer d.store.database.Close()
	defer func() { _ = d.store.log.close() }() // The database has its entries.
	renewals := time.NewTicker(renewalInterval)
	defer renewals.Stop()
	for isRunning := true; isRunning; sleep.For(ctx, saveInterval) {
		select {
		case <-d.store.changed:
		case <-renewals.C:
			d.markKeptVisits()
		case <-ctx.Done():
			isRunning = false
		}
		d.updateCapacity()
		isComplete := d.hasAllRecords() // The changes then include what a repair has brought.
		savedLog, changes := d.store.log.rotate(), d.takeChanges()
		if len(changes) == 0 {
			continue
		}
		err := d.store.updateDatabase(func(transaction *bbolt.Tx) error {
			return errors.Join(writeEntries(transaction.Bucket(bucketName), changes), d.store.saveIdentity(transaction, isComplete))
		})
		if err == nil {
			err = savedLog.Truncate(0)
		}
		if err != nil {
			slog.Error("changed visits were not saved", "path", d.store.database.Path(), "error", err)
			d.restoreChanges(changes)
			sleep.For(ctx, saveRetryInterval)
		}
	}
}

func (d *Directory) updateCapacity() {
	d.mutex.Lock()
	usedBytes := d.usage.totalBytes + d.orphans.totalBytes
	d.mutex.Unlock()
	capacity := d.disk.measureCapacity(usedBytes)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.usage.capacity = capacity
	d.trimOrphansLocked(d.isOverLimitLocked)
}

func (d *Directory) markKeptVisits() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key, e := range d.entries {
		if e.keeperCount > 0 && e.record.hasState() {
			d.store.markChanged(key)
		}
	}
}

func (d *Directory) takeChanges() (changes []storedEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for key := range d.store.changedKeys {
		changes = append(changes, d.buildStoredEntryLocked(key))
	}
	clear(d.store.changedKeys)
	return changes
}

// buildStoredEntryLocked returns an entry without a promise for a visit that has ended.
func (d *Directory) buildStoredEntryLocked(key Key) storedEntry {
	stored := storedEntry{Key: key}
	e := d.entries[key]
	switch {
	case e == nil:
		return stored
	case e.expiry != nil:
		stored.Record, stored.Promise, stored.ExpiryTime = e.record, e.promise, d.getExpiryTimeLocked(e)
		stored.DepartureTime = e.departureTime
	default:
		stored.Record, stored.Promise, stored.ExpiryTime = e.record, e.promise, time.Now().Add(renewalInterval+d.returnTTL)
		stored.DepartureTime = time.Now().Add(renewalInterval)
	}
	stored.IsInterrupted = e.isInterruptedByRestart()
	return stored
}

func (d *Directory) restoreChanges(changes []storedEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, stored := range changes {
		d.store.markChanged(stored.Key)
	}
}

func writeEntries(bucket *bbolt.Bucket, changes []storedEntry) (err error) {
	for _, stored := range changes {
		name := fmt.Append(nil, stored.Key)
		if stored.Promise == (ballot{}) {
			err = errors.Join(err, bucket.Delete(name))
			continue
		}
		encoded, encodeErr := json.Marshal(stored)
		err = errors.Join(err, encodeErr, bucket.Put(name, encoded))
	}
	return err
}
