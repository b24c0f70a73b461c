package procfiles

import (
	"os"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The directory called sysName is the root of a sandbox's /sys, and has only mount points.
// No other file system shows a directory of root in which root can create nothing.
const (
	sysName = "sys"
	// A directory's node id has one of these bits, and a number that is unique among all nodes.
	sysRootBit, mountPointBit = 1 << 62, 1 << 61
)

// listSysNames reads a new sysfs, as a sandbox mounts one. In a container, /sys can have fewer entries.
func listSysNames() ([]string, error) {
	context, err := unix.Fsopen("sysfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen sysfs", err)
	}
	defer unix.Close(context)
	if err := unix.FsconfigCreate(context); err != nil {
		return nil, os.NewSyscallError("fsconfig sysfs", err)
	}
	tree, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return nil, os.NewSyscallError("fsmount sysfs", err)
	}
	defer unix.Close(tree)
	descriptor, err := unix.Openat(tree, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("open sysfs", err)
	}
	directory := os.NewFile(uintptr(descriptor), "sysfs")
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

func isDirectory(node uint64) bool { return node&(sysRootBit|mountPointBit) != 0 }

func (f *fileSystem) addDirectory(kindBit uint64, pid uint32, out *fuse.EntryOut) fuse.Status {
	out.NodeId = kindBit | f.lookupCount.Add(1)
	out.Attr = f.describeDirectory(pid)
	out.SetEntryTimeout(cacheTimeout)
	return fuse.OK
}

// describeDirectory has the size that personas have learned from a tmpfs.
func (f *fileSystem) describeDirectory(pid uint32) fuse.Attr {
	const bytesPerEntry = 20
	v, entryCount := f.findView(int(pid)), uint32(len(f.sysNames)+2)
	attributes := fuse.Attr{Ino: 1, Mode: unix.S_IFDIR | 0o555, Nlink: entryCount, Size: uint64(entryCount) * bytesPerEntry, Blksize: 4096, Owner: v.root}
	attributes.SetTimes(&v.fileTime, &v.fileTime, &v.fileTime)
	return attributes
}

func (f *fileSystem) lookUpMountPoint(in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if in.NodeId&sysRootBit == 0 || !slices.Contains(f.sysNames, name) {
		return fuse.ENOENT
	}
	return f.addDirectory(mountPointBit, in.Pid, out)
}

func (f *fileSystem) OpenDir(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.OK
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	for index, name := range slices.Concat([]string{".", ".."}, f.sysNames) {
		if uint64(index) >= in.Offset && !out.AddDirEntry(fuse.DirEntry{Name: name, Mode: unix.S_IFDIR, Ino: uint64(index + 1)}) {
			break
		}
	}
	return fuse.OK
}

func (f *fileSystem) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	if in.Mask&unix.W_OK != 0 || in.Mask&unix.X_OK != 0 && !isDirectory(in.NodeId) {
		return fuse.EACCES
	}
	return fuse.OK
}

// The remaining methods have the errors of sysfs.

func (f *fileSystem) Create(<-chan struct{}, *fuse.CreateIn, string, *fuse.CreateOut) fuse.Status {
	return fuse.EACCES
}

func (f *fileSystem) Mknod(<-chan struct{}, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (f *fileSystem) Mkdir(<-chan struct{}, *fuse.MkdirIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (f *fileSystem) Symlink(<-chan struct{}, *fuse.InHeader, string, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (f *fileSystem) SetAttr(<-chan struct{}, *fuse.SetAttrIn, *fuse.AttrOut) fuse.Status {
	return fuse.EPERM
}
