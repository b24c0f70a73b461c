package visit

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// modelDisk is the change log and the blobs of an owner, and knows which of their bytes are synced.
type modelDisk struct {
	memoryDisk
	log modelLogFile
	// syncedSizes maps each *memoryFile to an int.
	syncedSizes sync.Map
	waitForSync func()
	// fault is the zero diskFault while the disk works.
	fault atomic.Int32
}

type diskFault = int32

const (
	// faultFull stores only the first half of each write.
	faultFull diskFault = iota + 1
	// faultSync replaces the unsynced bytes of a file by zeros at each sync.
	faultSync
)

// modelFile is an open file of a modelDisk.
type modelFile struct {
	*memoryFile
	disk *modelDisk
}

type modelLogFile struct{ modelFile }

func (f modelFile) getSize() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.data)
}

func (f modelFile) Sync() error {
	size := f.getSize()
	f.disk.waitForSync()
	if f.disk.fault.Load() == faultSync {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		clear(f.data[f.getSyncedSize():])
		return syscall.EIO
	}
	f.markSynced(size)
	return nil
}

func (f modelFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.fault.Load() == faultFull {
		count, _ := f.memoryFile.WriteAt(data[:len(data)/2], offset) // Memory does not fail.
		return count, syscall.ENOSPC
	}
	return f.memoryFile.WriteAt(data, offset)
}

func (f modelFile) markSynced(size int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.disk.syncedSizes.Store(f.memoryFile, max(size, f.getSyncedSize()))
}

func (f modelFile) getSyncedSize() int {
	size, _ := f.disk.syncedSizes.LoadOrStore(f.memoryFile, 0)
	return size.(int)
}

func (f modelFile) readSynced() []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.data[:f.getSyncedSize()])
}

func (f modelLogFile) Write(data []byte) (int, error) { return f.WriteAt(data, int64(f.getSize())) }

func (d *modelDisk) openFile(name blobName, flag int) (blobFile, error) {
	file, err := d.memoryDisk.openFile(name, flag)
	if err != nil {
		return nil, err
	}
	return modelFile{file.(*memoryFile), d}, nil
}

func (d *memoryDisk) getFiles() *sync.Map { return &d.files }

func getBlobFiles(d *Directory) *sync.Map {
	return d.disk.(interface{ getFiles() *sync.Map }).getFiles()
}

// waitForSync takes no time under a fixed latency, with which tests count round trips.
func (c *modelCluster) waitForSync() {
	var isRandom bool
	if c.update(func() { isRandom = c.latency == 0 }); isRandom {
		c.sleepUpTo(4 * time.Millisecond)
	}
}

// attachDisk gives d, which has no member yet, a modelDisk on which its present state is synced.
func (c *modelCluster) attachDisk(d *Directory) *Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	disk := &modelDisk{waitForSync: c.waitForSync}
	disk.rewriteLogLocked(d)
	for name, file := range getBlobFiles(d).Range {
		disk.files.Store(name, file)
		disk.syncedSizes.Store(file, len(file.(*memoryFile).data))
	}
	d.disk, d.store = disk, &store{changedKeys: map[Key]struct{}{}, changed: make(signal, 1)}
	d.store.log.setFile(disk.log)
	return d
}

// rewriteLogLocked starts a log in which the present entries of source are synced.
func (d *modelDisk) rewriteLogLocked(source *Directory) {
	d.log = modelLogFile{modelFile{&memoryFile{}, d}}
	for key := range source.entries {
		d.log.data = append(d.log.data, encodeEntries(source.buildStoredEntryLocked(key))...)
	}
	d.log.markSynced(d.log.getSize())
}

func (d *Directory) hasAllRecords() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.recovery.isComplete()
}

// loadSyncedState returns the directory that a process would load after d's machine has lost power.
func loadSyncedState(d *Directory) *Directory {
	disk, loaded := d.disk.(*modelDisk), NewDirectory(d.returnTTL)
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	loaded.recovery.Phase = recoveryOutdated
	for _, stored := range decodeEntries(disk.log.readSynced()) {
		loaded.loadEntryLocked(stored)
	}
	for name, file := range disk.files.Range {
		if data := (modelFile{file.(*memoryFile), disk}).readSynced(); len(data) > 0 {
			addBlobCopyLocked(loaded, name.(blobName), data)
		}
	}
	return loaded
}

// copyDisk returns the directory that a process would load from a copy of d's files.
func copyDisk(d *Directory, phase recoveryPhase) *Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	loaded := NewDirectory(d.returnTTL)
	loaded.mutex.Lock()
	defer loaded.mutex.Unlock()
	if loaded.recovery.Phase = recoveryOutdated; d.recovery.isComplete() || d.recovery.Phase == recoveryIntact {
		loaded.recovery.Phase = phase
	}
	for key, e := range d.entries {
		loaded.loadEntryLocked(storedEntry{Key: key, Record: e.record, Promise: e.promise, ExpiryTime: time.Now().Add(d.returnTTL), DepartureTime: time.Now()})
		for id, stored := range e.blobs {
			if file, found := getBlobFiles(d).Load(blobName{key, id}); found {
				data, _ := io.ReadAll(io.NewSectionReader(file.(*memoryFile), 0, stored.size)) // Memory does not fail.
				addBlobCopyLocked(loaded, blobName{key, id}, data)
			}
		}
	}
	return loaded
}

func addBlobCopyLocked(d *Directory, name blobName, data []byte) {
	getBlobFiles(d).Store(name, &memoryFile{data: data})
	e := d.ensureEntryLocked(name.key)
	e.addBlob(name.id, newSyncedBlob(int64(len(data))))
	d.updateExpiryLocked(e)
}

// freezeDisk returns an argument for loadSyncedState that has d's present files, and its saved entries.
func freezeDisk(d *Directory) *Directory {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	frozen := &modelDisk{}
	frozen.rewriteLogLocked(d)
	for name, file := range getBlobFiles(d).Range {
		data := modelFile{file.(*memoryFile), d.disk.(*modelDisk)}.readSynced()
		copied := &memoryFile{data: data}
		frozen.files.Store(name, copied)
		frozen.syncedSizes.Store(copied, len(data))
	}
	return &Directory{disk: frozen, returnTTL: d.returnTTL}
}
