package sandbox

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"
)

// serveSSHBanner takes ownership of the listener socket. It sends sshd's banner on
// each connection, which it closes when the client has answered.
func (s *instance) serveSSHBanner(socket int) error {
	const connectionLimit, loginTimeout, maxBannerSize = 8, 2 * time.Minute, 255
	file := os.NewFile(uintptr(socket), "listener")
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(socket, &status); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	s.sshdSockets = append(s.sshdSockets, status.Ino)
	listener, err := net.FileListener(file)
	if err != nil {
		return err
	}
	listener = netutil.LimitListener(listener, connectionLimit)
	context.AfterFunc(s.guestContext, func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() { // an error only ends the connection early
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(loginTimeout))
				_, _ = io.WriteString(conn, s.options.SSHBanner)
				_, _ = conn.Read(make([]byte, maxBannerSize))
			}()
		}
	}()
	return nil
}
