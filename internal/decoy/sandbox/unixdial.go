package sandbox

import (
	"fmt"
	"net"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// DialUnix connects to the socket at path inside the sandbox. Its server sees userName as the peer.
func (s *Sandbox) DialUnix(path, userName string) (net.Conn, error) {
	root, err := os.OpenFile(s.getProcPath("root"), unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if s.ctx.Err() != nil { // Another process may have the guest's PID.
		return nil, errGuestExited
	}
	target, err := unix.Openat2(int(root.Fd()), path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(target)
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	userID := os.Geteuid()
	if HasIDRanges() {
		userID = s.hostID + s.resolveAccount(userName).UID
	}
	if err := connectAsUser(socket, fmt.Sprint("/proc/self/fd/", target), userID); err != nil {
		unix.Close(socket)
		return nil, &os.PathError{Op: "connect", Path: path, Err: err}
	}
	return ConvertToConn(socket)
}

// connectAsUser changes the effective user id of one thread. unix.Setresuid would change that of all.
func connectAsUser(socket int, path string, userID int) error {
	const unchangedID = ^uintptr(0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	originalID := os.Geteuid()
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchangedID, uintptr(userID), unchangedID); errno != 0 {
		return os.NewSyscallError("setresuid", errno)
	}
	err := unix.Connect(socket, &unix.SockaddrUnix{Name: path})
	if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchangedID, uintptr(originalID), unchangedID); errno != 0 {
		panic(errno) // A thread may always return to its real user id.
	}
	return err
}
