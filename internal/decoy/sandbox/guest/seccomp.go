package guest

import (
	"fmt"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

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
	{unix.SYS_USERFAULTFD, unix.EPERM},
}

// interceptedSocketFamilies lists the families besides AF_UNIX that a network
// namespace confines. AF_VSOCK, for one, would reach the hypervisor.
var interceptedSocketFamilies = []uint32{unix.AF_INET, unix.AF_INET6, unix.AF_NETLINK, unix.AF_PACKET}

// exemptionMark, as an additional argument, spares a few calls the interception. The kernel still checks the caller's
// capabilities. The guest must pass it in each of its own calls that the filter matches: it holds a copy of the
// listener, so after a crash of the machine such a call would never return.
const exemptionMark = 0x686f7374

// openSocketUnintercepted is unix.Socket with exemptionMark.
func openSocketUnintercepted(family, socketType, protocol int) (int, error) {
	socket, _, errno := unix.RawSyscall6(unix.SYS_SOCKET, uintptr(family), uintptr(socketType), uintptr(protocol), exemptionMark, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(socket), nil
}

// GetPipeCapacity returns the kernel's default, which programs cannot exceed.
func GetPipeCapacity() uint64 { return 16 * uint64(os.Getpagesize()) }

// interceptedCall matches a system call by the low 32 bits of one argument.
type interceptedCall struct{ number, argumentIndex, argument uint32 }

// listInterceptedCalls returns the calls that wait for package intercept. Each
// costs two context switches, so the patterns exclude frequent calls.
func listInterceptedCalls(architecture uint32) []interceptedCall {
	const mkdirNumber = 83 // exists only on x86-64
	calls := []interceptedCall{
		{unix.SYS_OPENAT, 2, unix.O_RDWR | unix.O_CREAT | unix.O_EXCL},
		{unix.SYS_MKDIRAT, 2, 0o700},
		{unix.SYS_IOCTL, 1, unix.FS_IOC_GETFLAGS},
		{unix.SYS_IOCTL, 1, unix.FS_IOC_SETFLAGS},
	}
	// These lengths leave out nearly all Unix sockets. Some programs pass that of sockaddr_storage.
	for _, addressSize := range []uint32{unix.SizeofSockaddrInet4, unix.SizeofSockaddrInet6, 128} {
		calls = append(calls, interceptedCall{unix.SYS_CONNECT, 2, addressSize}, interceptedCall{unix.SYS_SENDTO, 5, addressSize})
	}
	if architecture == unix.AUDIT_ARCH_X86_64 {
		// Python draws its hash secret once, at its start.
		const hashSecretSize = 24
		calls = append(calls, interceptedCall{mkdirNumber, 1, 0o700}, interceptedCall{unix.SYS_GETRANDOM, 1, hashSecretSize})
	}
	return calls
}

// installSeccompFilter filters the calling thread and the programs that it
// starts. It returns the descriptor that receives the intercepted calls, or none
// under a supervisor that already has one, such as some container runtimes.
func installSeccompFilter(ownsKernel bool) (listeners []int, err error) {
	architecture, ok := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	if !ok {
		return nil, fmt.Errorf("no seccomp filter for architecture %s", runtime.GOARCH)
	}
	listener, err := loadSeccompFilter(buildSeccompFilter(architecture, unix.SECCOMP_RET_USER_NOTIF, ownsKernel),
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV)
	if err == nil {
		return []int{listener}, nil
	}
	_, err = loadSeccompFilter(buildSeccompFilter(architecture, unix.SECCOMP_RET_ALLOW, ownsKernel), 0)
	return nil, err
}

func loadSeccompFilter(filter []unix.SockFilter, flags uintptr) (int, error) {
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, os.NewSyscallError("seccomp", errno)
	}
	return int(result), nil
}

func buildSeccompFilter(architecture, interceptAction uint32, ownsKernel bool) []unix.SockFilter {
	// Offsets in struct seccomp_data, on a little-endian machine.
	const numberOffset, architectureOffset, firstArgumentOffset, argumentSize = 0, 4, 16, 8
	const x32Bit = 0x4000_0000
	load := func(offset uint32) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}
	}
	jump := func(condition uint16, value uint32, skipIfTrue, skipIfFalse int) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_JMP | condition | unix.BPF_K, K: value, Jt: uint8(skipIfTrue), Jf: uint8(skipIfFalse)}
	}
	allow := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}
	deny := func(errno unix.Errno) unix.SockFilter {
		if ownsKernel {
			return allow
		}
		return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	intercept := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: interceptAction}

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
	// The memory limit relies on the default capacities of pipes and Unix sockets. The
	// kernel too accepts any SO_SNDBUF, whatever size it then applies.
	filter = append(filter,
		jump(unix.BPF_JEQ, unix.SYS_FCNTL, 0, 6), load(firstArgumentOffset+argumentSize), jump(unix.BPF_JEQ, unix.F_SETPIPE_SZ, 0, 3),
		load(firstArgumentOffset+2*argumentSize), jump(unix.BPF_JGT, uint32(GetPipeCapacity()), 0, 1), deny(unix.EPERM), allow,
		jump(unix.BPF_JEQ, unix.SYS_SETSOCKOPT, 0, 6), load(firstArgumentOffset+argumentSize), jump(unix.BPF_JEQ, unix.SOL_SOCKET, 0, 3),
		load(firstArgumentOffset+2*argumentSize), jump(unix.BPF_JEQ, unix.SO_SNDBUF, 0, 1), deny(0), allow)
	// The host's kernel log must stay unreadable without a listener too.
	logAction := intercept
	if interceptAction == unix.SECCOMP_RET_ALLOW {
		logAction = deny(unix.EPERM)
	}
	filter = append(filter, jump(unix.BPF_JEQ, unix.SYS_SYSLOG, 0, 1), logAction)
	for _, number := range []uint32{unix.SYS_CONNECT, unix.SYS_IOCTL, unix.SYS_MKDIRAT, unix.SYS_UNAME} {
		filter = append(filter, jump(unix.BPF_JEQ, number, 0, 4),
			load(firstArgumentOffset+3*argumentSize), jump(unix.BPF_JEQ, exemptionMark, 0, 1), allow, load(numberOffset))
	}
	for _, number := range []uint32{unix.SYS_MQ_OPEN, unix.SYS_MSGGET, unix.SYS_SEMGET, unix.SYS_SENDFILE, unix.SYS_SHMGET, unix.SYS_SPLICE, unix.SYS_SCHED_GETAFFINITY, unix.SYS_UNAME} {
		filter = append(filter, jump(unix.BPF_JEQ, number, 0, 1), intercept)
	}
	// A write through a shared mapping changes no time of its file, so a scan must be told.
	filter = append(filter, jump(unix.BPF_JEQ, unix.SYS_MMAP, 0, 5), load(firstArgumentOffset+3*argumentSize),
		jump(unix.BPF_JSET, unix.MAP_ANONYMOUS, 2, 0), jump(unix.BPF_JSET, unix.MAP_SHARED, 0, 1), intercept, allow)
	// Each bash sorts its builtins, for which qsort calls sysinfo only to choose an algorithm. Their count is
	// then still in the register of a second argument. That call fails at no cost, and shows nothing of the host.
	const builtinCount = 76
	filter = append(filter, jump(unix.BPF_JEQ, unix.SYS_SYSINFO, 0, 4),
		load(firstArgumentOffset+argumentSize), jump(unix.BPF_JEQ, builtinCount, 0, 1), deny(unix.ENOSYS), intercept)
	// stat and ls ask for these two times only if they print or sort by them.
	filter = append(filter, jump(unix.BPF_JEQ, unix.SYS_STATX, 0, 4),
		load(firstArgumentOffset+3*argumentSize), jump(unix.BPF_JSET, unix.STATX_CTIME|unix.STATX_BTIME, 0, 1), intercept, allow)
	for _, call := range listInterceptedCalls(architecture) {
		filter = append(filter, jump(unix.BPF_JEQ, call.number, 0, 4),
			load(firstArgumentOffset+argumentSize*call.argumentIndex), jump(unix.BPF_JEQ, call.argument, 0, 1), intercept, load(numberOffset))
	}
	// x86-64 maps shared libraries between these upper halves of an address. That spares
	// the statfs of libselinux at the start of many programs, and every opendir but those
	// of libraries such as libproc2.
	const firstLibraryAddress, firstStackAddress = 0x7000, 0x7ffc
	otherDirectoryAction := allow
	if architecture != unix.AUDIT_ARCH_X86_64 {
		otherDirectoryAction = intercept
	} else {
		// perl starts by reading /proc/self/exe. ttyname passes the same size, but a path on the stack.
		filter = append(filter, jump(unix.BPF_JEQ, control.ReadlinkNumber, 0, 6),
			load(firstArgumentOffset+2*argumentSize), jump(unix.BPF_JEQ, unix.PathMax-1, 0, 3),
			load(firstArgumentOffset+argumentSize/2), jump(unix.BPF_JGE, firstLibraryAddress, 1, 0), intercept, allow)
	}
	filter = append(filter,
		jump(unix.BPF_JEQ, unix.SYS_OPENAT, 0, 8),
		load(firstArgumentOffset+2*argumentSize), jump(unix.BPF_JEQ, unix.O_NONBLOCK|unix.O_CLOEXEC|unix.O_DIRECTORY, 1, 0), allow,
		load(firstArgumentOffset+argumentSize+argumentSize/2),
		jump(unix.BPF_JGE, firstLibraryAddress, 0, 1), jump(unix.BPF_JGE, firstStackAddress, 0, 1), otherDirectoryAction, intercept,
		jump(unix.BPF_JEQ, unix.SYS_STATFS, 0, 5), load(firstArgumentOffset+argumentSize/2),
		jump(unix.BPF_JGE, firstLibraryAddress, 0, 1), jump(unix.BPF_JGE, firstStackAddress, 0, 1), intercept, allow,
		jump(unix.BPF_JEQ, unix.SYS_SETHOSTNAME, 0, 4),
		load(firstArgumentOffset+2*argumentSize), jump(unix.BPF_JEQ, exemptionMark, 1, 0), intercept, allow,
		jump(unix.BPF_JEQ, unix.SYS_SOCKET, 2, 0), jump(unix.BPF_JEQ, unix.SYS_SOCKETPAIR, 1, 0), allow,
		// Database clients pass no flags, unlike the C library.
		load(firstArgumentOffset), jump(unix.BPF_JEQ, unix.AF_UNIX, 0, 6),
		load(numberOffset), jump(unix.BPF_JEQ, unix.SYS_SOCKET, 0, 3),
		load(firstArgumentOffset+argumentSize), jump(unix.BPF_JEQ, unix.SOCK_STREAM, 0, 1), intercept, allow)
	for _, family := range interceptedSocketFamilies {
		filter = append(filter, jump(unix.BPF_JEQ, family, 0, 4),
			load(firstArgumentOffset+3*argumentSize), jump(unix.BPF_JEQ, exemptionMark, 0, 1), allow, intercept)
	}
	return append(filter, deny(unix.EAFNOSUPPORT))
}
