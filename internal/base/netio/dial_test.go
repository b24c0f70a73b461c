package netio

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

func TestBothEndsUseReno(t *testing.T) {
	listener, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	testenv.RequireNoError(t, err)
	defer listener.Close()
	client, err := Dial(t.Context(), listener.Addr().(*net.TCPAddr).AddrPort())
	testenv.RequireNoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	testenv.RequireNoError(t, err)
	defer server.Close()
	for _, conn := range []net.Conn{client, server} {
		socket, err := conn.(*net.TCPConn).SyscallConn()
		testenv.RequireNoError(t, err)
		testenv.RequireNoError(t, socket.Control(func(descriptor uintptr) {
			if name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "reno" {
				t.Errorf("the congestion control of %s is %q (%v), expected reno", conn.LocalAddr(), name, err)
			}
		}))
	}
}
