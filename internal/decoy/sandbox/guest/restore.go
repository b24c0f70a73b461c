package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// restoreTree creates the next tree of archive in directory, an entry of the working directory.
func (g *guest) restoreTree(archive io.Reader, directory string) error {
	if err := os.Chdir(directory); err != nil {
		return err
	}
	unlistedDevices := map[string]bool{}
	for _, device := range control.Devices {
		unlistedDevices[device.Name] = directory == control.DeviceMount
	}
	for {
		entry, err := control.ReadArchiveEntry(archive)
		if err != nil || entry.Path == "" {
			return errors.Join(err, os.Chdir(".."))
		}
		// The root's second entry is the last.
		for name, isUnlisted := range unlistedDevices {
			if isUnlisted && (entry.Path == name && entry.Mode&unix.S_IFMT != unix.S_IFCHR || entry.Path == "." && !entry.IsPartial) {
				err = errors.Join(err, unix.Unlink(name))
			}
		}
		delete(unlistedDevices, entry.Path)
		err = errors.Join(err, createEntry(archive, entry))
		if err == nil && entry.Mode != 0 && !entry.IsPartial {
			err = g.restoreAttributes(entry)
		}
		if err != nil {
			return fmt.Errorf("restore %.200q in %s: %w", entry.Path, directory, err)
		}
	}
}

// createEntry keeps the mount points and the device nodes that exist.
func createEntry(archive io.Reader, entry control.ArchiveEntry) (err error) {
	if !filepath.IsLocal(entry.Path) {
		return os.ErrInvalid
	}
	switch fileType := uint32(entry.Mode & unix.S_IFMT); fileType {
	case 0:
		return unix.Link(entry.Target, entry.Path)
	case unix.S_IFLNK:
		return unix.Symlink(entry.Target, entry.Path)
	case unix.S_IFREG:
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

func restoreContents(archive io.Reader, entry control.ArchiveEntry) error {
	file, err := os.OpenFile(entry.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Truncate(int64(entry.Size)); err == nil && entry.IsAllocated && entry.Size > 0 {
		err = unix.Fallocate(int(file.Fd()), 0, 0, int64(entry.Size))
	}
	for err == nil {
		var next extent
		if err = binary.Read(archive, binary.LittleEndian, &next); next.Size == 0 {
			break
		}
		_, err = io.CopyN(io.NewOffsetWriter(file, next.Offset), archive, next.Size)
	}
	return err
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
