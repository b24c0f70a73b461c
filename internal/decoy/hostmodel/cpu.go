package hostmodel

import (
	"fmt"
	"strings"
	"time"
)

// Load holds the numbers of /proc/loadavg.
type Load struct {
	// Averages are over 1, 5 and 15 minutes.
	Averages    [3]float64
	ThreadCount int
}

// DeriveMeanLoad returns the long-term load of a mostly idle server.
func (h Host) DeriveMeanLoad() Load {
	mean := h.DeriveNumber("load", 0.04, 0.35)
	return Load{[3]float64{mean, mean, mean}, int(h.DeriveNumber("threads", 280, 360))}
}

// ComputeLoad returns the load at now, which varies around mean.
func (h Host) ComputeLoad(mean Load, now time.Time) Load {
	load := mean
	for index, period := range []time.Duration{time.Minute, 5 * time.Minute, 15 * time.Minute} {
		amplitude := (0.08 + mean.Averages[index]/4) / float64(index+1)
		load.Averages[index] = max(mean.Averages[index]+amplitude*h.ComputeDrift(now, period), 0)
	}
	return load
}

// DeriveIdleRatio returns the second number of /proc/uptime divided by the first.
func (h Host) DeriveIdleRatio(cpuCount int) float64 {
	return float64(cpuCount) - h.DeriveMeanLoad().Averages[0]
}

// FormatStat returns the contents of /proc/stat. Each counter rises at a constant rate.
func (h Host) FormatStat(cpuCount int, now time.Time) string {
	const ticksPerSecond, idleColumn = 100, 3
	// The columns are user, nice, system, idle, iowait, irq, softirq, steal, guest and guest_nice.
	busyShares := [10]float64{0.62, 0.01, 0.27, 0, 0.05, 0, 0.03, 0.02}
	uptime, meanLoad := now.Sub(h.BootTime).Seconds(), h.DeriveMeanLoad().Averages[0]
	weights, weightSum := make([]float64, cpuCount), 0.0
	for index := range weights {
		weights[index] = h.DeriveNumber(fmt.Sprint("cpu", index), 0.7, 1.3)
		weightSum += weights[index]
	}
	var totals [len(busyShares)]int64
	var lines strings.Builder
	for index, weight := range weights {
		var ticks [len(busyShares)]int64
		busyRatio := meanLoad * weight / weightSum
		for column, share := range busyShares {
			ticks[column] = int64(uptime * ticksPerSecond * busyRatio * share)
		}
		ticks[idleColumn] = int64(uptime * ticksPerSecond * (1 - busyRatio))
		for column := range ticks {
			totals[column] += ticks[column]
		}
		fmt.Fprintf(&lines, "cpu%d %s\n", index, joinNumbers(ticks[:]))
	}
	softInterrupts := make([]int64, 1)
	for index, source := range softInterruptRates {
		count := h.countEvents(fmt.Sprint("softirq", index), source.rate, now)
		softInterrupts = append(softInterrupts, count)
		softInterrupts[0] += count
	}
	return fmt.Sprintf("cpu  %s\n%sintr %d 0 9 0 0 %d 0 0 0 0 0 0 0 15 0 0 0\nctxt %d\nbtime %d\nprocesses %d\nprocs_running 1\nprocs_blocked 0\nsoftirq %s\n",
		joinNumbers(totals[:]), &lines, h.countEvents("interrupts", interruptRate, now), h.countSerialInterrupts(),
		h.countEvents("context switches", 310, now), h.BootTime.Unix(), h.countEvents("forks", 42, now), joinNumbers(softInterrupts))
}

func joinNumbers(numbers []int64) string { return strings.Trim(fmt.Sprint(numbers), "[]") }
