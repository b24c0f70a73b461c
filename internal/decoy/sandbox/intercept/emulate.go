package intercept

import (
	"cmp"
	"encoding/binary"
	"errors"
	"path"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/hardware"
)

func newErrorResponse(err error) response {
	if err == nil {
		return response{}
	}
	errno := unix.EPERM
	errors.As(err, &errno)
	return response{NegativeErrno: -int32(errno)}
}

// SetHardware replaces hardware.Default.
func (h *Handler) SetHardware(machine hardware.Machine) { h.machine.Store(&machine) }

func (h *Handler) getHardware() hardware.Machine { return *cmp.Or(h.machine.Load(), &hardware.Default) }

// readKernelLog answers syslog(2).
func (h *Handler) readKernelLog(caller *process, arguments [6]uint64) response {
	const bufferSize = 128 << 10
	h.hookMutex.Lock()
	readLog := h.hooks.ReadKernelLog
	h.hookMutex.Unlock()
	switch action := int32(arguments[0]); {
	case readLog == nil || action == unix.SYSLOG_ACTION_READ:
		return newErrorResponse(unix.EPERM)
	case action == unix.SYSLOG_ACTION_SIZE_BUFFER:
		return response{Value: bufferSize}
	case action == unix.SYSLOG_ACTION_READ_ALL || action == unix.SYSLOG_ACTION_READ_CLEAR:
		log := []byte(readLog())
		log = log[:min(len(log), int(uint32(arguments[2])))]
		caller.writeMemory(int64(arguments[1]), log)
		return response{Value: int64(len(log))}
	default:
		return response{}
	}
}

// setHostname answers sethostname(2).
func (h *Handler) setHostname(caller *process, arguments [6]uint64) response {
	const maxLength = 64
	if caller.getUserID() != h.RootHostID || arguments[1] > maxLength {
		return continueResponse
	}
	name := string(caller.readMemory(int64(arguments[0]), int64(arguments[1])))
	h.hookMutex.Lock()
	defer h.hookMutex.Unlock()
	if h.hooks.SetHostname == nil {
		return continueResponse
	}
	return newErrorResponse(h.hooks.SetHostname(name))
}

// openEntry follows a link in /proc/PID. It opens no device and no FIFO.
func (p *process) openEntry(name string) (int, error) {
	return unix.Openat(p.directory, name, unix.O_PATH|unix.O_CLOEXEC, 0)
}

// describeFileSystem answers statfs(2) on the sandbox's overlay as for a disk that
// also holds the image.
func (p *process) describeFileSystem(machine hardware.Machine, hidden DiskUsage, arguments [6]uint64) response {
	const imageInodeCount = 41_873
	blockCount, reservedBlockCount, inodeCount := machine.CountBlocks(), machine.CountReservedBlocks(), machine.CountInodes()
	target, origin := p.readPath(arguments[0]), "cwd"
	if path.IsAbs(target) {
		origin = "root"
	}
	directory, err := p.openEntry(origin)
	if err != nil {
		return continueResponse
	}
	defer unix.Close(directory)
	file, err := unix.Openat2(directory, target, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
	if err != nil {
		return continueResponse
	}
	defer unix.Close(file)
	var usage unix.Statfs_t
	err = unix.Fstatfs(file, &usage)
	if err == nil && usage.Type == unix.FUSE_SUPER_MAGIC && strings.HasPrefix(target, "/sys") {
		usage.Type, usage.Bsize, usage.Frsize, usage.Namelen = unix.SYSFS_MAGIC, 4096, 4096, unix.NAME_MAX
		return p.reportUsage(usage, arguments)
	}
	if err != nil || usage.Type != unix.OVERLAYFS_SUPER_MAGIC || usage.Blocks > hardware.Default.CountBlocks()/2 {
		return continueResponse
	}
	shown := ComputeDiskUsage(usage).Subtract(hidden)
	usedBlockCount, usedInodeCount := uint64(max(int64(machine.UsedBlockCount)+shown.BlockCount, 0)), uint64(max(imageInodeCount+shown.InodeCount, 0))
	if usage.Bfree == 0 {
		usedBlockCount = blockCount - reservedBlockCount
	}
	usage.Type, usage.Blocks, usage.Files = unix.EXT4_SUPER_MAGIC, blockCount, inodeCount
	usage.Bfree, usage.Bavail, usage.Ffree = blockCount-usedBlockCount, blockCount-usedBlockCount-reservedBlockCount, inodeCount-usedInodeCount
	return p.reportUsage(usage, arguments)
}

func (p *process) reportUsage(usage unix.Statfs_t, arguments [6]uint64) response {
	p.writeMemory(int64(arguments[1]), unsafe.Slice((*byte)(unsafe.Pointer(&usage)), unsafe.Sizeof(usage)))
	return response{}
}

// reportAffinity answers sched_getaffinity(2), which nproc counts, with the CPUs of machine.
func (p *process) reportAffinity(machine hardware.Machine, arguments [6]uint64) response {
	mask := binary.NativeEndian.AppendUint64(nil, 1<<machine.CPUCount-1)
	if int(uint32(arguments[1])) < len(mask) {
		return continueResponse
	}
	p.writeMemory(int64(arguments[2]), mask)
	return response{Value: int64(len(mask))}
}
