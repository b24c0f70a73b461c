package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/failpoint"
)

// Volume is the flat directory of a store. Tests substitute one that can lose
// unsynced data.
type Volume interface {
	fs.FS
	// Create creates or truncates a file. Its name is durable after Sync(".").
	Create(name string) (File, error)
	// Sync makes a file, or the directory ".", durable and evicts it from the
	// page cache, so that the next read comes from the disk.
	Sync(name string) error
	// Rename and Remove are durable after Sync(".").
	Rename(oldName, newName string) error
	Remove(name string) error
	// GetSpace returns the free and total bytes of the file system.
	GetSpace() (free, total int64, err error)
}

// File is a file that is open for writing.
type File interface {
	io.WriterAt
	io.Closer
	// Sync makes the data and the size durable. It fails if the file has been removed.
	Sync() error
}

type directoryVolume struct {
	fs.FS
	path string
}

// OpenVolume returns the Volume of the existing directory at path.
func OpenVolume(path string) Volume {
	// The directory and its ancestors may just have been created. One that
	// cannot be opened or synced was not, so errors are ignored.
	for child := path; child != filepath.Dir(child); child = filepath.Dir(child) {
		_ = directoryVolume{path: filepath.Dir(child)}.Sync(".")
	}
	return directoryVolume{FS: os.DirFS(path), path: path}
}

func (v directoryVolume) Create(name string) (File, error) {
	file, err := os.OpenFile(filepath.Join(v.path, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	return atomicfile.LinkedFile{File: file}, err
}

func (v directoryVolume) Sync(name string) error {
	file, err := os.Open(filepath.Join(v.path, name))
	if err != nil {
		return err
	}
	err = file.Sync()
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // Eviction is advisory.
	return errors.Join(err, file.Close())
}

func (v directoryVolume) Rename(oldName, newName string) error {
	return os.Rename(filepath.Join(v.path, oldName), filepath.Join(v.path, newName))
}

func (v directoryVolume) Remove(name string) error { return os.Remove(filepath.Join(v.path, name)) }

func (v directoryVolume) GetSpace() (free, total int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(v.path, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: v.path, Err: err}
	}
	if failpoint.IsSet("nearly-full-disk") {
		return 3 << 20, 200 << 20, nil
	}
	return int64(status.Bavail) * status.Frsize, int64(status.Blocks) * status.Frsize, nil
}

func writeFile(volume Volume, name string, data []byte) error {
	file, err := volume.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// temporarySuffix marks a file that replaceFile has not finished.
const temporarySuffix = ".partial"

// replaceFile durably replaces a file. A crash leaves the old or the new content.
func replaceFile(volume Volume, name string, data []byte) error {
	temporaryName := name + temporarySuffix
	if err := errors.Join(writeFile(volume, temporaryName, data), volume.Sync(temporaryName)); err != nil {
		return errors.Join(err, volume.Remove(temporaryName))
	}
	if err := volume.Rename(temporaryName, name); err != nil {
		return err
	}
	return volume.Sync(".")
}

func removeTemporaryFiles(volume Volume) error {
	names, err := fs.Glob(volume, "*"+temporarySuffix)
	for _, name := range names {
		err = errors.Join(err, volume.Remove(name))
	}
	return err
}
