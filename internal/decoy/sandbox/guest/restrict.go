package guest

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"decoysplice/internal/decoy/sandbox/control"
)

// retainedCapabilities is what root has inside a sandbox. It cannot change
// mounts, the network configuration or the guest.
var retainedCapabilities = []uintptr{
	unix.CAP_AUDIT_WRITE, unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_KILL,
	unix.CAP_NET_BIND_SERVICE, unix.CAP_NET_RAW, unix.CAP_SETGID, unix.CAP_SETUID, unix.CAP_SYS_CHROOT,
}

func applyLimits(limits control.Limits) error {
	for resource, limit := range map[int]unix.Rlimit{
		unix.RLIMIT_CORE:   {},
		unix.RLIMIT_NOFILE: {Cur: 1024, Max: 1 << 20}, // descriptors count toward the memory limit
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
