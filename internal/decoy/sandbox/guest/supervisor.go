package guest

import (
	"cmp"
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// child is a program that has not been reaped.
type child struct {
	processID uint64
	// pidDescriptor is -1 if it could not be opened.
	pidDescriptor int
	// isScript is true for a script of the machine, as opposed to a visit's program.
	isScript bool
}

// run never returns. The guest has one goroutine, on the main thread, because the
// seccomp filter, capability bounding set and time namespace are per thread, and
// because switches between threads would cost more than its work.
func (g *guest) run() {
	resetSignalHandlers()
	var descriptors []unix.PollFd
	for {
		descriptors = append(descriptors[:0], unix.PollFd{Fd: int32(unix.Stdin), Events: unix.POLLIN})
		for _, running := range g.children {
			descriptors = append(descriptors, unix.PollFd{Fd: int32(running.pidDescriptor), Events: unix.POLLIN})
		}
		timeout := unix.NsecToTimespec(g.startCronIfNeeded().Nanoseconds())
		_, _ = unix.Ppoll(descriptors, &timeout, nil) // the SIGCHLD of an orphan interrupts it
		if descriptors[0].Revents != 0 {
			control.ServeRequest(g.handleRequest, g.waitForNextMachine)
		}
		g.reapChildren()
	}
}

// resetSignalHandlers removes the handlers that the runtime can do without. The
// kernel drops signals from inside the sandbox that process 1 does not handle.
func resetSignalHandlers() {
	const lastSignal, signalSetSize = 64, 8
	var defaultAction [4]uint64 // struct sigaction
	for number := unix.Signal(1); number <= lastSignal; number++ {
		if number != unix.SIGCHLD && number != unix.SIGURG {
			// This fails only for SIGKILL and SIGSTOP.
			_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0)
		}
	}
}

func (g *guest) reapChildren() {
	for {
		var status unix.WaitStatus
		pid, _ := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if exited, ok := g.children[pid]; ok && !status.Stopped() {
			g.reportExit(control.Exit{ProcessID: exited.processID, Status: status})
			delete(g.children, pid)
			unix.Close(exited.pidDescriptor)
		}
	}
}

func (g *guest) reportExit(exit control.Exit) {
	record := exit.Encode()
	_, _ = unix.Write(g.exitPipe, record[:]) // fails only if the machine has closed the control socket too
}

func (g *guest) startProcess(request *control.Start, descriptors []int) {
	account, hasTerminal := request.Account, request.Login != control.Login{}
	attributes := &syscall.ProcAttr{
		Dir: account.Home,
		Env: request.Environment,
		Sys: &syscall.SysProcAttr{Setsid: !request.SharesSession, Setctty: hasTerminal, Credential: g.buildCredential(account)},
	}
	for _, descriptor := range descriptors {
		attributes.Files = append(attributes.Files, uintptr(descriptor))
	}
	var home unix.Stat_t
	if unix.Stat(account.Home, &home) != nil || home.Mode&unix.S_IFMT != unix.S_IFDIR {
		attributes.Dir = "/"
	}
	g.kernel.raiseLastPID(request.LastPID)
	pid, err := forkExec(cmp.Or(request.Path, control.Shell), request.Arguments, attributes)
	if err != nil {
		exit := control.Exit{ProcessID: request.ProcessID, StartError: unix.EINVAL}
		errors.As(err, &exit.StartError)
		g.reportExit(exit)
		return
	}
	pidDescriptor, _ := unix.PidfdOpen(pid, 0) // without it, the child is reaped as an orphan is
	g.children[pid] = child{request.ProcessID, pidDescriptor, request.SharesSession}
	if hasTerminal {
		g.loginPIDs[request.Login.TerminalIndex] = pid
		writeLoginRecord(request.Login, pid)
	}
}

func (g *guest) logOut(terminalIndex int) {
	if pid, ok := g.loginPIDs[terminalIndex]; ok {
		delete(g.loginPIDs, terminalIndex)
		writeLoginRecord(control.Login{TerminalIndex: terminalIndex, Time: int(time.Now().Unix())}, pid)
	}
}

func (g *guest) signalGroup(request *control.Signal) {
	for pid, running := range g.children {
		if running.processID == request.ProcessID {
			_ = unix.Kill(-pid, unix.Signal(request.Number)) // the group may have no members left
		}
	}
}
