package sandbox

import (
	"cmp"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A cgroup, where the host delegates one, bounds all that a sandbox holds. The limit on
// its processes alone and its CPU budget are polled: they are scanned when the host has
// lost memory, or else at an interval.
const (
	pollInterval = 250 * time.Millisecond
	// scanInterval applies to a sandbox that yields, and so runs only replays.
	scanInterval     = 5 * time.Second
	liveScanInterval = time.Second
	cpuBurstInterval = 10 * time.Second
	// busyThreshold is how long a sandbox is runnable at every poll before it counts as busy.
	busyThreshold = 2 * pollInterval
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

// limitMonitor watches all sandboxes of this process that have started a program.
var limitMonitor monitor

type monitor struct {
	mutex     sync.Mutex
	added     []*monitoredSandbox
	isRunning bool
}

type monitoredSandbox struct {
	*Sandbox
	budget   cpuBudget
	scanTime time.Time
	// peakFreeBytes is the host's maximum since scanTime.
	peakFreeBytes uint64
	// runnableSince is zero unless the last scan found a runnable thread.
	runnableSince time.Time
	isOverBudget  bool
	nice          int
}

func (m *monitor) addSandbox(s *Sandbox) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.added = append(m.added, &monitoredSandbox{Sandbox: s, budget: cpuBudget{percent: s.options.Limits.CPUPercent}, scanTime: time.Now()})
	if !m.isRunning {
		m.isRunning = true
		go m.enforceLimits()
	}
}

// updateSandboxes returns the sandboxes that still run. With none, the caller must end.
func (m *monitor) updateSandboxes(sandboxes []*monitoredSandbox) []*monitoredSandbox {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sandboxes = slices.DeleteFunc(append(sandboxes, m.added...), func(s *monitoredSandbox) bool { return s.ctx.Err() != nil })
	m.added, m.isRunning = nil, len(sandboxes) > 0
	return sandboxes
}

func (m *monitor) enforceLimits() {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var sandboxes []*monitoredSandbox
	for now := range ticker.C {
		sandboxes = m.updateSandboxes(sandboxes)
		if len(sandboxes) == 0 {
			return
		}
		freeBytes, busyCounts, totalBusyCount := getFreeBytes(), map[netip.Addr]int{}, 0
		for _, s := range sandboxes {
			s.peakFreeBytes = max(s.peakFreeBytes, freeBytes)
			if s.isScanDue(now, freeBytes) {
				s.scanProcesses(now, freeBytes)
			}
			if s.isBusy() {
				busyCounts[s.getSource()]++
				totalBusyCount++
			}
		}
		// Busy sandboxes that share few cores each stay within their budgets.
		isContended := 2*totalBusyCount > runtime.NumCPU()
		for _, s := range sandboxes {
			nice := 0
			if s.isOverBudget || isContended && s.isBusy() {
				nice = computeNice(busyCounts[s.getSource()])
			}
			// Repeating the call covers new sessions.
			if s.scanTime.Equal(now) && (nice != 0 || s.nice != 0) {
				s.nice = nice
				s.setNice(nice)
			}
		}
	}
}

// computeNice gives the sourceBusyCount busy sandboxes of one source a total weight
// of about a tenth of one other program's. Each step divides a weight by 1.25.
func computeNice(sourceBusyCount int) int {
	const firstNice, lastNice = 10, 19
	return min(firstNice+int(math.Round(math.Log(float64(max(sourceBusyCount, 1)))/math.Log(1.25))), lastNice)
}

func (s *Sandbox) getSource() netip.Addr {
	if source := s.source.Load(); source != nil {
		return *source
	}
	return netip.Addr{}
}

func (s *monitoredSandbox) isBusy() bool {
	return !s.runnableSince.IsZero() && s.scanTime.Sub(s.runnableSince) >= busyThreshold
}

func (s *monitoredSandbox) isScanDue(now time.Time, freeBytes uint64) bool {
	interval := liveScanInterval
	if s.isYielding.Load() || s.source.Load() == nil {
		interval = scanInterval
	} else if !s.runnableSince.IsZero() && !s.isBusy() {
		interval = 0
	}
	return now.Sub(s.scanTime) >= interval || s.peakFreeBytes-freeBytes >= s.options.Limits.MemoryBytes/2
}

func (s *monitoredSandbox) scanProcesses(now time.Time, freeBytes uint64) {
	usages := s.procDirectory.listUsages()
	s.killLargestProcesses(usages)
	s.isOverBudget = s.budget.chargeUsages(usages, now.Sub(s.scanTime))
	s.peakFreeBytes, s.scanTime = freeBytes, now
	if s.isYielding.Load() || !slices.ContainsFunc(usages, func(usage processUsage) bool { return usage.isRunnable }) {
		s.runnableSince = time.Time{}
	} else if s.runnableSince.IsZero() {
		s.runnableSince = now
	}
}

// killLargestProcesses spares the smallest processes that fit in the memory limit.
func (s *Sandbox) killLargestProcesses(usages []processUsage) {
	s.procDirectory.divideSharedPages(usages, s.options.Limits.MemoryBytes)
	s.addBufferSizes(usages)
	slices.SortFunc(usages, func(a, b processUsage) int { return cmp.Compare(a.memoryBytes, b.memoryBytes) })
	var totalBytes uint64
	for _, usage := range usages {
		if totalBytes += usage.memoryBytes; totalBytes > s.options.Limits.MemoryBytes {
			s.procDirectory.killProcess(usage.pid)
		}
	}
}
