package filestate

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/statedelta"
)

// ApplyOperation ignores an operation that changes no file by its path. A WritePayload must have its Data.
func (t Tree) ApplyOperation(o statedelta.Operation) error {
	var err error
	switch o.Kind {
	case statedelta.Create:
		err = t.createFile(o)
	case statedelta.Write, statedelta.WritePayload, statedelta.CopyRange, statedelta.Truncate, statedelta.Replace:
		err = t.changeContent(o)
	case statedelta.Rename:
		err = t.useEntry(o.Source, func(sourceParent int, sourceName string) error {
			return t.useEntry(o.Path, func(parent int, name string) error { return unix.Renameat(sourceParent, sourceName, parent, name) })
		})
	case statedelta.Remove:
		err = t.useEntry(o.Path, func(parent int, name string) error {
			if err := unix.Unlinkat(parent, name, 0); !errors.Is(err, unix.EISDIR) {
				return err
			}
			return unix.Unlinkat(parent, name, unix.AT_REMOVEDIR)
		})
	case statedelta.SetAttributes:
		err = t.setAttributes(o.Path, o.Attributes)
	}
	if err != nil {
		return fmt.Errorf("operation of kind %d on %.200q: %w", o.Kind, o.Path, err)
	}
	return nil
}

func (t Tree) createFile(o statedelta.Operation) error {
	err := t.useEntry(o.Path, func(parent int, name string) error {
		if isDirectory(o.Mode) {
			return unix.Mkdirat(parent, name, 0o711) // the mode 0700 would be intercepted
		}
		return unix.Mknodat(parent, name, unix.S_IFREG|0o600, 0)
	})
	if err != nil {
		return err
	}
	return t.setAttributes(o.Path, o.Attributes)
}

func (t Tree) changeContent(o statedelta.Operation) error {
	file, _, err := t.openFile(o.Path, unix.O_WRONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	switch o.Kind {
	case statedelta.Truncate:
		return file.Truncate(o.Length)
	case statedelta.Replace:
		return replaceContent(file, o.Data)
	case statedelta.CopyRange:
		source, _, err := t.openFile(o.Source, unix.O_RDONLY)
		if err != nil {
			return err
		}
		defer source.Close()
		_, err = io.CopyN(io.NewOffsetWriter(file, o.Offset), source, o.Length)
		return err
	default:
		_, err = file.WriteAt(o.Data, o.Offset)
		return err
	}
}

func replaceContent(file *os.File, content []byte) error {
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	return file.Truncate(int64(len(content)))
}

func (t Tree) setAttributes(filePath string, attributes statedelta.Attributes) error {
	file, status, err := t.openFile(filePath, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if !t.HasSingleID && (status.Uid != attributes.UID || status.Gid != attributes.GID) {
		err = file.Chown(int(attributes.UID), int(attributes.GID)) // it clears the set-user-ID bit, and so is first
	}
	return errors.Join(err, unix.Fchmod(int(file.Fd()), attributes.Mode&^unix.S_IFMT), setTimes(file, attributes.AccessTime, attributes.ModTime))
}

// SetModTime changes only the modification time of a regular file or a directory.
func (t Tree) SetModTime(filePath string, modTime time.Time) error {
	file, _, err := t.openFile(filePath, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	return setTimes(file, time.Time{}, modTime)
}
