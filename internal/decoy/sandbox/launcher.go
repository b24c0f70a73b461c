package sandbox

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/launcher"
)

var sharedLauncher struct {
	mutex sync.Mutex
	conn  *controlConn // nil before the first launch and after a failed one
}

// startStandalone runs the embedded executable from a file that is sealed,
// because all guests share it.
func startStandalone(socket int, attributes *syscall.SysProcAttr) (pid int, err error) {
	file, err := createMemoryFile(launcher.ProgramName)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if _, err := file.WriteString(standaloneExecutable); err != nil {
		return 0, err
	}
	const seals = unix.F_SEAL_SEAL | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_WRITE
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, seals); err != nil {
		return 0, fmt.Errorf("seal executable: %w", err)
	}
	return launcher.StartExecutable("/proc/self/fd/3", launcher.ProgramName, attributes, socket, file.Fd())
}

func startLauncherProcess(socket int) (pid int, err error) {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if HasIDRanges() {
		attributes.Cloneflags = unix.CLONE_NEWNS // for guest.EnterEmptyRoot
	}
	if standaloneExecutable != "" {
		pid, err := startStandalone(socket, attributes)
		if err == nil {
			return pid, nil
		}
		slog.Warn("slots start slowly, because the embedded guest cannot run from a memfd", "error", err)
	}
	return launcher.StartExecutable(launcher.SelfPath, launcher.ProgramName, attributes, socket)
}

func startLauncher() (*controlConn, error) {
	conn, remote, err := newControlPair()
	if err != nil {
		return nil, err
	}
	defer unix.Close(remote)
	pid, err := startLauncherProcess(remote)
	if err != nil {
		conn.close()
		return nil, fmt.Errorf("start launcher: %w", err)
	}
	go func() { _, _ = unix.Wait4(pid, nil, 0, nil) }()
	return conn, nil
}

// launchGuest returns a guest that is a child of this process and has socket as
// its control socket.
func launchGuest(ctx context.Context, launch control.Launch, socket int) (_ *os.Process, err error) {
	sharedLauncher.mutex.Lock()
	defer sharedLauncher.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if sharedLauncher.conn == nil {
		if sharedLauncher.conn, err = startLauncher(); err != nil {
			return nil, err
		}
	}
	reply, err := sharedLauncher.conn.call(ctx, &launch, socket)
	if err != nil {
		sharedLauncher.conn.close()
		sharedLauncher.conn = nil
		return nil, err
	}
	return os.FindProcess(reply.PID)
}
