package netio

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read receives from the socket fd without blocking. The length is 0 after an error.
func Read(fd int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, 0)
}

// Write sends to the socket fd without blocking. The length is 0 after an error.
func Write(fd int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL)
}

// WouldBlock reports whether err from Read or Write means that the socket is not ready.
func WouldBlock(err error) bool { return errors.Is(err, unix.EAGAIN) }

// transferBytes does not announce the call to the Go scheduler. An announced
// call wakes the runtime's monitor thread, which moves the processor to another
// thread if the call lasts 20 µs, as a send through a tunnel does.
func transferBytes(number uintptr, fd int, data []byte, flags uintptr) (int, error) {
	for {
		length, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags|unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(length), nil
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
