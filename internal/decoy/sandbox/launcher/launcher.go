// Package launcher is the process that forks guests. Creating a user namespace
// takes a full fork, which stops all threads of the caller for a time that grows
// with its heap, so a machine does not do that itself.
//
// The launcher runs from this package's init function when the executable is
// started as ProgramName. It exits when the process that started it does.
package launcher

import (
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/guest"
)

const (
	// ProgramName is the argv[0] of a launcher.
	ProgramName = "sandbox-launcher"
	// SelfPath is the executable of the calling process.
	SelfPath = "/proc/self/exe"
)

func init() {
	if len(os.Args) != 1 || os.Args[0] != ProgramName {
		return
	}
	_ = os.WriteFile("/proc/self/comm", []byte(ProgramName), 0) // for ps, which would show a descriptor number
	guest.SetTimerSlack(guest.RuntimeTimerSlack)
	// This covers the launcher's own monitor thread. It fails only in a cgo build.
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(guest.RuntimeTimerSlack), 0)
	for {
		control.ServeRequest(handleLaunch, func() bool { return false })
	}
}

// StartExecutable runs path under name, with socket as its stdin and
// extraDescriptors from descriptor 3. It returns the PID.
func StartExecutable(path, name string, attributes *syscall.SysProcAttr, socket int, extraDescriptors ...uintptr) (int, error) {
	return syscall.ForkExec(path, []string{name}, &syscall.ProcAttr{
		Dir: "/",
		// This minimizes the threads and memory of the Go runtime.
		Env:   []string{"GOMAXPROCS=1", "GODEBUG=containermaxprocs=0,updatemaxprocs=0,disablethp=1,decoratemappings=0"},
		Files: append([]uintptr{uintptr(socket), uintptr(unix.Stderr), uintptr(unix.Stderr)}, extraDescriptors...),
		Sys:   attributes,
	})
}

var enterEmptyRoot = sync.OnceValue(guest.EnterEmptyRoot)

func handleLaunch(request control.Request, descriptors []int) (control.Reply, error) {
	launch := request.(*control.Launch)
	if launch.IDCount > 1 {
		if err := enterEmptyRoot(); err != nil {
			return control.Reply{}, err
		}
	}
	pid, err := StartExecutable(SelfPath, guest.ProgramName, buildProcessAttributes(launch), descriptors[0])
	if err != nil {
		return control.Reply{}, fmt.Errorf("a sandbox needs user namespaces and an executable that all users may run: %w", err)
	}
	return control.Reply{PID: pid}, nil
}

// buildProcessAttributes returns the namespaces and id maps of a new guest.
func buildProcessAttributes(launch *control.Launch) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{
		Setsid: true,
		Cloneflags: unix.CLONE_PARENT | unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWUTS |
			unix.CLONE_NEWIPC | unix.CLONE_NEWNET,
	}
	if launch.IDCount == 0 {
		attributes.Cloneflags &^= unix.CLONE_NEWUSER
		return attributes
	}
	if launch.IDCount > 1 {
		idMap := []syscall.SysProcIDMap{{HostID: launch.HostID, Size: launch.IDCount}}
		attributes.UidMappings, attributes.GidMappings = idMap, idMap
		attributes.GidMappingsEnableSetgroups = true
		attributes.Credential = &syscall.Credential{}
		return attributes
	}
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: launch.Account.UID, HostID: launch.HostID, Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: launch.Account.GID, HostID: os.Getegid(), Size: 1}}
	if launch.Account.UID != 0 {
		// Only root keeps its capabilities across execve.
		attributes.AmbientCaps = []uintptr{
			unix.CAP_SYS_ADMIN, unix.CAP_NET_ADMIN, unix.CAP_SYS_TIME, unix.CAP_SETPCAP, unix.CAP_DAC_OVERRIDE, unix.CAP_NET_BIND_SERVICE,
		}
	}
	return attributes
}
