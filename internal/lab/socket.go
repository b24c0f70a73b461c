package lab

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
)

// ErrNotRunning means that no lab is running in a directory.
var ErrNotRunning = errors.New("no lab is running")

// listenOnSocket admits only the lab's user and root.
func listenOnSocket(directory string) (net.Listener, error) {
	return netio.ListenUnix(filepath.Join(directory, socketFileName), 0o600)
}

func dialSocket(directory string) (*net.UnixConn, error) {
	conn, err := netio.DialUnix(filepath.Join(directory, socketFileName))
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
