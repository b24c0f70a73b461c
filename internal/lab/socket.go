package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrNotRunning means that no lab is running in a directory.
var ErrNotRunning = errors.New("no lab is running")

// useSocketAddress calls use with an address of the supervisor's socket that
// fits in sockaddr_un, however long the directory's path is.
func useSocketAddress[T any](directory string, use func(*net.UnixAddr) (T, error)) (result T, err error) {
	file, err := os.Open(directory)
	if err != nil {
		return result, err
	}
	defer file.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", file.Fd(), socketFileName)})
}

// listenOnSocket admits only the lab's user and root.
func listenOnSocket(directory string) (net.Listener, error) {
	path := filepath.Join(directory, socketFileName)
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	listener, err := useSocketAddress(directory, func(address *net.UnixAddr) (*net.UnixListener, error) { return net.ListenUnix("unix", address) })
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	listener.SetUnlinkOnClose(false)
	return listener, os.Chmod(path, 0o600)
}

func dialSocket(directory string) (*net.UnixConn, error) {
	conn, err := useSocketAddress(directory, func(address *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, address) })
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ECONNREFUSED):
		return nil, fmt.Errorf("%w in %s", ErrNotRunning, directory)
	case errors.Is(err, fs.ErrPermission):
		return nil, fmt.Errorf("the lab in %s belongs to another user: run the command as that user or with sudo", directory)
	default:
		return conn, err
	}
}

func getPeerPID(conn *net.UnixConn) (int, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	var optionErr error
	err = raw.Control(func(fd uintptr) { peer, optionErr = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	if err := errors.Join(err, optionErr); err != nil {
		return 0, fmt.Errorf("identify the lab's supervisor: %w", err)
	}
	return int(peer.Pid), nil
}
