package image

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Extract unpacks an Image, given its two descriptors, into the working directory.
// The umask must be 0. It runs once for every slot, and os.File would add system
// calls for each entry. Each of skippedDirectories stays empty.
func Extract(archive, indexFile int, preserveOwners bool, skippedDirectories []string) error {
	var status unix.Stat_t
	if err := unix.Fstat(indexFile, &status); err != nil {
		return fmt.Errorf("stat image index: %w", err)
	}
	index := make([]byte, status.Size)
	if size, err := unix.Pread(indexFile, index, 0); size != len(index) {
		return fmt.Errorf("read image index: %w", cmp.Or(err, io.ErrUnexpectedEOF))
	}
	var directories []*entry
	for e := range decodeIndex(index) {
		if slices.ContainsFunc(skippedDirectories, e.isBelow) {
			continue
		}
		err := e.createInode(archive)
		if err == nil && preserveOwners && (e.uid != 0 || e.gid != 0) {
			err = unix.Lchown(e.name, int(e.uid), int(e.gid))
		}
		if e.typeFlag == tar.TypeDir {
			directories = append(directories, e) // later entries would change its time
		} else if err == nil {
			err = e.setModTime()
		}
		if err != nil {
			return fmt.Errorf("extract %s: %w", e.name, err)
		}
	}
	for _, e := range directories {
		if err := e.setModTime(); err != nil {
			return fmt.Errorf("set time of %s: %w", e.name, err)
		}
	}
	return nil
}

func (e *entry) isBelow(directory string) bool {
	rest, hasPrefix := strings.CutPrefix(e.name, directory)
	return hasPrefix && len(rest) > 1 && rest[0] == '/'
}

func (e *entry) createInode(archive int) error {
	switch e.typeFlag {
	case tar.TypeDir:
		if err := unix.Mkdir(e.name, uint32(e.mode)); !errors.Is(err, unix.EEXIST) {
			return err
		}
		return nil
	case tar.TypeSymlink:
		return unix.Symlink(e.linkTarget, e.name)
	case tar.TypeReg:
		file, err := unix.Open(e.name, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, uint32(e.mode))
		if err != nil {
			return err
		}
		defer unix.Close(file)
		return e.copyContent(file, archive)
	default:
		return fmt.Errorf("unsupported entry type %q", rune(e.typeFlag))
	}
}

func (e *entry) copyContent(file, archive int) error {
	var size int64
	for _, part := range e.extents {
		if part.offset != size {
			if _, err := unix.Seek(file, part.offset, io.SeekStart); err != nil {
				return err
			}
		}
		size = part.offset + part.length
		for offset, end := e.dataOffset+part.offset, e.dataOffset+size; offset < end; {
			length, err := unix.Sendfile(file, archive, &offset, int(end-offset))
			if err != nil && !errors.Is(err, unix.EINTR) {
				return err
			}
			if length == 0 {
				return io.ErrUnexpectedEOF
			}
		}
	}
	if size < e.size {
		return unix.Ftruncate(file, e.size)
	}
	return nil
}

func (e *entry) setModTime() error {
	modTime := unix.NsecToTimespec(e.modTime)
	return unix.UtimesNanoAt(unix.AT_FDCWD, e.name, []unix.Timespec{modTime, modTime}, unix.AT_SYMLINK_NOFOLLOW)
}
