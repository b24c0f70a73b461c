// Package guest is process 1 of a sandbox. It builds the file system, starts
// programs with reduced privileges and serves shell channels as sshd does.
//
// The guest runs from this package's init function when the executable is
// started as ProgramName. Any binary that can start a sandbox is thereby also
// its guest.
//
// The attacker controls the sandbox's files and can signal the guest. It cannot
// trace the guest, which is not dumpable and has more capabilities.
package guest

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/sandbox/control"
	"decoysplice/internal/sandbox/image"
)

// ProgramName is the argv[0] of a guest.
const ProgramName = "/sbin/init"

// RuntimeTimerSlack is the timer slack that a guest should inherit. Without it,
// the runtime's monitor thread wakes every 70 µs while the guest is busy.
const RuntimeTimerSlack = 3 * time.Millisecond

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
	runtime.LockOSThread()
	g := &guest{supervisor: newSupervisor()}
	go control.ServeStdin(g.handleRequest) // its exit makes the kernel kill the whole sandbox
	g.supervisor.run()
}

type guest struct {
	supervisor *supervisor
}

func (g *guest) handleRequest(request control.Request, files []*os.File) (control.Reply, error) {
	switch {
	case request.Boot != nil:
		return control.Reply{}, g.supervisor.callOnMainThread(func() error { return g.boot(*request.Boot, files) })
	case request.Bind != nil:
		return control.Reply{}, g.bindIdentity(*request.Bind)
	case request.OpenShell != nil:
		return control.Reply{}, g.openShell(*request.OpenShell, files[0])
	case request.Run != nil:
		return control.Reply{}, g.runCommand(*request.Run, files)
	case request.Dial != nil:
		sockets, err := dialFlow(*request.Dial)
		return control.Reply{Files: sockets}, err
	default:
		return control.Reply{}, errors.New("empty request")
	}
}

// boot runs on the main thread, whose restrictions all programs inherit.
func (g *guest) boot(boot control.Boot, files []*os.File) error {
	startSpareThreads()
	SetTimerSlack(defaultTimerSlack)
	// The machine may itself have inherited descriptors that lack this flag.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return os.NewSyscallError("close_range", err)
	}
	images := make([]image.Image, boot.ImageCount)
	for index := range images {
		images[index], files = image.Image{Archive: files[0], Index: files[1]}, files[2:]
	}
	mounts := map[string]*os.File{}
	for index, mountPoint := range boot.MountPoints {
		mounts[mountPoint] = files[index]
	}
	if err := buildRoot(boot, images, mounts); err != nil {
		return err
	}
	kernel, err := mountProc(boot.Limits)
	if err != nil {
		return err
	}
	g.supervisor.boot, g.supervisor.kernel = boot, kernel
	if err := enterRoot(); err != nil {
		return err
	}
	return errors.Join(prepareIdentity(), clearHostNames(), raiseLoopback(),
		applyLimits(boot.Limits), dropCapabilities(), installSeccompFilter())
}

// startSpareThreads makes the runtime create its threads now. A thread created
// later would take a PID from the session's plan, or fail during a fork bomb.
func startSpareThreads() {
	const spareThreadCount = 4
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

func (g *guest) openShell(binding protocol.Binding, socket *os.File) error {
	account, err := ensureAccount(binding.Login.User, g.supervisor.boot.SingleID)
	if err != nil {
		return err
	}
	conn, err := net.FileConn(socket)
	if err != nil {
		return err
	}
	go newSession(g.supervisor, link.NewConn(conn), binding, account).serve()
	return nil
}

func (g *guest) runCommand(command control.Command, outputs []*os.File) error {
	null, err := os.Open(os.DevNull)
	if err != nil {
		return err
	}
	defer null.Close()
	account := image.ResolveAccount(command.User)
	child, err := g.supervisor.startProcess(program{
		arguments:     []string{"bash", "-ec", command.Script},
		environment:   append([]string{"PATH=" + rootSearchPath, "HOME=" + account.Home, "USER=" + account.Name}, command.Environment...),
		account:       account,
		stdio:         [3]*os.File{null, outputs[0], outputs[1]},
		sharesSession: true,
	})
	if err != nil {
		return err
	}
	if <-child.exited; child.status != 0 {
		return fmt.Errorf("command failed with wait status %#x", uint32(child.status))
	}
	return nil
}
