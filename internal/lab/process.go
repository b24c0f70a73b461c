package lab

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/isolation"
	"decoysplice/internal/dataplane/namespace"
)

// processTable starts and reaps the supervisor's children. As process 1, the
// supervisor also inherits orphans, so it alone calls wait4.
type processTable struct {
	binary       string
	logDirectory string
	// outerProc is the /proc of the PID namespace from which the lab was started.
	outerProc *os.Root

	mutex   sync.Mutex
	running map[int]*process // by PID inside the lab
}

type process struct {
	name     string
	logPath  string
	pid      int
	outerPID int
	exited   chan struct{}
	status   unix.WaitStatus // valid after exited is closed
}

// newProcessTable mounts a /proc that matches the lab's PID namespace.
func newProcessTable(directory string) (*processTable, error) {
	binary, binaryErr := os.Executable()
	outerProc, procErr := os.OpenRoot("/proc")
	t := &processTable{binary: binary, logDirectory: filepath.Join(directory, LogDirectoryName), outerProc: outerProc, running: map[int]*process{}}
	if err := errors.Join(binaryErr, procErr); err != nil {
		return nil, err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, fmt.Errorf("stop mount propagation to the host: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return nil, fmt.Errorf("mount /proc: %w", err)
	}
	childSignals := make(chan os.Signal, 1)
	signal.Notify(childSignals, unix.SIGCHLD)
	go func() {
		for range childSignals {
			t.reapChildren()
		}
	}()
	return t, nil
}

func (t *processTable) reapChildren() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for {
		var status unix.WaitStatus
		pid, _ := unix.Wait4(-1, &status, unix.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if child, ok := t.running[pid]; ok {
			delete(t.running, pid)
			child.status = status
			close(child.exited)
		}
	}
}

func (t *processTable) buildSubcommand(arguments ...string) *Program {
	return &Program{Arguments: append([]string{t.binary}, arguments...)}
}

// findExecutable leaves a path with a slash to be resolved from p.Directory.
func (p *Program) findExecutable() (string, error) {
	if strings.Contains(p.Arguments[0], "/") {
		return p.Arguments[0], nil
	}
	return exec.LookPath(p.Arguments[0])
}

// startProcess runs program in its own process group, appending to NAME.log.
func (t *processTable) startProcess(name string, network *networkNamespace, program *Program) (*process, error) {
	executable, err := program.findExecutable()
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	child := &process{name: name, logPath: filepath.Join(t.logDirectory, name+".log"), exited: make(chan struct{})}
	log, err := openLog(child.logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	input, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pidfd := -1
	attributes := &syscall.ProcAttr{Dir: program.Directory, Env: append(os.Environ(), isolation.AllowWeakSetting), Files: []uintptr{input.Fd(), log.Fd(), log.Fd()}, Sys: &syscall.SysProcAttr{Setpgid: true, PidFD: &pidfd}}
	err = namespace.Run(network.file, func() (err error) {
		child.pid, err = syscall.ForkExec(executable, program.Arguments, attributes)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	defer unix.Close(pidfd)
	t.running[child.pid] = child
	child.outerPID, err = t.readOuterPID(pidfd)
	return child, err
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
}

// readOuterPID relies on each /proc showing PIDs as its own namespace sees them.
func (t *processTable) readOuterPID(pidfd int) (pid int, err error) {
	info, err := t.outerProc.ReadFile(fmt.Sprint("self/fdinfo/", pidfd))
	if err != nil {
		return 0, err
	}
	_, value, _ := bytes.Cut(info, []byte("\nPid:"))
	_, err = fmt.Sscan(string(value), &pid)
	return pid, err
}

// isRunning and sendSignal accept a nil process, which was never started.
func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendSignal(number unix.Signal) error {
	if !p.isRunning() {
		return errors.New("the process is not running")
	}
	return unix.Kill(-p.pid, number)
}

// pauseProcess returns when all threads have stopped. The wait is bounded, since a
// thread in vfork neither runs nor stops while its child is stopped.
func (p *process) pauseProcess() error {
	const timeout, pollInterval = 2 * time.Second, time.Millisecond
	if err := p.sendSignal(unix.SIGSTOP); err != nil {
		return err
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, p.pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil); err != nil || info.Signo != 0 {
			return err
		}
	}
	return nil
}

// killProcess returns when the process has exited.
func (p *process) killProcess() {
	if p.sendSignal(unix.SIGKILL) == nil {
		<-p.exited
	}
}

// describeExit returns an error with the end of the exited process's log.
func (p *process) describeExit() error {
	cause := fmt.Sprint("status ", p.status.ExitStatus())
	if p.status.Signaled() {
		cause = unix.SignalName(p.status.Signal())
	}
	return fmt.Errorf("%s exited with %s; %s ends:\n%s", p.name, cause, p.logPath, ReadLogTail(p.logPath))
}

// ReadLogTail returns the last lines of a log, or nothing if it is unreadable.
func ReadLogTail(path string) []byte {
	const maxLineCount = 15
	content, _ := os.ReadFile(path)
	lines := bytes.SplitAfter(bytes.TrimSpace(content), []byte("\n"))
	return bytes.Join(lines[max(0, len(lines)-maxLineCount):], nil)
}
