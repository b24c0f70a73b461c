package sandbox

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox/control"
	"decoysplice/internal/sandbox/guest"
	"decoysplice/internal/sandbox/image"
)

// Creating a user namespace takes a full fork, which stops all threads of the
// caller for a time that grows with its heap. A small process, the launcher,
// therefore forks the guests. It exits when the process that started it does.

const (
	launcherName = "sandbox-launcher"
	selfPath     = "/proc/self/exe"
)

var launcher struct {
	mutex sync.Mutex
	conn  *control.Conn // nil before the first launch and after a failed one
}

func init() {
	if len(os.Args) == 1 && os.Args[0] == launcherName {
		_ = os.WriteFile("/proc/self/comm", []byte(launcherName), 0) // for ps, which would show a descriptor number
		guest.SetTimerSlack(guest.RuntimeTimerSlack)
		control.ServeStdin(handleLaunch)
	}
}

// startExecutable runs path under name, with socket as its stdin and extraFile,
// which may be nil, as descriptor 3.
func startExecutable(path, name string, socket, extraFile *os.File, attributes *syscall.SysProcAttr) (*os.Process, error) {
	return os.StartProcess(path, []string{name}, &os.ProcAttr{
		Dir: "/",
		// This minimizes the threads and memory of the Go runtime.
		Env:   []string{"GOMAXPROCS=1", "GODEBUG=containermaxprocs=0,updatemaxprocs=0,disablethp=1"},
		Files: []*os.File{socket, nil, os.Stderr, extraFile},
		Sys:   attributes,
	})
}

func handleLaunch(request control.Request, files []*os.File) (control.Reply, error) {
	attributes, err := buildProcessAttributes(image.ResolveAccount(request.Launch.User), request.Launch.HostID)
	if err != nil {
		return control.Reply{}, err
	}
	attributes.Cloneflags |= unix.CLONE_PARENT
	process, err := startExecutable(selfPath, guest.ProgramName, files[0], nil, attributes)
	if err != nil {
		return control.Reply{}, fmt.Errorf("a sandbox needs user namespaces and an executable that all users may run: %w", err)
	}
	reply := control.Reply{PID: process.Pid}
	return reply, process.Release()
}

// startStandalone runs the embedded executable from a file that is sealed,
// because all guests share it.
func startStandalone(socket *os.File, attributes *syscall.SysProcAttr) (*os.Process, error) {
	file, err := image.CreateMemoryFile(launcherName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.WriteString(standaloneExecutable); err != nil {
		return nil, err
	}
	const seals = unix.F_SEAL_SEAL | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_WRITE
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, seals); err != nil {
		return nil, fmt.Errorf("seal executable: %w", err)
	}
	return startExecutable("/proc/self/fd/3", launcherName, socket, file, attributes)
}

func startLauncherProcess(socket *os.File) (*os.Process, error) {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if standaloneExecutable != "" {
		process, err := startStandalone(socket, attributes)
		if err == nil {
			return process, nil
		}
		slog.Warn("slots start slowly, because the embedded guest cannot run from a memfd", "error", err)
	}
	return startExecutable(selfPath, launcherName, socket, nil, attributes)
}

func startLauncher() (*control.Conn, error) {
	conn, remote, err := control.NewPair()
	if err != nil {
		return nil, err
	}
	defer remote.Close()
	process, err := startLauncherProcess(remote)
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("start launcher: %w", err)
	}
	go func() { _, _ = process.Wait() }()
	return conn, nil
}

// launchGuest returns a guest that is a child of this process and has socket as
// its control socket.
func launchGuest(ctx context.Context, launch control.Launch, socket *os.File) (_ *os.Process, err error) {
	launcher.mutex.Lock()
	defer launcher.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if launcher.conn == nil {
		if launcher.conn, err = startLauncher(); err != nil {
			return nil, err
		}
	}
	reply, err := launcher.conn.Call(ctx, control.Request{Launch: &launch}, socket)
	if err != nil {
		launcher.conn.Close()
		launcher.conn = nil
		return nil, err
	}
	return os.FindProcess(reply.PID)
}
