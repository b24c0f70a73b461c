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
	// IsTmpfs is true if Changes is on a tmpfs, whose empty directories have a known size.
	IsTmpfs bool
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
			return openBeneath(mount.Root, "./"+relativePath, flags) // That of the root is "/".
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

// changedFile is an entry of a writable file system. It is valid during its visit.
type changedFile struct {
	path   string
	status unix.Stat_t
	// parent and name are the arguments that name the file in a system call that follows no link.
	parent int
	name   string
}

// listChanges calls visit for each file of the writable file systems, and for each whiteout.
func (t Tree) listChanges(visit func(filePath string, status *unix.Stat_t)) {
	t.visitChanges(func(file *changedFile) { visit(file.path, &file.status) })
}

// ConvertTimes applies convert to the access and modification times in the writable file
// systems, except to those of devices. convert returns UTIME_OMIT for a time that stays.
func (t Tree) ConvertTimes(convert func(unix.Timespec) unix.Timespec) {
	t.visitChanges(func(file *changedFile) {
		times := []unix.Timespec{convert(file.status.Atim), convert(file.status.Mtim)}
		if file.status.Mode&unix.S_IFMT != unix.S_IFCHR && (times[0].Nsec != unix.UTIME_OMIT || times[1].Nsec != unix.UTIME_OMIT) {
			_ = unix.UtimesNanoAt(file.parent, file.name, times, unix.AT_SYMLINK_NOFOLLOW) // a program may have protected it
		}
	})
}

// visitChanges ignores errors, since programs can remove a file at any time.
func (t Tree) visitChanges(visit func(*changedFile)) {
	const emptyTmpfsDirectorySize = 40
	var buffer [8 << 10]byte
	var file changedFile
	for _, mount := range t.Mounts {
		if file = (changedFile{path: mount.Path, parent: mount.Changes, name: "."}); unix.Fstat(mount.Changes, &file.status) != nil {
			continue
		}
		device, mountPrefix := file.status.Dev, strings.TrimSuffix(mount.Path, "/")+"/"
		visit(&file)
		for prefixes := []string{mountPrefix}; len(prefixes) > 0; prefixes = prefixes[1:] {
			directory, err := openBeneath(mount.Changes, prefixes[0][len(mountPrefix):], unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME)
			if err != nil {
				continue
			}
			for _, name := range listNames(directory, buffer[:]) {
				file.path, file.parent, file.name = prefixes[0]+name, directory, name
				if unix.Fstatat(directory, name, &file.status, unix.AT_SYMLINK_NOFOLLOW) != nil || file.status.Dev != device || t.isMountPoint(file.path) {
					continue
				}
				if visit(&file); isDirectory(file.status.Mode) && (!mount.IsTmpfs || file.status.Size != emptyTmpfsDirectorySize) {
					prefixes = append(prefixes, file.path+"/")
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
