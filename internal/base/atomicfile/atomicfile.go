// Package atomicfile replaces files so that a reader, or a restart after a
// power loss, finds either the old or the new content.
package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Write replaces the file at path with data and syncs it and its directory.
func Write(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, data, mode, os.Rename)
}

// Create is Write for a new file. It fails with fs.ErrExist if path exists.
func Create(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, data, mode, os.Link)
}

// CreateDirectories is os.MkdirAll, but syncs the parent of each directory that it creates.
func CreateDirectories(path string, mode fs.FileMode) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || filepath.Dir(path) == path {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectories(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

func publishFile(path string, data []byte, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creations and removals in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
