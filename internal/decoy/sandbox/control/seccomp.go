package control

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadlinkNumber is that of readlink(2) on x86-64. On arm64, no filter intercepts this number.
const ReadlinkNumber = 89

// Notification is struct seccomp_notif.
type Notification struct {
	ID        uint64
	PID, _    uint32
	Number, _ uint32
	_         uint64
	Arguments [6]uint64
}

// Response is struct seccomp_notif_resp.
type Response struct {
	ID            uint64
	Value         int64
	NegativeErrno int32
	Flags         uint32
}

// CallListener makes an ioctl on a seccomp listener. It fails only if the notifying call was interrupted or killed.
func CallListener[T any](listener, request uintptr, argument *T) (ok bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(unsafe.Pointer(argument))); errno != unix.EINTR {
			return errno == 0
		}
	}
}
