// Package filestate applies the deltas of package statedelta to the files of a sandbox, and
// compares those with expected deltas. It runs in the guest, so that a delta can exhaust only its own slot.
//
// Both the deltas and the files are untrusted, and the guest has more capabilities than the
// attacker. So no path may lead through a symbolic link or into another mount, such as /proc, and
// only regular files and directories are opened.
package filestate

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const resolveFlags = unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV

// Mount is a writable file system.
type Mount struct {
	Path string
	// Root is a descriptor of Path.
	Root int
	// Changes is a descriptor of the upper layer of an overlay, and otherwise equals Root.
	Changes int
}

// Tree is the part of a sandbox's files that deltas can reach.
type Tree struct {
	// Mounts lists each mount before the one that contains it, and so ends with "/".
	Mounts []Mount
	// HasSingleID is true if all files have the same owner, which cannot be changed.
	HasSingleID bool
}

// openPath requires an absolute and clean path.
func (t Tree) openPath(filePath string, flags int) (int, error) {
	for _, mount := range t.Mounts {
		if relativePath, isInside := strings.CutPrefix(filePath+"/", strings.TrimSuffix(mount.Path, "/")+"/"); isInside {
			return openBeneath(mount.Root, relativePath, flags)
		}
	}
	return -1, unix.EXDEV
}

func openBeneath(directory int, relativePath string, flags int) (int, error) {
	return unix.Openat2(directory, path.Clean(relativePath), &unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: resolveFlags})
}

// openFile opens a regular file, or a directory for reading, without changing its access time.
func (t Tree) openFile(filePath string, flags int) (*os.File, unix.Stat_t, error) {
	var status unix.Stat_t
	descriptor, err := t.openPath(filePath, flags|unix.O_NONBLOCK|unix.O_NOCTTY|unix.O_NOATIME)
	if err != nil {
		return nil, status, err
	}
	if err := unix.Fstat(descriptor, &status); err != nil || !isRegular(status.Mode) && !isDirectory(status.Mode) {
		unix.Close(descriptor)
		return nil, status, fmt.Errorf("%w: the mode is %o", fs.ErrInvalid, status.Mode)
	}
	_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_NOATIME) // without O_NONBLOCK, NewFile starts no poller
	return os.NewFile(uintptr(descriptor), filePath), status, nil
}

// useEntry calls use with the arguments that name filePath in a system call that follows no link.
func (t Tree) useEntry(filePath string, use func(parent int, name string) error) error {
	parent, err := t.openPath(path.Dir(filePath), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(parent)
	return use(parent, path.Clean(strings.TrimPrefix(path.Base(filePath), "/")))
}

func isRegular(mode uint32) bool   { return mode&unix.S_IFMT == unix.S_IFREG }
func isDirectory(mode uint32) bool { return mode&unix.S_IFMT == unix.S_IFDIR }

// setTimes leaves a zero time unchanged.
func setTimes(file *os.File, accessTime, modTime time.Time) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_OMIT}}
	for index, value := range []time.Time{accessTime, modTime} {
		if !value.IsZero() {
			times[index] = unix.Timespec{Sec: value.Unix(), Nsec: int64(value.Nanosecond())}
		}
	}
	return unix.UtimesNanoAt(int(file.Fd()), "", times, unix.AT_EMPTY_PATH)
}

// listChanges calls visit for each file of the writable file systems, and for each whiteout. It
// ignores errors, since programs can remove a file at any time.
func (t Tree) listChanges(visit func(filePath string, status *unix.Stat_t)) {
	buffer := make([]byte, 32<<10)
	for _, mount := range t.Mounts {
		var root, status unix.Stat_t
		if unix.Fstat(mount.Changes, &root) != nil {
			continue
		}
		visit(mount.Path, &root)
		for pending := []string{"."}; len(pending) > 0; pending = pending[1:] {
			directory, err := openBeneath(mount.Changes, pending[0], unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
			if err != nil {
				continue
			}
			prefix := strings.TrimSuffix(path.Join(mount.Path, pending[0]), "/") + "/"
			for _, name := range listNames(directory, buffer) {
				if unix.Fstatat(directory, name, &status, unix.AT_SYMLINK_NOFOLLOW) != nil || status.Dev != root.Dev || t.isMountPoint(prefix+name) {
					continue
				}
				if visit(prefix+name, &status); isDirectory(status.Mode) {
					pending = append(pending, path.Join(pending[0], name))
				}
			}
			unix.Close(directory)
		}
	}
}

func (t Tree) isMountPoint(filePath string) bool {
	for _, mount := range t.Mounts {
		if mount.Path == filePath {
			return true
		}
	}
	return false
}

func listNames(directory int, buffer []byte) (names []string) {
	for size := 1; size > 0; {
		size, _ = unix.Getdents(directory, buffer)
		_, _, names = unix.ParseDirent(buffer[:max(size, 0)], -1, names)
	}
	return names
}
