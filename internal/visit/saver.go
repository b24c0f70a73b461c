package visit

import (
	"context"
	"errors"
	"os"
	"time"

	"go.etcd.io/bbolt"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/filelock"
	"decoysplice/internal/base/sleep"
)

const (
	// saveInterval spaces the transactions of a store, which may share its disk with the capture log.
	saveInterval = 200 * time.Millisecond
	// saveRetryLimit is the longest delay after an error.
	saveRetryLimit = 3 * time.Second
	// renewalInterval is the period in which visits with connections get a new expiry time.
	renewalInterval = 30 * time.Second
)

// saver owns the files of a store, and moves its changes from the log to the database.
//
// No file is written again after an error, since its content on the disk is then unknown. The directory
// has everything that the files have, so the saver writes new ones, as it does at its start.
type saver struct {
	directory *Directory
	path      string
	disk      blobDirectory
	// lock is nil until the files are loaded.
	lock *os.File
	// database is nil before the first save, and after an error.
	database *bbolt.DB
	// logIndex is that of the log's current file. The other one is obsolete after each save.
	logIndex int
	// identity is saved only while the owner lacks nothing.
	identity  string
	isDamaged bool
}

func (s *saver) run(ctx context.Context) {
	d := s.directory
	renewals := time.NewTicker(renewalInterval)
	defer renewals.Stop()
	retry := backoff.Backoff{Minimum: saveInterval, Maximum: saveRetryLimit}
	for isRunning := true; isRunning; {
		rotatesLog := true // That also tests the disk of an idle owner.
		select {
		case <-d.store.changed:
			rotatesLog = false
		case <-renewals.C:
			d.markKeptVisits()
		case <-ctx.Done():
			isRunning = false
		}
		if s.saveChanges(rotatesLog) {
			retry.RecordSuccess()
			sleep.For(ctx, saveInterval)
		} else {
			d.store.changed.notify()
			sleep.For(ctx, retry.RecordFailure())
		}
	}
	d.store.log.setFile(nil)
	s.closeDatabase()
	if s.lock != nil {
		filelock.Release(s.lock)
	}
}

func (s *saver) closeDatabase() {
	if s.database != nil {
		_ = s.database.Close() // Each transaction has had the result of its sync.
		s.database = nil
	}
}

// saveChanges sets or clears the store's failure.
func (s *saver) saveChanges(rotatesLog bool) (isSaved bool) {
	d := s.directory
	d.mutex.Lock()
	d.store.saveTime = time.Now()
	needsNewFiles := s.database == nil || d.store.failure != nil
	d.mutex.Unlock()
	var err error
	if needsNewFiles {
		err = s.replaceDatabase()
	}
	if size, logErr := d.store.log.getStatus(); err == nil {
		err = s.writeChanges(rotatesLog || needsNewFiles && logErr != nil || size >= logRotationSize)
	}
	d.updateCapacity()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.store.saveTime = (time.Time{}); err == nil {
		_, err = d.store.log.getStatus()
	}
	if err != nil || needsNewFiles {
		d.setFailureLocked(err)
	}
	return err == nil
}

func (s *saver) replaceDatabase() (err error) {
	if s.closeDatabase(); s.lock == nil {
		err = s.loadFiles()
	}
	if err == nil {
		// The directory is not created again, or an unmounted disk would be replaced by its mount point.
		err = atomicfile.ProbeDirectory(string(s.disk))
	}
	if err == nil && s.identity == "" {
		s.identity, err = renewIdentity(s.path + identitySuffix)
	}
	if err != nil {
		return err
	}
	if s.database, err = createDatabase(s.path, s.takeChanges(true), s.isDamaged); err == nil {
		s.isDamaged = false
	}
	return err
}

// writeChanges leaves the log's current file in use if it cannot create the next.
func (s *saver) writeChanges(rotatesLog bool) error {
	if rotatesLog {
		next, err := createLogFile(getLogPath(s.path, 1-s.logIndex))
		if err != nil {
			return err
		}
		s.logIndex = 1 - s.logIndex
		s.directory.store.log.setFile(next)
	}
	if changes := s.takeChanges(false); len(changes.entries) > 0 {
		if err := updateDatabase(s.database, changes); err != nil {
			return err
		}
	}
	if !rotatesLog {
		return nil
	}
	if _, err := os.Stat(s.path); err != nil { // A removed file still takes transactions.
		return err
	}
	if err := os.Remove(getLogPath(s.path, 1-s.logIndex)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// takeChanges returns the entries that have changed since the previous call, or all.
func (s *saver) takeChanges(includesAll bool) (changes databaseContent) {
	d := s.directory
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if includesAll {
		for key, e := range d.entries {
			if e.promise != (ballot{}) || len(e.record.Attempts) > 0 {
				d.store.changedKeys[key] = struct{}{}
			}
		}
	}
	changes.entries = make([]storedEntry, 0, len(d.store.changedKeys))
	for key := range d.store.changedKeys {
		changes.entries = append(changes.entries, d.buildStoredEntryLocked(key))
	}
	clear(d.store.changedKeys)
	if d.recovery.isComplete() || d.recovery.Phase == recoveryIntact {
		changes.identity = s.identity
	}
	return changes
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
