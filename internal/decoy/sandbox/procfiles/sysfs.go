package procfiles

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The directory called sysName is a sandbox's /sys, and relays a sysTree. With a sysfs for each sandbox,
// the kernel would search all of them for each file of a removed network device, under the lock that
// every sandbox's start needs. Mounts of one sysfs would pass locks and inotify events between sandboxes.
const (
	sysName = "sys"
	// A node id has sysBit, the number of its sandbox, and in its low bits the index of its path, which is 0 for the root.
	sysBit         = 1 << 62
	pathIndexBits  = 24
	pathIndexLimit = 1 << pathIndexBits
)

func isSysNode(node uint64) bool { return node&sysBit != 0 }

func isSysRoot(node uint64) bool { return node%pathIndexLimit == 0 }

func (f *fileSystem) getSysPath(node uint64) string { return f.sys.getPath(node % pathIndexLimit) }

// listSysNames returns the entries of the root.
func listSysNames(tree *sysTree) (names []string, err error) {
	err = tree.listEntries(".", 0, func(entry fuse.DirEntry) bool {
		names = append(names, entry.Name)
		return true
	})
	slices.Sort(names)
	return names, err
}

func (f *fileSystem) addSysRoot(pid uint32, out *fuse.EntryOut) fuse.Status {
	out.NodeId = sysBit | f.lookupCount.Add(1)<<pathIndexBits%sysBit
	out.Attr = f.describeSysRoot(pid)
	out.SetEntryTimeout(cacheTimeout)
	return fuse.OK
}

// describeSysRoot has the size that personas have learned from a tmpfs.
func (f *fileSystem) describeSysRoot(pid uint32) fuse.Attr {
	const bytesPerEntry = 20
	v, entryCount := f.findView(int(pid)), uint32(len(f.sysNames))
	attributes := fuse.Attr{Ino: 1, Mode: unix.S_IFDIR | 0o555, Nlink: entryCount, Size: uint64(entryCount) * bytesPerEntry, Blksize: 4096, Owner: v.root}
	attributes.SetTimes(&v.fileTime, &v.fileTime, &v.fileTime)
	return attributes
}

// describeSysFile hides the times of sysfs, which are those of another sandbox's lookup.
func (f *fileSystem) describeSysFile(filePath string) (fuse.Attr, error) {
	attributes, err := f.sys.describeFile(filePath)
	now := time.Now()
	attributes.SetTimes(&now, &now, &now)
	return attributes, err
}

func (f *fileSystem) lookUpSysFile(parent uint64, name string, out *fuse.EntryOut) fuse.Status {
	if status := f.checkAccess(parent, unix.X_OK); !status.Ok() {
		return status
	}
	return f.fillSysEntry(parent, name, out)
}

func (f *fileSystem) fillSysEntry(parent uint64, name string, out *fuse.EntryOut) fuse.Status {
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
	filePath := path.Join(f.getSysPath(parent), name)
	attributes, err := f.describeSysFile(filePath)
	if err == nil {
		out.NodeId, out.Attr = parent-parent%pathIndexLimit+f.sys.ensureIndex(filePath)%pathIndexLimit, attributes
	} else if !errors.Is(err, unix.ENOENT) { // The node id 0 caches that error.
		return fuse.ToStatus(err)
	}
	return fuse.OK
}

func (f *fileSystem) getSysAttributes(in *fuse.InHeader, out *fuse.AttrOut) fuse.Status {
	if isSysRoot(in.NodeId) { // Its times change with each binding.
		out.Attr = f.describeSysRoot(in.Pid)
		return fuse.OK
	}
	attributes, err := f.describeSysFile(f.getSysPath(in.NodeId))
	out.Attr = attributes
	out.SetTimeout(cacheTimeout)
	return fuse.ToStatus(err)
}

func (f *fileSystem) readSysFile(in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	size, err := f.sys.readFile(f.getSysPath(in.NodeId), buffer[:min(len(buffer), int(in.Size))], in.Offset)
	return fuse.ReadResultData(buffer[:max(size, 0)]), fuse.ToStatus(err)
}

func (f *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	target := make([]byte, unix.PathMax)
	size, err := unix.Readlinkat(f.sys.root, f.getSysPath(in.NodeId), target)
	return target[:max(size, 0)], fuse.ToStatus(err)
}

// ReadDirPlus also looks each entry up, and OpenDir is not implemented. So find waits twice for a directory, and never for a file.
func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if status := f.checkAccess(in.NodeId, unix.R_OK|unix.X_OK); !status.Ok() {
		return status
	}
	addEntry := func(entry fuse.DirEntry) bool {
		file := out.AddDirLookupEntry(entry)
		if file != nil && entry.Name != "." && entry.Name != ".." {
			f.fillSysEntry(in.NodeId, entry.Name, file) // After an error, the kernel looks the name up itself.
		}
		return file != nil
	}
	if !isSysRoot(in.NodeId) {
		return fuse.ToStatus(f.sys.listEntries(f.getSysPath(in.NodeId), in.Offset, addEntry))
	}
	for index, name := range f.sysNames {
		if uint64(index) >= in.Offset && !addEntry(fuse.DirEntry{Name: name, Mode: unix.S_IFDIR, Ino: uint64(index + 1)}) {
			break
		}
	}
	return fuse.OK
}

func (f *fileSystem) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return f.checkAccess(in.NodeId, in.Mask)
}

func (f *fileSystem) checkAccess(node uint64, mask uint32) fuse.Status {
	if isSysNode(node) {
		return fuse.ToStatus(f.sys.checkAccess(f.getSysPath(node), mask))
	}
	if mask&^unix.R_OK != 0 {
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

func (f *fileSystem) Unlink(<-chan struct{}, *fuse.InHeader, string) fuse.Status { return fuse.EPERM }

func (f *fileSystem) Rmdir(<-chan struct{}, *fuse.InHeader, string) fuse.Status { return fuse.EPERM }

func (f *fileSystem) Rename(<-chan struct{}, *fuse.RenameIn, string, string) fuse.Status {
	return fuse.EPERM
}
