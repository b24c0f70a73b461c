// Package processors adapts GOMAXPROCS to the load. While a processor is idle, the
// runtime wakes a thread for it whenever a goroutine becomes runnable. A relay
// does that several times per message, which costs more than the message itself.
package processors

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/processtime"
	"decoysplice/internal/base/sleep"
)

const (
	sampleInterval = 20 * time.Millisecond
	// The count doubles after one sample above saturatedShare of its processors,
	// or with backlogLimit runnable goroutines for each. The latter detects a
	// process that has to share its CPUs.
	saturatedShare = 0.8
	backlogLimit   = 8
	// It halves after windowSize samples that would have used at most
	// moderateShare of the remaining processors on average.
	moderateShare = 0.55
	windowSize    = 10
)

// sample describes one sampleInterval.
type sample struct {
	usedCores     float64
	runnableCount int
}

type controller struct {
	count int
	// The sum and number of the samples in the current window.
	usedCoreSum float64
	sampleCount int
}

// AdaptCount runs until ctx ends. It never exceeds the runtime's default, and
// does nothing if the operator has set GOMAXPROCS.
func AdaptCount(ctx context.Context) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defaultCount := runtime.GOMAXPROCS(0)
	c := controller{count: defaultCount}
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		startTime, startCPUTime := time.Now(), processtime.ReadCPUTime()
		if !sleep.For(ctx, sampleInterval) {
			return
		}
		metrics.Read(runnable)
		c.addSample(sample{
			usedCores:     float64(processtime.ReadCPUTime()-startCPUTime) / float64(time.Since(startTime)),
			runnableCount: int(runnable[0].Value.Uint64()),
		}, limitToAffinity(defaultCount))
		runtime.GOMAXPROCS(c.count) // Only a change stops the world.
	}
}

func (c *controller) addSample(s sample, countLimit int) {
	c.usedCoreSum, c.sampleCount = c.usedCoreSum+s.usedCores, c.sampleCount+1
	switch halfCount := (c.count + 1) / 2; {
	case s.usedCores > saturatedShare*float64(c.count) || s.runnableCount >= backlogLimit*c.count:
		*c = controller{count: 2 * c.count}
	case c.sampleCount < windowSize:
	case c.usedCoreSum/windowSize <= moderateShare*float64(halfCount):
		*c = controller{count: halfCount}
	default:
		*c = controller{count: c.count}
	}
	c.count = min(c.count, countLimit)
}

// limitToAffinity replaces the runtime's own updates, which end when GOMAXPROCS is set.
func limitToAffinity(count int) int {
	var cpus unix.CPUSet
	if unix.SchedGetaffinity(0, &cpus) != nil {
		return count
	}
	return min(count, cpus.Count())
}
