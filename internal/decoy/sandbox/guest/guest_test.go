package guest

import (
	"encoding/binary"
	"testing"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// The filter runs in an interpreter, so the test makes none of these calls.
func TestSeccompFilter(t *testing.T) {
	const native, allow, intercept = unix.AUDIT_ARCH_X86_64, unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_USER_NOTIF
	var instructions []bpf.Instruction
	for _, raw := range buildSeccompFilter(native, intercept, false) {
		instructions = append(instructions, bpf.RawInstruction{Op: raw.Code, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}.Disassemble())
	}
	interpreter, err := bpf.NewVM(instructions)
	if err != nil {
		t.Fatal(err)
	}
	deny := func(errno unix.Errno) uint32 { return unix.SECCOMP_RET_ERRNO | uint32(errno) }
	for name, test := range map[string]struct{ architecture, number, argument, expected uint32 }{
		"read":                {native, unix.SYS_READ, unix.CLONE_NEWUSER, allow},
		"fork":                {native, unix.SYS_CLONE, uint32(unix.SIGCHLD), allow},
		"IPv6 socket":         {native, unix.SYS_SOCKET, unix.AF_INET6, intercept},
		"Unix socket pair":    {native, unix.SYS_SOCKETPAIR, unix.AF_UNIX, allow},
		"Unix socket":         {native, unix.SYS_SOCKET, unix.AF_UNIX, allow},
		"netlink socket":      {native, unix.SYS_SOCKET, unix.AF_NETLINK, intercept},
		"open for reading":    {native, unix.SYS_OPENAT, 0, allow},
		"32-bit ABI":          {unix.AUDIT_ARCH_I386, unix.SYS_READ, 0, deny(unix.ENOSYS)},
		"x32 ABI":             {native, 0x4000_0000 | unix.SYS_READ, 0, deny(unix.ENOSYS)},
		"clone3":              {native, unix.SYS_CLONE3, 0, deny(unix.ENOSYS)},
		"kernel log":          {native, unix.SYS_SYSLOG, 0, intercept},
		"shared memory":       {native, unix.SYS_SHMGET, 0, intercept},
		"clone a user ns":     {native, unix.SYS_CLONE, unix.CLONE_NEWUSER | unix.CLONE_NEWNS, deny(unix.EPERM)},
		"unshare the user ns": {native, unix.SYS_UNSHARE, unix.CLONE_NEWUSER, deny(unix.EPERM)},
		"vsock":               {native, unix.SYS_SOCKET, unix.AF_VSOCK, deny(unix.EAFNOSUPPORT)},
		"TIPC socket pair":    {native, unix.SYS_SOCKETPAIR, unix.AF_TIPC, deny(unix.EAFNOSUPPORT)},
	} {
		// The interpreter loads words in network byte order.
		data, _ := binary.Append(nil, binary.BigEndian, [16]uint32{test.number, test.architecture, 0, 0, test.argument})
		if verdict, err := interpreter.Run(data); err != nil || uint32(verdict) != test.expected {
			t.Errorf("%s: verdict %#x with error %v, expected %#x", name, verdict, err, test.expected)
		}
	}
}
