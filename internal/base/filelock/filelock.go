// Package filelock coordinates processes through flock(2) on lock files.
package filelock

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Acquire creates path if necessary and applies the flock operation to it. With
// unix.LOCK_NB, the error for a conflicting lock wraps unix.EWOULDBLOCK.
func Acquire(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// Release unlocks and closes file. Closing alone keeps the lock while a child
// process, or a concurrent fork, holds a copy of the descriptor.
func Release(file *os.File) {
	_ = unix.Flock(int(file.Fd()), unix.LOCK_UN)
	file.Close()
}
