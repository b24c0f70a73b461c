package netio

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// IsAbstract reports whether path names a Unix socket that has no file.
func IsAbstract(path string) bool { return strings.HasPrefix(path, "@") }

// useUnixAddress calls use with an address of path that fits in sockaddr_un,
// however long the path of its directory is.
func useUnixAddress[T any](path string, use func(*net.UnixAddr) (T, error)) (result T, err error) {
	if IsAbstract(path) {
		return use(&net.UnixAddr{Net: "unix", Name: path})
	}
	directory, err := os.OpenFile(filepath.Dir(path), unix.O_PATH, 0)
	if err != nil {
		return result, err
	}
	defer directory.Close()
	return use(&net.UnixAddr{Net: "unix", Name: fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), filepath.Base(path))})
}

// ListenUnix replaces any socket at path by one with the given permissions.
func ListenUnix(path string, permissions fs.FileMode) (*net.UnixListener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(path) // The bind reports a failure.
	}
	listener, err := useUnixAddress(path, func(address *net.UnixAddr) (*net.UnixListener, error) { return net.ListenUnix("unix", address) })
	if err != nil {
		return nil, fmt.Errorf("listen on %s: %w", path, err)
	}
	listener.SetUnlinkOnClose(false)
	if IsAbstract(path) {
		return listener, nil
	}
	if err := os.Chmod(path, permissions); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// DialUnix connects to the socket of ListenUnix. It does not block.
func DialUnix(path string) (*net.UnixConn, error) {
	return useUnixAddress(path, func(address *net.UnixAddr) (*net.UnixConn, error) { return net.DialUnix("unix", nil, address) })
}
