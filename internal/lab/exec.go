package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/rpc"
)

var findNamespace = rpc.Method[string, namespaceReference]{Path: "/v1/namespace"}

type namespaceReference struct {
	// FD is the supervisor's descriptor for the network namespace.
	FD    uintptr `json:"fd"`
	Inode uint64  `json:"inode"`
}

func (s *supervisor) findNamespace(_ context.Context, _, name string) (namespaceReference, error) {
	found, ok := s.network.namespaces[name]
	if !ok {
		return namespaceReference{}, fmt.Errorf("unknown namespace %q, expected one of %q", name, slices.Sorted(maps.Keys(s.network.namespaces)))
	}
	var info unix.Stat_t
	err := unix.Fstat(int(found.file.Fd()), &info)
	return namespaceReference{FD: found.file.Fd(), Inode: info.Ino}, err
}

// IsInside reports whether the calling thread is in a namespace of the lab.
func (l *Lab) IsInside(name string) bool {
	reference, err := callSupervisor(l, findNamespace, name)
	var info unix.Stat_t
	return err == nil && unix.Stat("/proc/thread-self/ns/net", &info) == nil && info.Ino == reference.Inode
}

// OpenNamespace opens a network namespace of this host. Entering it needs root;
// Command does not.
func (l *Lab) OpenNamespace(name string) (*os.File, error) {
	reference, err := callSupervisor(l, findNamespace, name)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(fmt.Sprintf("/proc/%d/fd/%d", l.supervisorPID, reference.FD))
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("%w; without root, run this command outside `lab exec %s`", err, AttackerNamespace)
	}
	return file, err
}

// Command returns a command that runs argv in a network namespace of the lab, as
// the lab's root. The started process is the program itself, not a wrapper.
func (l *Lab) Command(namespaceName string, argv ...string) *exec.Cmd {
	binary := fmt.Sprintf("/proc/%d/exe", l.supervisorPID)
	return exec.Command(binary, append([]string{"lab", "exec", "--as-root", "--dir", l.Directory, namespaceName, "--"}, argv...)...)
}

// Exec replaces the calling process with argv, in a network namespace of the
// lab. The program keeps the terminal, the files and the working directory.
// In a rootless lab it is root of the lab's user namespace. With keepUserID it
// instead has the caller's user ID and no capabilities.
func (l *Lab) Exec(namespaceName string, argv []string, keepUserID bool) error {
	target, err := l.OpenNamespace(namespaceName)
	if err != nil {
		return err
	}
	defer target.Close()
	runtime.LockOSThread()
	switch err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); {
	case errors.Is(err, unix.EPERM):
		if keepUserID {
			argv = append([]string{"unshare", fmt.Sprint("--map-user=", os.Geteuid()), fmt.Sprint("--map-group=", os.Getegid()), "--"}, argv...)
		}
		// The lab's user namespace must be joined first, which the kernel allows
		// only to a process with one thread. A Go process never is one.
		argv = append([]string{"nsenter", "--preserve-credentials", fmt.Sprintf("--user=/proc/%d/ns/user", l.supervisorPID), "--net=" + target.Name(), "--"}, argv...)
	case err != nil:
		return fmt.Errorf("enter namespace %s: %w", namespaceName, err)
	}
	path, err := exec.LookPath(argv[0])
	if err != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", path, unix.Exec(path, argv, os.Environ()))
}
