package procfiles

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/hostmodel"
	"decoysplice/internal/decoy/sandbox/hardware"
	"decoysplice/internal/protocol"
)

const (
	// firstFileNode is the lowest node id of fileNames[0]. The ids of one file differ by multiples of len(fileNames).
	firstFileNode = fuse.FUSE_ROOT_ID + 1
	// cacheTimeout keeps path lookups in the kernel. Names, and the attributes of files, never change.
	cacheTimeout = 365 * 24 * time.Hour
	// snapshotCountLimit bounds the memory that sandboxes can hold with open files.
	snapshotCountLimit = 4096
)

type fileSystem struct {
	fuse.RawFileSystem
	machineMemory           hostmodel.Memory
	unboundView             view
	initialCounters         map[string]string
	sys                     *sysTree
	sysNames                []string
	lastHandle, lookupCount atomic.Uint64

	mutex sync.Mutex
	// snapshots holds, by file handle, the contents at the last read from offset 0.
	snapshots map[uint64]string
}

// Mount mounts the files on directory, in the mount namespace of the calling
// thread, and serves them until the last copy of the mount is gone. It needs root.
func Mount(directory string) error {
	files, err := newFileSystem()
	if err != nil {
		return err
	}
	if files.sys, err = mountSysTree(); err != nil {
		return err
	}
	if files.sysNames, err = listSysNames(files.sys); err != nil {
		return err
	}
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/fuse: %w", err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other,max_read=16384", device)
	if err := unix.Mount("proc", directory, "fuse", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, options); err != nil {
		unix.Close(device)
		return fmt.Errorf("mount a FUSE file system on %s: %w", directory, err)
	}
	server, err := fuse.NewServer(files, fmt.Sprint("/dev/fd/", device), &fuse.MountOptions{DisableXAttrs: true, MaxWrite: 16384})
	if err != nil {
		return fmt.Errorf("start the FUSE server: %w", err)
	}
	go server.Serve()
	return nil
}

var getMachineMemory = sync.OnceValues(func() (hostmodel.Memory, error) { return hostmodel.ParseMemory(hardware.FormatMemoryInfo()) })

func newFileSystem() (*fileSystem, error) {
	memory, err := getMachineMemory()
	return &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), machineMemory: memory, initialCounters: readCounterFiles(),
		unboundView: view{host: hostmodel.Host{BootTime: time.Now()}, kernel: hostmodel.GetKernel(protocol.Binding{}), seed: rand.Uint64()}, snapshots: map[uint64]string{},
	}, err
}

func getFileIndex(node uint64) uint64 { return (node - firstFileNode) % uint64(len(fileNames)) }

func describeNode(node uint64) fuse.Attr {
	attributes := fuse.Attr{Ino: firstFileNode + getFileIndex(node), Mode: unix.S_IFREG | 0o444, Nlink: 1, Blksize: 1024}
	if node == fuse.FUSE_ROOT_ID {
		attributes.Ino, attributes.Mode = node, unix.S_IFDIR|0o555
	}
	now := time.Now()
	attributes.SetTimes(&now, &now, &now)
	return attributes
}

// Lookup ignores a suffix after a dot. Each sandbox uses its own, and so gets inodes
// whose locks and inotify events reach no other.
func (f *fileSystem) Lookup(_ <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if isSysNode(in.NodeId) {
		return f.lookUpSysFile(in.NodeId, name, out)
	}
	if name, _, _ = strings.Cut(name, "."); name == sysName {
		return f.addSysRoot(in.Pid, out)
	}
	index := slices.Index(fileNames, name)
	if index < 0 {
		return fuse.ENOENT
	}
	out.NodeId = uint64(firstFileNode+index) + f.lookupCount.Add(1)*uint64(len(fileNames))
	out.Attr = describeNode(out.NodeId)
	out.SetEntryTimeout(cacheTimeout)
	out.SetAttrTimeout(cacheTimeout)
	return fuse.OK
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if isSysNode(in.NodeId) {
		return f.getSysAttributes(&in.InHeader, out)
	}
	out.Attr = describeNode(in.NodeId)
	out.SetTimeout(cacheTimeout)
	return fuse.OK
}

// StatFs reports no blocks, so df omits the mount.
func (f *fileSystem) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status {
	return fuse.OK
}

// Open bypasses the page cache, which all sandboxes share.
func (f *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if in.Flags&unix.O_ACCMODE != unix.O_RDONLY {
		return fuse.EACCES
	}
	out.Fh, out.OpenFlags = f.lastHandle.Add(1), fuse.FOPEN_DIRECT_IO|fuse.FOPEN_NOFLUSH
	return f.checkAccess(in.NodeId, unix.R_OK)
}

// Read formats the file again at offset 0, as procfs does: top rewinds its files.
func (f *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if isSysNode(in.NodeId) {
		return f.readSysFile(in, buffer)
	}
	f.mutex.Lock()
	content, exists := f.snapshots[in.Fh]
	f.mutex.Unlock()
	if !exists || in.Offset == 0 {
		content = f.formatFile(fileNames[getFileIndex(in.NodeId)], int(in.Pid))
		f.mutex.Lock()
		if exists || len(f.snapshots) < snapshotCountLimit {
			f.snapshots[in.Fh] = content
		}
		f.mutex.Unlock()
	}
	size := copy(buffer[:min(len(buffer), int(in.Size))], content[min(in.Offset, uint64(len(content))):])
	return fuse.ReadResultData(buffer[:size]), fuse.OK
}

func (f *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.snapshots, in.Fh)
}
