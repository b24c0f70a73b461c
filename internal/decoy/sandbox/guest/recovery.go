package guest

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// recoveryState is set by control.EnableRecovery.
type recoveryState struct {
	listener *os.File
	timeout  time.Duration
}

// waitForNextMachine reports whether stdin is a new control socket. It first ends all
// programs, since nothing limits or records them without a machine.
func (g *guest) waitForNextMachine() bool {
	recovery := g.recovery
	if g.recovery = (recoveryState{}); recovery.listener == nil || g.shutDown() != nil {
		return false
	}
	defer recovery.listener.Close()
	listener := int(recovery.listener.Fd())
	for deadline := time.Now().Add(recovery.timeout); time.Now().Before(deadline); {
		timeout := unix.NsecToTimespec(time.Until(deadline).Nanoseconds())
		if count, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, &timeout, nil); count > 0 {
			socket, _, err := unix.Accept4(listener, unix.SOCK_CLOEXEC)
			return err == nil && unix.Dup3(socket, unix.Stdin, 0) == nil
		}
	}
	return false
}
