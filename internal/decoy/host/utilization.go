package host

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/procfs"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/sleep"
)

const (
	utilizationInterval = 400 * time.Millisecond
	// utilizationWindowSize is the number of intervals that the average spans.
	utilizationWindowSize = 4
	// Below idlePercent a machine delays no session, and reports that value.
	idlePercent = 25
	// reportedChange is the least change, in points, that causes a report.
	reportedChange = 2
)

// utilizationMeter averages the share of a machine's CPU time that is not idle.
// Time that a hypervisor has stolen counts as used.
type utilizationMeter struct{ usedTime, idleTime, share float64 }

// addSample takes the kernel's counters, and returns the percentage to report.
func (m *utilizationMeter) addSample(times procfs.CPUStat) int {
	usedTime, idleTime := times.User+times.Nice+times.System+times.IRQ+times.SoftIRQ+times.Steal, times.Idle+times.Iowait
	if elapsed := usedTime - m.usedTime + idleTime - m.idleTime; elapsed > 0 {
		m.share += ((usedTime-m.usedTime)/elapsed - m.share) / utilizationWindowSize
	}
	m.usedTime, m.idleTime = usedTime, idleTime
	return max(int(math.Round(100*m.share)), idlePercent)
}

// sendUtilization lets proxies give a slow or busy machine fewer slots.
func sendUtilization(ctx context.Context, control *link.Control) {
	var meter utilizationMeter
	system, err := procfs.NewDefaultFS()
	for reported := 0; err == nil && ctx.Err() == nil; sleep.For(ctx, utilizationInterval) {
		var statistics procfs.Stat
		statistics, err = system.Stat()
		percent := meter.addSample(statistics.CPUTotal)
		if max(percent-reported, reported-percent) >= reportedChange {
			reported = percent
			control.SendWithin(utilizationInterval, link.FrameUtilization, percent)
		}
	}
	if err != nil {
		slog.Warn("cannot read the CPU utilization", "error", err)
	}
}

func (h *Host) hasFullMachine() bool {
	for _, target := range h.members {
		if target.machine != nil {
			return true
		}
	}
	return false
}
