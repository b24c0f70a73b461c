package procfiles

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
)

// readConcurrency bounds the threads that sandboxes can block in drivers.
const readConcurrency = 4

// sysTree reads the one sysfs that all sandboxes see. No path in it contains a symbolic link.
type sysTree struct {
	// network has only a loopback interface, and lasts while it is open.
	network *os.File
	root    int
	reads   chan struct{}

	mutex sync.Mutex
	// paths holds each file that has been looked up, and indexes is its inverse.
	paths   []string
	indexes map[string]uint64
}

// mountSysTree mounts a new sysfs. The host's own would show its interfaces, and has fewer entries in a container.
func mountSysTree() (_ *sysTree, err error) {
	t := &sysTree{reads: make(chan struct{}, readConcurrency), paths: []string{"."}, indexes: map[string]uint64{}}
	if t.network, err = namespace.Create(); err != nil {
		return nil, err
	}
	err = namespace.Run(t.network, func() error {
		context, err := unix.Fsopen("sysfs", unix.FSOPEN_CLOEXEC)
		if err != nil {
			return err
		}
		defer unix.Close(context)
		if err := errors.Join(netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}), unix.FsconfigCreate(context)); err != nil {
			return err
		}
		t.root, err = unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("mount sysfs: %w", err)
	}
	return t, nil
}

func (t *sysTree) getPath(index uint64) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.paths[index]
}

func (t *sysTree) ensureIndex(path string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, exists := t.indexes[path]; !exists {
		t.indexes[path], t.paths = uint64(len(t.paths)), append(t.paths, path)
	}
	return t.indexes[path]
}

func (t *sysTree) openPath(path string, flags uint64) (int, error) {
	return unix.Openat2(t.root, path, &unix.OpenHow{Flags: flags | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS})
}

func (t *sysTree) describeFile(path string) (fuse.Attr, error) {
	var status unix.Stat_t
	err := unix.Fstatat(t.root, path, &status, unix.AT_SYMLINK_NOFOLLOW)
	return fuse.Attr{
		Ino: status.Ino, Size: uint64(status.Size), Mode: status.Mode, Nlink: uint32(status.Nlink), Blksize: uint32(status.Blksize), //nolint:unconvert // Nlink has 32 bits on arm64
		Owner: fuse.Owner{Uid: status.Uid, Gid: status.Gid},
	}, err
}

// checkAccess takes the mask of access(2). No owner or group of sysfs is an id of a sandbox.
func (t *sysTree) checkAccess(path string, mask uint32) error {
	attributes, err := t.describeFile(path)
	if err == nil && (mask&unix.W_OK != 0 || attributes.Mode&mask != mask) {
		return unix.EACCES
	}
	return err
}

// listEntries calls add from offset on, which is 0 or that of an entry, until it returns false.
func (t *sysTree) listEntries(path string, offset uint64, add func(fuse.DirEntry) bool) error {
	directory, err := t.openPath(path, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer unix.Close(directory)
	if _, err := unix.Seek(directory, int64(offset), io.SeekStart); err != nil {
		return err
	}
	buffer := make([]byte, 4096)
	size, err := unix.Getdents(directory, buffer)
	for entries := buffer[:max(size, 0)]; len(entries) > 0; {
		var entry fuse.DirEntry
		if entries = entries[entry.Parse(entries):]; !add(entry) {
			break
		}
	}
	return err
}

// readFile uses no capability, with which some files, such as those of PCI devices, show more.
func (t *sysTree) readFile(path string, buffer []byte, offset uint64) (int, error) {
	t.reads <- struct{}{}
	defer func() { <-t.reads }()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	if err := unix.Capget(&header, &original[0]); err != nil {
		return 0, err
	}
	reduced := original
	reduced[0].Effective, reduced[1].Effective = 0, 0
	if err := unix.Capset(&header, &reduced[0]); err != nil {
		return 0, err
	}
	defer func() { _ = unix.Capset(&header, &original[0]) }() // they are still permitted
	file, err := t.openPath(path, unix.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer unix.Close(file)
	return unix.Pread(file, buffer, int64(offset))
}
