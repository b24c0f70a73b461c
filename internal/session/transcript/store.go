package transcript

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const writableMode, sealedMode fs.FileMode = 0o600, 0o400

// Store holds append-only files with backups of transcripts. They are never synced,
// so they outlive the process but not the boot. It is safe for concurrent use.
type Store struct {
	directory string
	budget    Budget
	mutexes   [64]sync.Mutex
}

// OpenStore removes the files of earlier boots from directory, since they may lack their ends.
func OpenStore(directory string) (*Store, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	s := &Store{directory: filepath.Join(directory, string(bytes.TrimSpace(bootID)))}
	return s, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil
		case err != nil, path == directory, path == s.directory:
			return err
		case info.IsDir():
			if err := os.RemoveAll(path); err != nil {
				return err
			}
			return fs.SkipDir
		}
		s.budget.usedSize.Add(info.Size())
		return nil
	})
}

// GetUsedSize returns the size of all files.
func (s *Store) GetUsedSize() int64 { return s.budget.GetUsedSize() }

func (s *Store) getPath(id uint64) string {
	return filepath.Join(s.directory, strconv.FormatUint(id, 10))
}

func (s *Store) lockFile(id uint64) (unlock func()) {
	mutex := &s.mutexes[id%uint64(len(s.mutexes))]
	mutex.Lock()
	return mutex.Unlock
}

// Append fails if file id is sealed, if its size is not offset, or if it would exceed
// its share of totalLimit. It creates the file if offset is 0.
func (s *Store) Append(id uint64, offset int64, data []byte, totalLimit int64) error {
	defer s.lockFile(id)()
	flags := os.O_WRONLY | os.O_APPEND
	if offset == 0 {
		flags |= os.O_CREATE
		if err := os.MkdirAll(s.directory, 0o700); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(s.getPath(id), flags, writableMode)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if info.Size() != offset || info.Mode() == sealedMode {
		return fmt.Errorf("backup %d has %d bytes and mode %v, expected %d and %v", id, info.Size(), info.Mode(), offset, writableMode)
	}
	share := budgetShare{usedSize: &s.budget.usedSize, size: offset, limit: totalLimit}
	if err := share.growTo(offset + int64(len(data))); err != nil {
		return err
	}
	length, err := file.Write(data)
	s.budget.usedSize.Add(int64(length - len(data)))
	return err
}

// Seal makes all later calls of Append for file id fail.
func (s *Store) Seal(id uint64) (size int64, _ error) {
	defer s.lockFile(id)()
	info, err := os.Stat(s.getPath(id))
	if err != nil {
		return 0, err
	}
	return info.Size(), os.Chmod(s.getPath(id), sealedMode)
}

// Open opens file id for reading. It may end in a part of the data of a failed Append.
func (s *Store) Open(id uint64) (*os.File, error) { return os.Open(s.getPath(id)) }

// Remove removes file id, unless it has grown beyond size.
func (s *Store) Remove(id uint64, size int64) error {
	defer s.lockFile(id)()
	info, err := os.Stat(s.getPath(id))
	if err != nil || info.Size() != size {
		return err
	}
	if err := os.Remove(s.getPath(id)); err != nil {
		return err
	}
	s.budget.usedSize.Add(-size)
	return nil
}

// ListIdle returns the size of each file that has not grown for idleTime, by id.
func (s *Store) ListIdle(idleTime time.Duration) (map[uint64]int64, error) {
	sizes := map[uint64]int64{}
	entries, err := os.ReadDir(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		id, nameErr := strconv.ParseUint(entry.Name(), 10, 64)
		if info, err := entry.Info(); errors.Join(nameErr, err) == nil && time.Since(info.ModTime()) >= idleTime {
			sizes[id] = info.Size()
		}
	}
	return sizes, err
}
