package sandbox

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
)

// A cgroup needs a delegation that an unprivileged machine lacks, so the machine
// limits memory and CPU time by polling. Each tick costs one system call; processes
// are scanned only if the host has lost memory, or a scan is overdue.
const (
	pollInterval     = 250 * time.Millisecond
	scanInterval     = 5 * time.Second
	cpuBurstInterval = 10 * time.Second
)

// cpuBudget is a token bucket of CPU time that holds the allowance of cpuBurstInterval.
type cpuBudget struct {
	percent uint64
	debt    time.Duration
	// lastTotal is the sum over the processes of the previous scan.
	lastTotal time.Duration
}

// chargeUsages reports whether the budget is exceeded, elapsed after the previous call.
func (b *cpuBudget) chargeUsages(usages []processUsage, elapsed time.Duration) bool {
	var total time.Duration
	for _, usage := range usages {
		total += usage.cpuTime
	}
	allowance, burst := elapsed*time.Duration(b.percent)/100, cpuBurstInterval*time.Duration(b.percent)/100
	b.debt = min(max(b.debt+max(total-b.lastTotal, 0)-allowance, 0), 2*burst)
	b.lastTotal = total
	return b.debt > burst
}

func getFreeBytes() uint64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // fails only for an invalid address
	return host.Freeram * uint64(host.Unit)
}

// enforceLimits returns when the guest has exited. All sandboxes tick at the same
// times, so that they share one wakeup.
func (s *Sandbox) enforceLimits() {
	peakFreeBytes := getFreeBytes() // since lastScan
	lastScan, budget, wasExceeded := time.Now(), cpuBudget{percent: s.limits.CPUPercent}, false
	for sleep.For(s.ctx, pollInterval-time.Duration(time.Now().UnixNano())%pollInterval) {
		now, freeBytes := time.Now(), getFreeBytes()
		peakFreeBytes = max(peakFreeBytes, freeBytes)
		if peakFreeBytes-freeBytes < s.limits.MemoryBytes/2 && now.Sub(lastScan) < scanInterval {
			continue
		}
		usages := s.procDirectory.listUsages()
		s.killLargestProcesses(usages)
		if isExceeded := budget.chargeUsages(usages, now.Sub(lastScan)); isExceeded || wasExceeded {
			s.setIdleOnly(isExceeded)
			wasExceeded = isExceeded
		}
		peakFreeBytes, lastScan = freeBytes, now
	}
}

// killLargestProcesses spares the smallest processes that fit in the memory limit.
func (s *Sandbox) killLargestProcesses(usages []processUsage) {
	slices.SortFunc(usages, func(a, b processUsage) int { return cmp.Compare(a.memoryBytes, b.memoryBytes) })
	var totalBytes uint64
	for _, usage := range usages {
		if totalBytes += usage.memoryBytes; totalBytes > s.limits.MemoryBytes {
			s.procDirectory.killProcess(usage.pid)
		}
	}
}
