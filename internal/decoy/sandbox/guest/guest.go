// Package guest is process 1 of a sandbox. It builds the file system and starts
// programs with reduced privileges. Every slot pays for the initialization of
// its imports, so they exclude package net and the rest of the product.
//
// The guest runs from this package's init function when the executable is
// started as ProgramName. Any binary that can start a sandbox is thereby also
// its guest.
//
// The attacker controls the sandbox's files and can signal the guest. It cannot
// trace the guest, which is not dumpable and has more capabilities.
package guest

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// ProgramName is the argv[0] of a guest.
const ProgramName = "/sbin/init"

// RuntimeTimerSlack is the timer slack that a guest should inherit. Without it,
// the runtime's monitor thread wakes every 70 µs while the guest is busy.
const RuntimeTimerSlack = 500 * time.Millisecond

// defaultTimerSlack is the kernel's, which the sandbox's programs get.
const defaultTimerSlack = 50 * time.Microsecond

// SetTimerSlack applies to the calling thread and to the tasks that it creates.
func SetTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // every value is valid
}

func init() {
	if os.Getpid() != 1 || len(os.Args) != 1 || os.Args[0] != ProgramName {
		return
	}
	if os.Getenv(restartedVariable) == "" {
		restartWithHigherThreadIDs()
	}
	// The runtime keeps an init function on the main thread. The guest's exit makes
	// the kernel kill the whole sandbox.
	(&guest{children: map[int]child{}, loginPIDs: map[int]int{}}).run()
}

// restartedVariable is set in the guest's second execution.
const restartedVariable = "RESTARTED"

// restartWithHigherThreadIDs frees the PIDs from 2, which the runtime's threads have
// taken, for the synthetic processes.
func restartWithHigherThreadIDs() {
	const lastSyntheticPID = "700"
	err := writeFile("/proc/sys/kernel/ns_last_pid", lastSyntheticPID)
	if err == nil {
		err = unix.Exec("/proc/self/exe", os.Args, append(os.Environ(), restartedVariable+"=1"))
	}
	fmt.Fprintln(os.Stderr, "restart process 1 of a sandbox:", err)
	os.Exit(1)
}

type guest struct {
	singleID   bool
	isRestored bool
	isShutDown bool
	// hasBoundSystemDirectory is set while that of control.Bind covers the default one.
	hasBoundSystemDirectory bool
	// diskBytes is that of control.Limits.
	diskBytes uint64
	kernel    kernelControls
	root      rootDescriptors
	exitPipe  int
	children  map[int]child // by PID
	loginPIDs map[int]int   // by terminal index
	// skeleton lacks the contents of synthetic directories, whose times are not set.
	skeleton []control.File
	// fileTime is that of the latest control.Bind.
	fileTime int64
	baseline baseline
	cron     cronState
	recovery recoveryState
	deltas   deltaState
	scans    scanState
}

func (g *guest) handleRequest(request control.Request, descriptors []int) (reply control.Reply, err error) {
	switch request := request.(type) {
	case *control.Boot:
		if err := g.boot(*request, descriptors); err != nil {
			return reply, err
		}
		return g.buildBootReply(*request)
	case *control.Reset:
		err = errors.Join(g.reset(), g.detachSystemDirectory())
	case *control.Save:
		err = g.save(descriptors[0])
	case *control.Snapshot:
		return g.writeSnapshot(request, descriptors[0])
	case *control.WatchFiles:
		g.scans.watch, err = newFileWatch(descriptors[0])
	case *control.WriteChanges:
		err = g.scans.baseline.pending.writeChanges(descriptors[0])
	case *control.TakeChanges:
		return g.takeChanges(request)
	case *control.SetDiskQuota:
		err = g.setDiskQuota(*request)
	case *control.CheckIdle:
		err = g.checkIdle()
	case *control.SetRecovery:
		g.recovery.applyRequest(request, descriptors)
	case *control.ShutDown:
		err = g.shutDown(time.Duration(request.ExitTimeout))
	case *control.CompleteReboot:
		err = g.completeReboot(request.BootRecords)
	case *control.ReadKernelState:
		reply.PID = g.kernel.readLastPID()
		reply.Text, err = g.kernel.readHostname()
	case *control.AddProcesses:
		err = g.addProcesses(request.Files)
	case *control.RemoveProcesses:
		reply.PID = g.removeProcesses(request)
	case *control.SetHostname:
		err = setHostname(request.Name)
	case *control.OpenUpperLayer:
		reply.Descriptors = make([]int, 1)
		reply.Descriptors[0], err = unix.FcntlInt(uintptr(g.root.upper), unix.F_DUPFD_CLOEXEC, 3)
	case *control.RestoreFileTimes:
		err = g.restoreFileTimes(request)
	case *control.TakeDeltas:
		err = g.takeDeltas(request, descriptors)
	case *control.CheckFiles:
		reply.Text, err = g.checkFiles(request)
	case *control.Bind:
		err = g.bindIdentity(request)
	case *control.EnsureAccount:
		reply.Account, err = g.ensureAccount(request.Name)
	case *control.ReadLoginMessage:
		reply.Text = buildLoginMessage(request)
	case *control.OpenTerminal:
		return g.openTerminal(request.UID)
	case *control.Start:
		g.startProcess(request, descriptors)
	case *control.RaiseLastPID:
		g.kernel.raiseLastPID(request.PID)
	case *control.Signal:
		g.signalGroup(request)
	case *control.LogOut:
		g.logOut(request.TerminalIndex)
	case *control.Dial:
		return dialFlow(*request)
	default:
		err = fmt.Errorf("a guest cannot handle %T", request)
	}
	return reply, err
}

// boot restricts the main thread, from which all programs inherit.
func (g *guest) boot(boot control.Boot, descriptors []int) (err error) {
	startSpareThreads()
	SetTimerSlack(defaultTimerSlack)
	// The machine may itself have inherited descriptors that lack this flag.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	if g.exitPipe, err = unix.FcntlInt(uintptr(descriptors[0]), unix.F_DUPFD_CLOEXEC, 3); err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	// The machine has moved the guest to its cgroup, whose name programs must not see.
	if err := errors.Join(os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWCGROUP)), openOOMScore()); err != nil {
		return err
	}
	g.singleID, g.isRestored, g.diskBytes = boot.SingleID, boot.IsRestored, boot.Limits.DiskBytes
	g.skeleton = slices.DeleteFunc(slices.Clone(boot.Skeleton), func(file control.File) bool { return strings.IndexByte(file.Path, '/') > 0 })
	mounts := map[string]int{}
	for index, mountPoint := range boot.MountPoints {
		mounts[mountPoint] = descriptors[1+index]
	}
	var archive io.Reader
	if boot.IsRestored {
		pipe, err := duplicateFile(descriptors[len(descriptors)-1])
		if err != nil {
			return err
		}
		defer pipe.Close()
		archive = bufio.NewReaderSize(pipe, archiveBufferSize)
	}
	if err := g.buildRoot(boot, mounts, archive); err != nil {
		return err
	}
	if err := g.mountProc(boot); err != nil {
		return err
	}
	if err := g.coverProcFiles(mounts); err != nil {
		return err
	}
	if err := enterRoot(boot); err != nil {
		return err
	}
	err = errors.Join(clearHostNames(), raiseLoopback(), applyLimits(boot.Limits))
	if !boot.OwnsKernel {
		err = errors.Join(err, dropCapabilities())
	}
	return errors.Join(err, g.recordBaseline())
}

// buildBootReply ends by installing the seccomp filter, whose notifications nobody
// answers before the reply has arrived.
func (g *guest) buildBootReply(boot control.Boot) (control.Reply, error) {
	proc, err := openPath("/proc")
	if err != nil {
		return control.Reply{}, err
	}
	var sockets []int
	if boot.ListensForSSH {
		sockets = listenForSSH()
	}
	listeners, err := installSeccompFilter(boot.OwnsKernel)
	for _, listener := range listeners {
		if duplicate, err := unix.FcntlInt(uintptr(listener), unix.F_DUPFD_CLOEXEC, 3); err == nil {
			g.recovery.seccompListeners = append(g.recovery.seccompListeners, duplicate)
		}
	}
	return control.Reply{SocketCount: len(sockets), Descriptors: slices.Concat([]int{proc}, sockets, listeners)}, err
}

// startSpareThreads makes the runtime create its threads now. A thread created
// later would take a PID from the session's plan, or fail during a fork bomb.
func startSpareThreads() {
	const spareThreadCount = 3
	var locked sync.WaitGroup
	locked.Add(spareThreadCount)
	for range spareThreadCount {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		}()
	}
	locked.Wait()
}
