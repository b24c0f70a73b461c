package intercept

import (
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

const (
	immutableAndAppendFlags = 0x10 | 0x20
	// Every file of ext4 has extentsFlag, and the overlay's upper layer refuses it.
	extentsFlag = 0x80000
)

// openOverlayFile reopens a descriptor of p, if that is a regular file or a
// directory in the sandbox's overlay.
func (p *process) openOverlayFile(descriptor uint32) (int, error) {
	handle, err := p.openEntry(fmt.Sprint("fd/", descriptor))
	if err != nil {
		return -1, err
	}
	defer unix.Close(handle)
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	err = errors.Join(unix.Fstat(handle, &status), unix.Fstatfs(handle, &fileSystem))
	fileType := status.Mode & unix.S_IFMT
	if err != nil || fileSystem.Type != unix.OVERLAYFS_SUPER_MAGIC || fileType != unix.S_IFREG && fileType != unix.S_IFDIR {
		return -1, errors.Join(err, unix.ENOTTY)
	}
	return unix.Open(fmt.Sprint("/proc/self/fd/", handle), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
}

// answerInodeFlags answers FS_IOC_GETFLAGS as ext4 does, and FS_IOC_SETFLAGS, whose
// immutable and append-only flags need a capability of the host. It changes only those
// two, only for the sandbox's root, and only in the sandbox's overlay, whose lower
// layers are read-only.
func (h *Handler) answerInodeFlags(caller *process, arguments [6]uint64) response {
	argument := caller.readMemory(int64(arguments[2]), 4)
	if len(argument) != 4 {
		return continueResponse
	}
	file, err := caller.openOverlayFile(uint32(arguments[0]))
	if err != nil {
		return continueResponse
	}
	defer unix.Close(file)
	flags, err := unix.IoctlGetUint32(file, unix.FS_IOC_GETFLAGS)
	requestedFlags := binary.NativeEndian.Uint32(argument)
	changedFlags := (flags ^ requestedFlags) & immutableAndAppendFlags
	switch {
	case err != nil:
		return continueResponse
	case uint32(arguments[1]) == unix.FS_IOC_GETFLAGS:
		if flags&control.ImageFileFlags == control.ImageFileFlags {
			flags &^= control.ImageFileFlags
		}
		caller.writeMemory(int64(arguments[2]), binary.NativeEndian.AppendUint32(nil, flags|extentsFlag))
		return response{}
	case changedFlags == 0 || caller.getUserID() != h.RootHostID:
		caller.writeMemory(int64(arguments[2]), binary.NativeEndian.AppendUint32(nil, requestedFlags&^extentsFlag))
		return continueResponse
	}
	h.hasLastingState.Store(true)
	return newErrorResponse(unix.IoctlSetPointerInt(file, unix.FS_IOC_SETFLAGS, int((flags^changedFlags)&^extentsFlag)))
}
