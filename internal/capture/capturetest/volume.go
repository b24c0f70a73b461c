package capturetest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing/fstest"

	"decoysplice/internal/capture/store"
)

const (
	// VolumeSize is the total size that a Volume reports.
	VolumeSize = 10 << 30
	sectorSize = 512
)

// Volume is a store.Volume in memory that distinguishes synced from unsynced
// data and injects faults. It is safe for concurrent use.
type Volume struct {
	// SyncGate blocks File.Sync while it is closed, as a hung disk does.
	SyncGate Gate

	mutex     sync.Mutex
	files     map[string]*file
	freeBytes int64
	syncErr   error
	syncCount int
	openErr   error
	// badReadCount is the number of reads of segments that will fail.
	badReadCount atomic.Int64
}

type file struct {
	volume       *Volume
	data, synced []byte
	// dirtyOffset is the lowest offset written since the last sync.
	dirtyOffset int
	nameSynced  bool
}

// NewVolume returns an empty volume.
func NewVolume() *Volume { return &Volume{files: make(map[string]*file), freeBytes: VolumeSize} }

// Open implements fs.FS. The result is a snapshot.
func (v *Volume) Open(name string) (fs.File, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.openErr != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: v.openErr}
	}
	snapshot := fstest.MapFS{}
	for fileName, stored := range v.files {
		snapshot[fileName] = &fstest.MapFile{}
		if fileName == name {
			snapshot[fileName].Data = bytes.Clone(stored.data)
		}
	}
	opened, err := snapshot.Open(name)
	if err != nil || !strings.HasSuffix(name, ".segment") {
		return opened, err
	}
	return segmentFile{opened, v}, nil
}

type segmentFile struct {
	fs.File
	volume *Volume
}

func (f segmentFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > sectorSize && f.volume.badReadCount.Add(-1) >= 0 {
		return 0, syscall.EIO
	}
	return f.File.(io.ReaderAt).ReadAt(buffer, offset)
}

// FailReads makes the next readCount reads of more than a sector of a segment fail.
func (v *Volume) FailReads(readCount int64) { v.badReadCount.Store(readCount) }

// SetOpenError makes Open fail with err, unless it is nil.
func (v *Volume) SetOpenError(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.openErr = err
}

// Create implements store.Volume.
func (v *Volume) Create(name string) (store.File, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.files[name] = &file{volume: v, nameSynced: v.files[name] != nil && v.files[name].nameSynced}
	return v.files[name], nil
}

// Sync implements store.Volume.
func (v *Volume) Sync(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if stored := v.files[name]; stored != nil {
		return stored.syncLocked()
	}
	if name != "." {
		return fs.ErrNotExist
	}
	for _, stored := range v.files {
		stored.nameSynced = stored.nameSynced || v.syncErr == nil
	}
	return v.syncErr
}

// Rename implements store.Volume. It models the worst order: a replacement is
// durable at once, even if the new data is not.
func (v *Volume) Rename(oldName, newName string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	renamed := v.files[oldName]
	if renamed == nil {
		return fs.ErrNotExist
	}
	renamed.nameSynced = v.files[newName] != nil && v.files[newName].nameSynced
	v.files[newName] = renamed
	delete(v.files, oldName)
	return nil
}

// Remove implements store.Volume. It is durable at once.
func (v *Volume) Remove(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.files[name] == nil {
		return fs.ErrNotExist
	}
	if v.freeBytes == 0 && strings.HasSuffix(name, ".segment") {
		v.freeBytes = int64(len(v.files[name].data))
	}
	delete(v.files, name)
	return nil
}

// GetSpace implements store.Volume.
func (v *Volume) GetSpace() (free, total int64, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.freeBytes, VolumeSize, nil
}

// SetFreeBytes sets the free space that the volume reports. At 0, writes fail until
// a segment is removed.
func (v *Volume) SetFreeBytes(freeBytes int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.freeBytes = freeBytes
}

// SetSyncError makes all syncs fail with err, unless it is nil.
func (v *Volume) SetSyncError(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.syncErr = err
}

// CountSyncs returns the number of completed calls of File.Sync.
func (v *Volume) CountSyncs() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.syncCount
}

// CorruptData inverts the first byte of pattern in each file that contains it,
// and reports whether any did.
func (v *Volume) CorruptData(pattern []byte) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	found := false
	for _, stored := range v.files {
		if index := bytes.Index(stored.data, pattern); index >= 0 {
			stored.data[index] ^= 0xff
			stored.synced, found = bytes.Clone(stored.data), true
		}
	}
	return found
}

// SimulatePowerLoss returns what the disk could hold after a power loss now:
// all synced data, and a random subset of the unsynced names and sectors.
// All later syncs on v fail.
func (v *Volume) SimulatePowerLoss(random *rand.Rand) *Volume {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.syncErr = syscall.EIO
	survivor := NewVolume()
	for _, name := range slices.Sorted(maps.Keys(v.files)) {
		stored := v.files[name]
		if !stored.nameSynced && random.IntN(2) == 0 {
			continue
		}
		data := make([]byte, len(stored.synced)+random.IntN(len(stored.data)-len(stored.synced)+1))
		copy(data, stored.synced)
		for offset := 0; offset < len(data); offset += sectorSize {
			if random.IntN(2) == 0 {
				copy(data[offset:min(offset+sectorSize, len(data))], stored.data[offset:])
			}
		}
		survivor.files[name] = &file{volume: survivor, data: data, synced: bytes.Clone(data), nameSynced: true}
	}
	return survivor
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	if f.volume.freeBytes == 0 {
		return 0, syscall.ENOSPC
	}
	f.data = append(f.data, make([]byte, max(int(offset)+len(data)-len(f.data), 0))...)
	f.dirtyOffset = min(f.dirtyOffset, int(offset))
	return copy(f.data[offset:], data), nil
}

func (f *file) Sync() error {
	f.volume.SyncGate.waitUntilOpen()
	f.volume.mutex.Lock()
	defer f.volume.mutex.Unlock()
	f.volume.syncCount++
	return f.syncLocked()
}

func (f *file) syncLocked() error {
	if f.volume.syncErr == nil {
		f.synced = append(f.synced[:f.dirtyOffset], f.data[f.dirtyOffset:]...)
		f.dirtyOffset = len(f.data)
	}
	return f.volume.syncErr
}

func (f *file) Close() error { return nil }
