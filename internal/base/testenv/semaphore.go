package testenv

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/filelock"
)

// semaphore is a weighted semaphore with a priority queue, shared by processes.
// Each permit and each queue entry is a locked file, so a process that dies releases them.
type semaphore struct {
	directory string
	capacity  int
	// minCapacity is the part of capacity that is granted on an overloaded machine too.
	minCapacity int
}

// permitRequest is a position in the queue, and then the permits that it was granted.
type permitRequest struct {
	semaphore
	weight    int
	entry     *os.File // nil after it has left the queue
	entryPath string
	position  int // in the queue, at the last attempt
	permits   []*os.File
}

func (s semaphore) getQueueDirectory() string { return filepath.Join(s.directory, "queue") }

// enqueue requests weight permits, at most all. A higher priority is served first.
func (s semaphore) enqueue(weight int, priority time.Duration) (*permitRequest, error) {
	if err := os.MkdirAll(s.getQueueDirectory(), 0o700); err != nil {
		return nil, err
	}
	// The entry is locked before it is in the queue, where an unlocked one counts as abandoned.
	entry, err := os.CreateTemp(s.directory, fmt.Sprintf("%019d-%019d-", math.MaxInt64-priority, time.Now().UnixNano()))
	if err != nil {
		return nil, err
	}
	path := filepath.Join(s.getQueueDirectory(), filepath.Base(entry.Name()))
	if err := errors.Join(unix.Flock(int(entry.Fd()), unix.LOCK_EX), os.Rename(entry.Name(), path)); err != nil {
		entry.Close()
		return nil, err
	}
	return &permitRequest{semaphore: s, weight: min(weight, s.capacity), entry: entry, entryPath: path}, nil
}

// tryAcquire takes all permits of r or none. Only the head of the queue
// succeeds, so that light requests cannot starve a heavy one. It calls
// isOverloaded before it takes a permit beyond the semaphore's minCapacity.
func (r *permitRequest) tryAcquire(isOverloaded func() bool) (bool, error) {
	if isFirst, err := r.isFirstInQueue(); !isFirst {
		return false, err
	}
	index := 0
	for ; index < r.capacity && len(r.permits) < r.weight; index++ {
		permit, err := filelock.Acquire(filepath.Join(r.directory, fmt.Sprint("permit-", index)), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			r.permits = append(r.permits, permit)
		} else if !errors.Is(err, unix.EWOULDBLOCK) {
			return false, err
		}
	}
	if len(r.permits) < r.weight || index > max(r.minCapacity, r.weight) && isOverloaded() {
		r.releasePermits()
		return false, nil
	}
	r.leaveQueue()
	return true, nil
}

// isFirstInQueue also removes the abandoned entries that precede r.
func (r *permitRequest) isFirstInQueue() (bool, error) {
	entries, err := os.ReadDir(r.getQueueDirectory())
	r.position = sort.Search(len(entries), func(index int) bool { return entries[index].Name() >= filepath.Base(r.entryPath) })
	for _, entry := range entries[:r.position] {
		path := filepath.Join(r.getQueueDirectory(), entry.Name())
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return false, err
		}
		isAbandoned := unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
		if file.Close(); !isAbandoned {
			return false, nil
		}
		os.Remove(path)
	}
	return err == nil, err
}

func (r *permitRequest) leaveQueue() {
	if r.entry != nil {
		os.Remove(r.entryPath)
		filelock.Release(r.entry)
		r.entry = nil
	}
}

func (r *permitRequest) releasePermits() {
	for _, permit := range r.permits {
		filelock.Release(permit)
	}
	r.permits = nil
}

func (r *permitRequest) release() {
	r.leaveQueue()
	r.releasePermits()
}
