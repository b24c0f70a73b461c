package cli

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
)

// Close cannot interrupt Accept on a blocking socket, so the console would ignore SIGTERM.
func TestConsoleListenerStaysNonblocking(t *testing.T) {
	t.Setenv(listenerVariable, "")
	listener, err := listenBeforeEnteringLab(&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, &deploymentFlags{directory: t.TempDir()})
	testenv.RequireNoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		if flags, err := unix.FcntlInt(descriptor, unix.F_GETFL, 0); err != nil || flags&unix.O_NONBLOCK == 0 {
			t.Errorf("the flags are %#x, expected O_NONBLOCK; error %v", flags, err)
		}
	}))
}
