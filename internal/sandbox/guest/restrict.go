package guest

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/sandbox/control"
)

// retainedCapabilities is what root has inside a sandbox. It cannot change
// mounts, the network configuration or the guest.
var retainedCapabilities = []uintptr{
	unix.CAP_AUDIT_WRITE, unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_KILL,
	unix.CAP_NET_BIND_SERVICE, unix.CAP_NET_RAW, unix.CAP_SETGID, unix.CAP_SETUID, unix.CAP_SYS_CHROOT,
}

// deniedSystemCalls lists calls that need none of the dropped capabilities and
// expose the host or much of its kernel. ENOSYS makes callers use a fallback:
// the flags of clone3 cannot be filtered, and no limit covers a memfd.
var deniedSystemCalls = []struct {
	number uint32
	errno  unix.Errno
}{
	{unix.SYS_ADD_KEY, unix.EPERM},
	{unix.SYS_BPF, unix.EPERM},
	{unix.SYS_CLONE3, unix.ENOSYS},
	{unix.SYS_FANOTIFY_INIT, unix.EPERM},
	{unix.SYS_IO_URING_SETUP, unix.ENOSYS},
	{unix.SYS_KEYCTL, unix.EPERM},
	{unix.SYS_MEMFD_CREATE, unix.ENOSYS},
	{unix.SYS_MEMFD_SECRET, unix.ENOSYS},
	{unix.SYS_PERF_EVENT_OPEN, unix.EPERM},
	{unix.SYS_REQUEST_KEY, unix.EPERM},
	{unix.SYS_SETNS, unix.EPERM},
	{unix.SYS_SYSLOG, unix.EPERM},
	{unix.SYS_USERFAULTFD, unix.EPERM},
}

// allowedSocketFamilies lists families that a network namespace confines.
// AF_VSOCK, for one, would reach the hypervisor.
var allowedSocketFamilies = []uint32{unix.AF_UNIX, unix.AF_INET, unix.AF_INET6, unix.AF_NETLINK, unix.AF_PACKET}

func applyLimits(limits control.Limits) error {
	for resource, limit := range map[int]unix.Rlimit{
		unix.RLIMIT_CORE:   {},
		unix.RLIMIT_NOFILE: {Cur: 1024, Max: 4096},
		unix.RLIMIT_NPROC:  {Cur: limits.ProcessCount, Max: limits.ProcessCount},
	} {
		var inherited unix.Rlimit
		if err := unix.Getrlimit(resource, &inherited); err != nil {
			return os.NewSyscallError("getrlimit", err)
		}
		limit = unix.Rlimit{Cur: min(limit.Cur, inherited.Max), Max: min(limit.Max, inherited.Max)}
		if err := unix.Setrlimit(resource, &limit); err != nil {
			return fmt.Errorf("set resource limit %d to %d: %w", resource, limit.Max, err)
		}
	}
	return nil
}

// dropCapabilities restricts the programs that the calling thread starts. The
// guest keeps its own capabilities, because it never calls execve.
func dropCapabilities() error {
	for capability := uintptr(0); ; capability++ {
		if slices.Contains(retainedCapabilities, capability) {
			continue
		}
		err := unix.Prctl(unix.PR_CAPBSET_DROP, capability, 0, 0, 0)
		if err == unix.EINVAL { // past the kernel's last capability
			break
		}
		if err != nil {
			return fmt.Errorf("drop capability %d: %w", capability, err)
		}
	}
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
		return fmt.Errorf("clear ambient capabilities: %w", err)
	}
	return os.NewSyscallError("prctl", unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
}

// installSeccompFilter filters the calling thread and the programs that it starts.
func installSeccompFilter() error {
	architecture, ok := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !ok {
		return fmt.Errorf("no seccomp filter for architecture %s", runtime.GOARCH)
	}
	filter := buildSeccompFilter(architecture)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return os.NewSyscallError("seccomp", errno)
	}
	return nil
}

func buildSeccompFilter(architecture uint32) []unix.SockFilter {
	// Offsets in struct seccomp_data, on a little-endian machine.
	const numberOffset, architectureOffset, firstArgumentOffset = 0, 4, 16
	const x32Bit = 0x4000_0000
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	jump := func(condition uint16, value uint32, skipIfTrue, skipIfFalse int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | condition | unix.BPF_K, K: value, Jt: uint8(skipIfTrue), Jf: uint8(skipIfFalse)}
	}
	deny := func(errno unix.Errno) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}

	filter := []unix.SockFilter{
		load(architectureOffset), jump(unix.BPF_JEQ, architecture, 1, 0), deny(unix.ENOSYS),
		load(numberOffset), jump(unix.BPF_JSET, x32Bit, 0, 1), deny(unix.ENOSYS),
	}
	for _, call := range deniedSystemCalls {
		filter = append(filter, jump(unix.BPF_JEQ, call.number, 0, 1), deny(call.errno))
	}
	// A nested user namespace would restore the dropped capabilities.
	for _, number := range []uint32{unix.SYS_CLONE, unix.SYS_UNSHARE} {
		filter = append(filter, jump(unix.BPF_JEQ, number, 0, 4),
			load(firstArgumentOffset), jump(unix.BPF_JSET, unix.CLONE_NEWUSER, 0, 1), deny(unix.EPERM), allow)
	}
	filter = append(filter, jump(unix.BPF_JEQ, unix.SYS_SOCKET, 2, 0), jump(unix.BPF_JEQ, unix.SYS_SOCKETPAIR, 1, 0), allow,
		load(firstArgumentOffset))
	for _, family := range allowedSocketFamilies {
		filter = append(filter, jump(unix.BPF_JEQ, family, 0, 1), allow)
	}
	return append(filter, deny(unix.EAFNOSUPPORT))
}
