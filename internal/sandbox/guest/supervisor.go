package guest

import (
	"os"
	"os/signal"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox/control"
	"decoysplice/internal/sandbox/image"
)

// supervisor starts and reaps all processes. It forks on the main thread, because
// the seccomp filter, capability bounding set and time namespace are per thread.
type supervisor struct {
	boot   control.Boot   // immutable after boot
	kernel kernelControls // immutable after boot

	calls           chan func()
	memoryLimitOnce sync.Once
	started         chan struct{} // is not empty after a fork

	// mutex also keeps a child from being reaped before it is in children.
	mutex    sync.Mutex
	children map[int]*process
}

// program describes an invocation of image.Shell.
type program struct {
	arguments   []string
	environment []string
	account     image.Account
	stdio       [3]*os.File
	// hasTerminal makes stdin the controlling terminal.
	hasTerminal bool
	// sharesSession keeps the program in the guest's session, and so at its priority.
	sharesSession bool
}

type process struct {
	pid    int
	exited chan struct{}
	status unix.WaitStatus // valid once exited is closed
}

func newSupervisor() *supervisor {
	return &supervisor{calls: make(chan func()), started: make(chan struct{}, 1), children: map[int]*process{}}
}

// run never returns.
func (s *supervisor) run() {
	resetSignalHandlers()
	childSignals := make(chan os.Signal, 1)
	signal.Notify(childSignals, unix.SIGCHLD, unix.SIGSEGV) // a SIGSEGV from kill(2) is otherwise fatal
	go func() {
		for range childSignals {
			s.reapChildren()
		}
	}()
	for call := range s.calls {
		call()
	}
}

// resetSignalHandlers removes the handlers that the runtime can do without. The
// kernel drops signals from inside the sandbox that process 1 does not handle.
// signal.Notify would cost two thread switches for each signal.
func resetSignalHandlers() {
	const lastSignal, signalSetSize = 64, 8
	var defaultAction [4]uint64 // struct sigaction
	for number := unix.Signal(1); number <= lastSignal; number++ {
		if number != unix.SIGCHLD && number != unix.SIGSEGV && number != unix.SIGURG {
			// This fails only for SIGKILL and SIGSTOP.
			_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0)
		}
	}
}

func (s *supervisor) callOnMainThread(call func() error) error {
	result := make(chan error, 1)
	s.calls <- func() { result <- call() }
	return <-result
}

func (s *supervisor) reapChildren() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		var status unix.WaitStatus
		pid, _ := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if child, ok := s.children[pid]; ok && !status.Stopped() {
			delete(s.children, pid)
			child.status = status
			close(child.exited)
		}
	}
}

func (s *supervisor) startProcess(p program) (*process, error) {
	s.memoryLimitOnce.Do(func() { go enforceMemoryLimit(s.boot.Limits.MemoryBytes, s.started) })
	attributes := &syscall.ProcAttr{
		Dir:   p.account.Home,
		Env:   p.environment,
		Files: []uintptr{p.stdio[0].Fd(), p.stdio[1].Fd(), p.stdio[2].Fd()},
		Sys:   &syscall.SysProcAttr{Setsid: !p.sharesSession, Setctty: p.hasTerminal},
	}
	if home, err := os.Stat(attributes.Dir); err != nil || !home.IsDir() {
		attributes.Dir = "/"
	}
	if !s.boot.SingleID {
		gid := uint32(p.account.GID)
		attributes.Sys.Credential = &syscall.Credential{Uid: uint32(p.account.UID), Gid: gid, Groups: []uint32{gid}}
	}
	child := &process{exited: make(chan struct{})}
	err := s.callOnMainThread(func() (err error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if child.pid, err = forkExec(image.Shell, p.arguments, attributes); err == nil {
			s.children[child.pid] = child
		}
		return os.NewSyscallError("fork", err)
	})
	select {
	case s.started <- struct{}{}:
	default:
	}
	return child, err
}

// signalGroup signals the process group of child, unless child has been reaped.
func (s *supervisor) signalGroup(child *process, number unix.Signal) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.children[child.pid] == child {
		_ = unix.Kill(-child.pid, number) // the group may have no members left
	}
}
