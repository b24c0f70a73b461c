package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// restoreTree creates the next tree of archive in directory, an entry of the working directory.
func (g *guest) restoreTree(archive io.Reader, directory string) error {
	if err := os.Chdir(directory); err != nil {
		return err
	}
	root, err := openPath(".")
	if err != nil {
		return err
	}
	defer unix.Close(root)
	unlistedDevices := map[string]bool{}
	for _, device := range control.Devices {
		unlistedDevices[device.Name] = directory == control.DeviceMount
	}
	if err := g.restoreEntries(archive, root, unlistedDevices); err != nil {
		return fmt.Errorf("restore %s: %w", directory, err)
	}
	return os.Chdir("..")
}

// restoreEntries creates a tree in the working directory. root is the outermost one.
func (g *guest) restoreEntries(archive io.Reader, root int, unlistedDevices map[string]bool) error {
	for {
		entry, err := control.ReadArchiveEntry(archive)
		switch {
		case err != nil || entry.Path == "":
			return err
		case !filepath.IsLocal(entry.Path):
			return fmt.Errorf("the path %.200q leaves its tree", entry.Path)
		case entry.Mode == control.ModeSubtree:
			if err := runInDirectory(entry.Path, func() error { return g.restoreEntries(archive, root, nil) }); err != nil {
				return err
			}
			continue
		}
		// The root's second entry is the last.
		for name, isUnlisted := range unlistedDevices {
			if isUnlisted && (entry.Path == name && entry.Mode&unix.S_IFMT != unix.S_IFCHR || entry.Path == "." && !entry.IsPartial) {
				err = errors.Join(err, unix.Unlink(name))
			}
		}
		delete(unlistedDevices, entry.Path)
		err = errors.Join(err, createEntry(archive, root, entry))
		if err == nil && entry.Mode != 0 && !entry.IsPartial {
			err = g.restoreAttributes(entry)
		}
		if err != nil {
			return fmt.Errorf("create %.200q: %w", entry.Path, err)
		}
	}
}

// createEntry keeps the mount points and the device nodes that exist.
func createEntry(archive io.Reader, root int, entry control.ArchiveEntry) (err error) {
	switch fileType := uint32(entry.Mode & unix.S_IFMT); fileType {
	case 0:
		return createHardLink(root, entry.Target, entry.Path)
	case unix.S_IFLNK:
		return unix.Symlink(entry.Target, entry.Path)
	case unix.S_IFREG:
		if entry.Target != "" {
			return moveContents(entry)
		}
		return restoreContents(archive, entry)
	case unix.S_IFDIR:
		err = unix.Mkdir(entry.Path, 0o700)
	default:
		err = unix.Mknod(entry.Path, fileType, 0)
	}
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}

// createHardLink accepts a target of any length, which is relative to parent.
func createHardLink(parent int, target, name string) error {
	if len(target) < unix.PathMax {
		return unix.Linkat(parent, target, unix.AT_FDCWD, name, 0)
	}
	end := max(strings.LastIndexByte(target[:unix.PathMax], '/'), 0)
	directory, err := unix.Openat(parent, target[:end], unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	return createHardLink(directory, target[end+1:], name)
}

func restoreContents(archive io.Reader, entry control.ArchiveEntry) error {
	file, err := os.OpenFile(entry.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	for err = setFileSize(file, entry); err == nil; {
		var next extent
		if err = binary.Read(archive, binary.LittleEndian, &next); next.Size == 0 {
			break
		}
		_, err = io.CopyN(io.NewOffsetWriter(file, next.Offset), archive, next.Size)
	}
	return err
}

func setFileSize(file *os.File, entry control.ArchiveEntry) error {
	if err := file.Truncate(int64(entry.Size)); err != nil || !entry.IsAllocated || entry.Size == 0 {
		return err
	}
	return unix.Fallocate(int(file.Fd()), 0, 0, int64(entry.Size))
}

// restoreAttributes changes the owner first, which clears the set-user-ID bit and capabilities.
func (g *guest) restoreAttributes(entry control.ArchiveEntry) (err error) {
	fileType := entry.Mode & unix.S_IFMT
	if !g.singleID {
		err = unix.Lchown(entry.Path, entry.UID, entry.GID)
	} else if fileType == unix.S_IFCHR { // a whiteout, or a bound node of the host
		return nil
	}
	for attribute := range slices.Chunk(entry.Attributes, 2) {
		err = errors.Join(err, unix.Lsetxattr(entry.Path, attribute[0], []byte(attribute[1]), 0))
	}
	if fileType != unix.S_IFLNK {
		err = errors.Join(err, unix.Chmod(entry.Path, uint32(entry.Mode&^unix.S_IFMT)))
	}
	if entry.Flags != 0 {
		file, openErr := os.Open(entry.Path)
		err = errors.Join(err, openErr, accessInodeFlags(int(file.Fd()), unix.FS_IOC_SETFLAGS, new(uint32(entry.Flags))), file.Close())
	}
	times := []unix.Timespec{{Sec: int64(entry.Times[0]), Nsec: int64(entry.Times[1])}, {Sec: int64(entry.Times[2]), Nsec: int64(entry.Times[3])}}
	return errors.Join(err, unix.UtimesNanoAt(unix.AT_FDCWD, entry.Path, times, unix.AT_SYMLINK_NOFOLLOW))
}
