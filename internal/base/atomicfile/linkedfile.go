package atomicfile

import (
	"cmp"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// LinkedFile is a file whose data counts as stored only while the file has a name.
type LinkedFile struct{ *os.File }

// Sync fails if the file has been removed. It uses fdatasync, which needs no journal commit after an overwrite.
func (f LinkedFile) Sync() error {
	if err := unix.Fdatasync(int(f.Fd())); err != nil {
		return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	// Unlike fstat, this reads no timestamp, which would make the next write update the inode.
	var status unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &status); err != nil || status.Nlink == 0 {
		return &fs.PathError{Op: "statx", Path: f.Name(), Err: cmp.Or(err, fs.ErrNotExist)}
	}
	return nil
}
