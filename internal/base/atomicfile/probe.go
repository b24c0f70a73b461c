package atomicfile

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ProbeDirectory returns the error that a new file in the directory at path would have.
func ProbeDirectory(path string) error {
	path = filepath.Join(path, "probe")
	if err := Write(path, []byte{'\n'}, 0o600); err != nil {
		return err
	}
	return os.Remove(path)
}

// CheckSpace returns an error unless the file system of path has minimumBytes available.
func CheckSpace(path string, minimumBytes int64) error {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	if availableBytes := int64(status.Bavail) * status.Bsize; availableBytes < minimumBytes {
		return fmt.Errorf("the disk of %s is full: %d bytes are available, expected at least %d", path, availableBytes, minimumBytes)
	}
	return nil
}
