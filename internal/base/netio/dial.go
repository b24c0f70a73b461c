package netio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// disablePacing selects Reno, which every user may
// select. BBR, the default of some kernels, spaces out segments and cuts the
// window to four of them every 10 s, which delays small messages.
func disablePacing(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
	return errors.Join(err, optionErr)
}

// Dial connects to a node on the session path.
func Dial(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
	return DialWith(ctx, NewDialer(), address)
}

// NewDialer returns the settings of Dial.
func NewDialer() net.Dialer { return net.Dialer{Control: disablePacing} }

// DialWith connects from the process's own network namespace.
func DialWith(ctx context.Context, dialer net.Dialer, address netip.AddrPort) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", address.String())
}

// Listen accepts the connections of Dial.
func Listen(address netip.AddrPort) (net.Listener, error) {
	settings := net.ListenConfig{Control: disablePacing}
	settings.SetMultipathTCP(false)
	return settings.Listen(context.Background(), "tcp", address.String())
}

// SetAckTimeout makes conn fail when its peer leaves output unacknowledged for timeout.
func SetAckTimeout(conn *net.TCPConn, timeout time.Duration) error {
	socket, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
