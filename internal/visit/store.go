package visit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/filelock"
)

const (
	storeFileName = "visits.db"
	// hangTimeout is the duration of a save after which the disk counts as failed.
	hangTimeout = 30 * time.Second
)

// store lets a Directory outlive its process and a loss of power. An owner reports a record or
// a promise only once the log has synced it, so one whose log fails is no part of a majority.
// The directory's mutex guards all fields but log.
type store struct {
	log         changeLog
	changedKeys map[Key]struct{}
	changed     signal
	// isUnread is set until the files of the previous process are loaded. The owner answers nobody meanwhile.
	isUnread bool
	// failure is the first error since the files were last written anew.
	failure error
	// saveTime is zero unless a save is in progress.
	saveTime time.Time
}

// OpenStore loads the visits that are saved in nodeDirectory, and saves all changes
// there until closeStore is called. It must precede Join. After an error, which CheckStore
// reports, the store tries again by itself.
func (d *Directory) OpenStore(nodeDirectory string) (closeStore func()) {
	disk := blobDirectory(filepath.Join(nodeDirectory, blobDirectoryName))
	d.mutex.Lock()
	d.disk, d.store = disk, &store{changedKeys: map[Key]struct{}{}, changed: make(signal, 1), isUnread: true}
	d.mutex.Unlock()
	s := &saver{directory: d, path: filepath.Join(nodeDirectory, storeFileName), disk: disk}
	s.saveChanges(false)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.run(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

// CheckStore returns why the owner's files cannot be read or written, or soon cannot.
func (d *Directory) CheckStore() error {
	d.mutex.Lock()
	err, disk := d.checkStoreLocked(), d.disk
	d.mutex.Unlock()
	if path, isOnDisk := disk.(blobDirectory); err == nil && isOnDisk {
		return atomicfile.CheckSpace(string(path), logReserve)
	}
	return err
}

func (d *Directory) checkStoreLocked() error {
	switch s := d.store; {
	case s == nil:
		return nil
	case s.failure != nil:
		return fmt.Errorf("the store of visits has failed: %w", s.failure)
	case !s.saveTime.IsZero() && time.Since(s.saveTime) > hangTimeout:
		return fmt.Errorf("the store of visits has not completed a write for %s", hangTimeout)
	}
	return nil
}

// setFailureLocked follows each failed write or sync, and with nil the end of a failure. Both start a repair,
// which copies the owner's blobs to others, or gives the owner what it has missed.
func (d *Directory) setFailureLocked(err error) {
	if d.store == nil || (err == nil) == (d.store.failure == nil) {
		return
	}
	if d.store.failure = err; err != nil {
		slog.Error("the store of visits has failed", "error", err)
	} else {
		slog.Info("the store of visits works again")
	}
	d.store.changed.notify()
	d.requestRepairLocked()
}

// reportFailure returns err, which is the result of a write or sync of a blob.
func (d *Directory) reportFailure(err error) error {
	if err != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.setFailureLocked(err)
	}
	return err
}

// isStoreUnread reports whether the owner has a store, but does not know its content.
func (d *Directory) isStoreUnread() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.store != nil && d.store.isUnread
}

// lockBlobDirectory creates the directory if necessary, and keeps other processes from using the store.
func lockBlobDirectory(disk blobDirectory) (*os.File, error) {
	if err := atomicfile.CreateDirectories(string(disk), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(string(disk))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another node may have as its directory: %w", filepath.Dir(string(disk)), err), lock.Close())
	}
	return lock, nil
}

// loadFiles changes nothing unless it succeeds.
func (s *saver) loadFiles() error {
	lock, err := lockBlobDirectory(s.disk)
	if err != nil {
		return err
	}
	sizes, blobsErr := s.disk.listFiles()
	logged, logErr := readLogFiles(s.path)
	content, err := readDatabase(s.path)
	if s.isDamaged = isDamage(err); s.isDamaged {
		slog.Error("replacing a damaged store of visits", "path", s.path, "error", err)
		content.identity, err = "", nil
	}
	if err = errors.Join(err, blobsErr, logErr); err != nil {
		filelock.Release(lock)
		return err
	}
	phase := recoveryOutdated
	if s.isDamaged || isMissing(s.path) {
		phase = recoveryBlank
	} else if content.identity != "" && content.identity == readIdentity(s.path+identitySuffix) {
		phase = recoveryIntact
	}
	s.lock = lock
	s.directory.loadState(phase, sizes, append(content.entries, logged...))
	return nil
}

func (d *Directory) loadState(phase recoveryPhase, blobSizes map[blobName]int64, entries []storedEntry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, size := range blobSizes {
		e := d.ensureEntryLocked(name.key)
		e.addBlob(name.id, newSyncedBlob(size))
		d.updateExpiryLocked(e)
	}
	for _, stored := range entries {
		d.loadEntryLocked(stored)
	}
	d.markLoadedOrphansLocked()
	d.recovery.Phase, d.startTime, d.store.isUnread = phase, time.Now(), false
	d.restartErasureWaitLocked()
	d.usage.capacity = d.disk.measureCapacity(d.usage.totalBytes)
}

// loadEntryLocked leaves the entry to be logged again, since the previous process may have failed to sync it.
func (d *Directory) loadEntryLocked(stored storedEntry) {
	e := d.ensureEntryLocked(stored.Key)
	if stored.Record.Ballot.isAbove(e.record.Ballot) {
		e.copiedBallot = stored.Record.Ballot
		d.stopExpiryLocked(e)
	} else if e.record.isEmpty() && !stored.Record.isEmpty() {
		d.stopExpiryLocked(e)
	}
	e.record = mergeRecords(e.record, stored.Record)
	e.promise = getHigherBallot(e.promise, getHigherBallot(stored.Promise, stored.Record.Ballot))
	e.isInterrupted = e.isInterrupted || stored.IsInterrupted
	d.usage.updateEntry(e)
	if e.expiry != nil {
		return
	}
	remaining := time.Until(stored.ExpiryTime)
	d.startExpiryLocked(e, min(remaining, e.record.getLifetime(d.returnTTL)))
	if remaining <= 0 {
		e.departureTime = time.Time{} // The other owners may have ended the visit.
	} else if stored.DepartureTime.Before(e.departureTime) {
		e.departureTime = stored.DepartureTime
	}
}

// logRecordLocked must succeed before e's record and promise are reported to a member. It releases the mutex meanwhile.
func (d *Directory) logRecordLocked(e *entry) error {
	accepted := listAccepted(e.record.Attempts) // A rejected password costs no sync.
	if d.store == nil || !e.record.Ballot.isAbove(e.loggedBallot) && !e.promise.isAbove(e.loggedPromise) && !lacksAttempts(e.loggedAttempts, accepted) {
		return nil
	}
	stored := storedEntry{Key: e.key, Record: e.record, Promise: e.promise, ExpiryTime: time.Now().Add(e.record.getLifetime(d.returnTTL)), DepartureTime: time.Now()}
	stored.IsInterrupted = e.isInterruptedByRestart()
	if err := d.logEntriesLocked(stored); err != nil {
		return fmt.Errorf("store the visit: %w", err)
	}
	e.loggedBallot, e.loggedPromise = getHigherBallot(e.loggedBallot, stored.Record.Ballot), getHigherBallot(e.loggedPromise, stored.Promise)
	e.loggedAttempts = mergeAttempts(e.loggedAttempts, accepted)
	return nil
}

// logEntriesLocked releases the mutex until entries are synced.
func (d *Directory) logEntriesLocked(entries ...storedEntry) error {
	if d.store == nil {
		return nil
	}
	d.mutex.Unlock()
	err := d.store.log.appendEntries(entries...)
	if d.mutex.Lock(); err != nil {
		d.setFailureLocked(err)
	}
	return err
}

// markChanged accepts a nil store.
func (s *store) markChanged(key Key) {
	if s == nil {
		return
	}
	s.changedKeys[key] = struct{}{}
	s.changed.notify()
}

// buildStoredEntryLocked returns an entry without a promise for a visit that has ended, and then without passwords.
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
		stored.Record, stored.Promise, stored.ExpiryTime = e.record, e.promise, time.Now().Add(renewalInterval+e.record.getLifetime(d.returnTTL))
		stored.DepartureTime = time.Now().Add(renewalInterval)
	}
	stored.IsInterrupted = e.isInterruptedByRestart()
	return stored
}
