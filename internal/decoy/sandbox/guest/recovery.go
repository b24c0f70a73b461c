package guest

import (
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// recoveryState is set by control.SetRecovery.
type recoveryState struct {
	// listener is valid while hasListener is set.
	listener                 int
	hasListener              bool
	exitTimeout, waitTimeout time.Duration
}

func (r *recoveryState) applyRequest(request *control.SetRecovery, descriptors []int) {
	r.exitTimeout, r.waitTimeout = time.Duration(request.ExitTimeout), time.Duration(request.WaitTimeout)
	if len(descriptors) > 0 {
		r.closeListener()
		// A failure, for lack of descriptors, must not end the sandbox.
		listener, err := unix.FcntlInt(uintptr(descriptors[0]), unix.F_DUPFD_CLOEXEC, 3)
		r.listener, r.hasListener = listener, err == nil
	}
}

func (r *recoveryState) closeListener() {
	if r.hasListener {
		unix.Close(r.listener)
	}
	r.hasListener = false
}

// waitForNextMachine reports whether stdin is a new control socket. It first ends all
// programs, since nothing limits or records them without a machine.
func (g *guest) waitForNextMachine() bool {
	recovery := g.recovery
	if !recovery.hasListener || recovery.waitTimeout <= 0 {
		return false
	}
	// A machine that has closed the socket itself, after a timeout, then sees an exit.
	unix.Close(g.exitPipe)
	if g.exitPipe = -1; g.shutDown(recovery.exitTimeout) != nil {
		return false
	}
	for deadline := time.Now().Add(recovery.waitTimeout); time.Now().Before(deadline); {
		timeout := unix.NsecToTimespec(time.Until(deadline).Nanoseconds())
		if count, _ := unix.Ppoll([]unix.PollFd{{Fd: int32(recovery.listener), Events: unix.POLLIN}}, &timeout, nil); count > 0 {
			socket, _, err := unix.Accept4(recovery.listener, unix.SOCK_CLOEXEC)
			defer unix.Close(socket)
			return err == nil && unix.Dup3(socket, unix.Stdin, 0) == nil
		}
	}
	return false
}
