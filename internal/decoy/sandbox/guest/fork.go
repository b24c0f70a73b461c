package guest

import (
	"errors"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startFailureStatus is a shell's exit status for a program that cannot run.
const startFailureStatus = 126

// forkExec is syscall.ForkExec for a thread whose children have a time namespace.
// Before Linux 6.2 the kernel refuses CLONE_VM to such a thread.
func forkExec(path string, arguments []string, attributes *syscall.ProcAttr) (int, error) {
	setOOMScore(programOOMScore)
	defer setOOMScore(OOMScore)
	pid, err := syscall.ForkExec(path, arguments, attributes)
	if errors.Is(err, unix.EINVAL) {
		return forkExecWithCopy(path, arguments, attributes)
	}
	return pid, err
}

// systemCall is a number and three arguments.
type systemCall [4]uintptr

// forkExecWithCopy copies the address space, which package syscall does only for
// a new user namespace. It supports the attributes that this package sets. A child
// that cannot apply them exits with startFailureStatus.
func forkExecWithCopy(path string, arguments []string, attributes *syscall.ProcAttr) (int, error) {
	paths, pathErr := syscall.SlicePtrFromStrings([]string{path, attributes.Dir})
	argv, argumentErr := syscall.SlicePtrFromStrings(arguments)
	envp, environmentErr := syscall.SlicePtrFromStrings(attributes.Env)
	if err := errors.Join(pathErr, argumentErr, environmentErr); err != nil {
		return 0, err
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinAddress := func(pointer unsafe.Pointer) uintptr {
		pinner.Pin(pointer)
		return uintptr(pointer)
	}

	var calls []systemCall
	for index, descriptor := range attributes.Files {
		// No dup3 overwrites the copy, whereas descriptor may be below 3.
		source, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, len(attributes.Files))
		if err != nil {
			return 0, err
		}
		defer unix.Close(source)
		calls = append(calls, systemCall{unix.SYS_DUP3, uintptr(source), uintptr(index)})
	}
	if attributes.Sys.Setsid {
		calls = append(calls, systemCall{unix.SYS_SETSID})
	}
	if attributes.Sys.Setpgid {
		calls = append(calls, systemCall{unix.SYS_SETPGID})
	}
	if attributes.Sys.Setctty {
		calls = append(calls, systemCall{unix.SYS_IOCTL, 0, unix.TIOCSCTTY})
	}
	if user := attributes.Sys.Credential; user != nil {
		calls = append(calls,
			systemCall{unix.SYS_SETGROUPS, uintptr(len(user.Groups)), pinAddress(unsafe.Pointer(&user.Groups[0]))},
			systemCall{unix.SYS_SETGID, uintptr(user.Gid)},
			systemCall{unix.SYS_SETUID, uintptr(user.Uid)})
	}
	pid, errno := forkAndCall(append(calls,
		systemCall{unix.SYS_CHDIR, pinAddress(unsafe.Pointer(paths[1]))},
		systemCall{unix.SYS_EXECVE, pinAddress(unsafe.Pointer(paths[0])), pinAddress(unsafe.Pointer(&argv[0])), pinAddress(unsafe.Pointer(&envp[0]))}))
	if errno != 0 {
		return 0, errno
	}
	return int(pid), nil
}

// forkAndCall makes calls in a child, which has no runtime to grow its stack.
//
//go:nosplit
//go:norace
func forkAndCall(calls []systemCall) (uintptr, syscall.Errno) {
	pid, _, errno := syscall.RawSyscall(unix.SYS_CLONE, unix.CLONE_VFORK|uintptr(unix.SIGCHLD), 0, 0)
	if pid != 0 || errno != 0 {
		return pid, errno
	}
	for _, call := range calls {
		if _, _, errno := syscall.RawSyscall(call[0], call[1], call[2], call[3]); errno != 0 {
			break
		}
	}
	for {
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT, startFailureStatus, 0, 0)
	}
}
