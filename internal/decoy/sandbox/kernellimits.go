package sandbox

import (
	"os"

	"decoysplice/internal/decoy/sandbox/cgroup"
	"decoysplice/internal/decoy/sandbox/guest"
	"decoysplice/internal/decoy/sandbox/hardware"
)

const (
	// fixedMemoryBytes covers the files in /run and /dev, which have 124 MiB, and the guest.
	fixedMemoryBytes = 140 << 20
	// guestThreadCount is added to the task limit, which also counts process 1.
	guestThreadCount = 16
)

// applyKernelLimits precedes the boot, so that the cgroup is charged for all files.
func (s *Sandbox) applyKernelLimits() error {
	// A host that runs out of memory must kill sandbox processes first.
	if err := os.WriteFile(s.getProcPath("oom_score_adj"), []byte(guest.OOMScore), 0); err != nil || s.options.OwnsKernel {
		return err
	}
	limits := s.options.Limits
	return s.group.AddProcess(s.process.Pid, cgroup.Limits{
		MemoryBytes: limits.MemoryBytes + limits.DiskBytes + fixedMemoryBytes,
		TaskCount:   limits.ProcessCount + syntheticProcessLimit + guestThreadCount,
		CPUCount:    uint64(hardware.Default.CPUCount),
	})
}
