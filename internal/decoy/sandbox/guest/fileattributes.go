package guest

import (
	"errors"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

func describeStatus(status *unix.Stat_t) control.ArchiveEntry {
	return control.ArchiveEntry{
		Mode: int(status.Mode), UID: int(status.Uid), GID: int(status.Gid), Size: int(status.Size), IsAllocated: status.Blocks*512 >= status.Size,
		Times: [4]int{int(status.Atim.Sec), int(status.Atim.Nsec), int(status.Mtim.Sec), int(status.Mtim.Nsec)},
	}
}

func describeOpenFile(descriptor int, status *unix.Stat_t) (entry control.ArchiveEntry, err error) {
	entry = describeStatus(status)
	entry.Flags = readInodeFlags(descriptor)
	entry.Attributes, err = readAttributesWith(descriptor, unix.Flistxattr, unix.Fgetxattr)
	return entry, err
}

func readInodeFlags(descriptor int) int {
	var flags uint32
	_ = accessInodeFlags(descriptor, unix.FS_IOC_GETFLAGS, &flags) // tmpfs may lack them
	return int(flags & tmpfsInodeFlags)
}

// accessInodeFlags passes exemptionMark, so that the call is not intercepted.
func accessInodeFlags(descriptor int, request uintptr, flags *uint32) error {
	if _, _, errno := unix.Syscall6(unix.SYS_IOCTL, uintptr(descriptor), request, uintptr(unsafe.Pointer(flags)), exemptionMark, 0, 0); errno != 0 {
		return os.NewSyscallError("ioctl", errno)
	}
	return nil
}

// attributeBuffer has the kernel's maximum size of a value and of a list of names.
var attributeBuffer [64 << 10]byte

func readAttributes(name string) ([]string, error) {
	return readAttributesWith(name, unix.Llistxattr, unix.Lgetxattr)
}

// readAttributesWith leaves out the labels of the host's security module, and those that a program removes meanwhile.
func readAttributesWith[File any](file File, list func(File, []byte) (int, error), get func(File, string, []byte) (int, error)) (attributes []string, _ error) {
	size, err := list(file, attributeBuffer[:])
	if err != nil {
		return nil, err
	}
	for key := range strings.SplitSeq(string(attributeBuffer[:size]), "\x00") {
		if strings.HasPrefix(key, "user.") || strings.HasPrefix(key, "system.") || key == "security.capability" {
			if size, err = get(file, key, attributeBuffer[:]); err == nil {
				attributes = append(attributes, key, string(attributeBuffer[:size]))
			} else if !errors.Is(err, unix.ENODATA) {
				return nil, err
			}
		}
	}
	return attributes, nil
}
