// Package cpuload measures how likely a machine's CPUs are to delay a task.
package cpuload

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/sleep"
)

const (
	// Interval is the time between two reports.
	Interval = 400 * time.Millisecond
	// The averages span these numbers of intervals. Contention for a hypervisor
	// lasts minutes, and does not end when the machine sheds load.
	usageWindowSize, stealWindowSize = 4, 12
	// stealWeight is the load that each percent of stolen time adds.
	stealWeight = 1.5
)

// meter averages the share of CPU time that is not idle, and the part of that
// share which a hypervisor has stolen.
type meter struct {
	previous               procfs.CPUStat
	usedShare, stolenShare float64
}

func sumUsedTime(times procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
}

func (m *meter) addSample(times procfs.CPUStat) (percent int) {
	used := sumUsedTime(times) - sumUsedTime(m.previous)
	elapsed := used + times.Idle + times.Iowait - m.previous.Idle - m.previous.Iowait
	if elapsed > 0 {
		m.usedShare += (used/elapsed - m.usedShare) / usageWindowSize
		// The lower bound discounts the few ticks of an idle machine.
		m.stolenShare += ((times.Steal-m.previous.Steal)/max(used, elapsed/10) - m.stolenShare) / stealWindowSize
	}
	m.previous = times
	return int(math.Round(100 * (m.usedShare + stealWeight*m.stolenShare)))
}

// Watch reports the load until ctx ends. It is the CPU utilization, and up to 250
// percent on a starved virtual machine.
func Watch(ctx context.Context, report func(percent int)) {
	var load meter
	watchTimes(ctx, func(times procfs.CPUStat) { report(load.addSample(times)) })
}

// WatchUsage reports the share of CPU time that is not idle, until ctx ends.
func WatchUsage(ctx context.Context, report func(percent int)) {
	var load meter
	watchTimes(ctx, func(times procfs.CPUStat) {
		load.addSample(times)
		report(int(math.Round(100 * load.usedShare)))
	})
}

// sumUsableTimes omits the CPUs outside the process's affinity mask, whose idle time does not help it.
func sumUsableTimes(statistics procfs.Stat) (sum procfs.CPUStat) {
	var usable unix.CPUSet
	if unix.SchedGetaffinity(0, &usable) != nil { // The machine has more CPUs than a mask holds.
		return statistics.CPUTotal
	}
	for index, times := range statistics.CPU {
		if usable.IsSet(int(index)) {
			sum.User += sumUsedTime(times) - times.Steal
			sum.Steal += times.Steal
			sum.Idle += times.Idle + times.Iowait
		}
	}
	return sum
}

func watchTimes(ctx context.Context, report func(procfs.CPUStat)) {
	system, err := procfs.NewDefaultFS()
	for ; err == nil && ctx.Err() == nil; sleep.For(ctx, Interval) {
		var statistics procfs.Stat
		statistics, err = system.Stat()
		report(sumUsableTimes(statistics))
	}
	if err != nil {
		slog.Warn("cannot read the CPU load", "error", err)
	}
}
