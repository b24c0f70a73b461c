package guest

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// recoveryState is set by control.SetRecovery.
type recoveryState struct {
	// listener is valid while hasListener is set.
	listener                              int
	hasListener                           bool
	dump                                  control.Start
	dumpTimeout, exitTimeout, waitTimeout time.Duration
	// seccompListeners has a copy of the machine's, if any, since a server cannot list a directory without one.
	seccompListeners []int
}

func (r *recoveryState) applyRequest(request *control.SetRecovery, descriptors []int) {
	r.exitTimeout, r.waitTimeout = time.Duration(request.ExitTimeout), time.Duration(request.WaitTimeout)
	r.dump, r.dumpTimeout = request.Dump, time.Duration(request.DumpTimeout)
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
	g.exitPipe = -1
	_ = g.setDiskQuota(control.SetDiskQuota{ExtraBytes: control.DiskReserveBytes, ExtraInodeCount: control.DiskReserveInodeCount}) // Only a full disk needs it.
	if len(recovery.dump.Arguments) > 0 && !g.isShutDown {
		g.runDump(recovery.dump, recovery.dumpTimeout)
	}
	control.CloseDescriptors(g.recovery.seccompListeners...)
	g.recovery.seccompListeners = nil
	if g.shutDown(recovery.exitTimeout) != nil {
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

// runDump leaves a program that exceeds timeout to shutDown. Its files show whether it has succeeded.
func (g *guest) runDump(dump control.Start, timeout time.Duration) {
	g.waitForScripts(timeout / 2) // That of an interrupted snapshot takes the same locks, and writes the same files.
	pid, err := startWithoutStreams(control.Shell, dump.Arguments, dump.Environment, &syscall.SysProcAttr{Setsid: true, Credential: g.buildCredential(dump.Account)})
	if err == nil {
		g.children[pid] = child{pidDescriptor: -1, isScript: true}
		g.waitForScripts(timeout)
	}
}

func (g *guest) hasScripts() bool {
	g.reapChildren()
	return slices.ContainsFunc(slices.Collect(maps.Values(g.children)), func(running child) bool { return running.isScript })
}

// waitForScripts answers the intercepted calls meanwhile.
func (g *guest) waitForScripts(timeout time.Duration) {
	for deadline := time.Now().Add(timeout); g.hasScripts() && time.Now().Before(deadline); {
		var entries []unix.PollFd
		for _, listener := range g.recovery.seccompListeners {
			entries = append(entries, unix.PollFd{Fd: int32(listener), Events: unix.POLLIN})
		}
		if count, _ := unix.Poll(entries, int(exitPollInterval.Milliseconds())); count > 0 && entries[0].Revents&unix.POLLIN != 0 {
			answerWithoutMachine(uintptr(entries[0].Fd))
		}
	}
}

// answerWithoutMachine lets a program open and map files, open Unix sockets, and size its buffers. Its other intercepted calls fail as they do without a listener.
func answerWithoutMachine(listener uintptr) {
	var call control.Notification
	if !control.CallListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, &call) {
		return
	}
	answer := control.Response{ID: call.ID, NegativeErrno: -int32(unix.ENOSYS)}
	if call.Number == unix.SYS_OPENAT || call.Number == unix.SYS_MMAP || call.Number == unix.SYS_SYSINFO || call.Number == unix.SYS_SOCKET && call.Arguments[0] == unix.AF_UNIX {
		answer = control.Response{ID: call.ID, Flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	}
	control.CallListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, &answer)
}
