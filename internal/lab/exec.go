package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/rpc"
)

// findNamespace returns the supervisor's descriptor for a network namespace.
var findNamespace = rpc.Method[string, uintptr]{Path: "/v1/namespace"}

func (s *supervisor) findNamespace(_ context.Context, _, name string) (uintptr, error) {
	found, ok := s.network.namespaces[name]
	if !ok {
		return 0, fmt.Errorf("unknown namespace %q, expected one of %q", name, slices.Sorted(maps.Keys(s.network.namespaces)))
	}
	return found.file.Fd(), nil
}

// OpenNamespace opens a network namespace of this host. Entering it needs root;
// Command does not.
func (l *Lab) OpenNamespace(name string) (*os.File, error) {
	fd, err := callSupervisor(l, findNamespace, name)
	if err != nil {
		return nil, err
	}
	return os.Open(fmt.Sprintf("/proc/%d/fd/%d", l.supervisorPID, fd))
}

// Command returns a command that runs argv in a network namespace of the lab.
// The started process is the program itself, not a wrapper.
func (l *Lab) Command(namespaceName string, argv ...string) *exec.Cmd {
	binary := fmt.Sprintf("/proc/%d/exe", l.supervisorPID)
	return exec.Command(binary, append([]string{"lab", "exec", "--dir", l.Directory, namespaceName, "--"}, argv...)...)
}

// Exec replaces the calling process with argv, in a network namespace of the
// lab. The program keeps the terminal, the files and the working directory.
func (l *Lab) Exec(namespaceName string, argv []string) error {
	target, err := l.OpenNamespace(namespaceName)
	if err != nil {
		return err
	}
	defer target.Close()
	runtime.LockOSThread()
	if err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); errors.Is(err, unix.EPERM) && !l.IsInside(namespaceName) {
		// The user namespace must be joined first, which the kernel allows only to
		// a process with one thread. A Go process never is one.
		argv = append([]string{"nsenter", "--preserve-credentials", fmt.Sprintf("--user=/proc/%d/ns/user", l.supervisorPID), "--net=" + target.Name(), "--"}, argv...)
	} else if err != nil && !errors.Is(err, unix.EPERM) {
		return fmt.Errorf("enter namespace %s: %w", namespaceName, err)
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", path, unix.Exec(path, argv, os.Environ()))
}

// IsInside reports whether the calling thread is in a namespace of the lab.
func (l *Lab) IsInside(namespaceName string) bool {
	target, err := l.OpenNamespace(namespaceName)
	if err != nil {
		return false
	}
	defer target.Close()
	expected, expectedErr := target.Stat()
	actual, actualErr := os.Stat("/proc/thread-self/ns/net")
	return expectedErr == nil && actualErr == nil && os.SameFile(expected, actual)
}
