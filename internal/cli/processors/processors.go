// Package processors adapts GOMAXPROCS to the load. While a processor is idle, the
// runtime wakes a thread for it whenever a goroutine becomes runnable. A relay
// does that several times per message, which costs more than the message itself.
package processors

import (
	"context"
	"math"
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
	// The count rises after one sample above saturatedShare of its processors, and
	// doubles after two. It also doubles with backlogLimit runnable goroutines for
	// each processor, which detects a process that has to share its CPUs.
	saturatedShare = 0.9
	backlogLimit   = 8
	// After windowSize samples, it falls to the lowest count n whose mean load leaves
	// spareFactor × √n processors idle. That keeps the wait for one about constant.
	spareFactor = 0.45
	windowSize  = 8
)

// sample describes one sampleInterval.
type sample struct {
	usedCores     float64
	runnableCount int
}

type controller struct {
	count        int
	wasSaturated bool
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
	isSaturated := s.usedCores > saturatedShare*float64(c.count)
	switch {
	case isSaturated && c.wasSaturated || s.runnableCount >= backlogLimit*c.count:
		*c = controller{count: 2 * c.count}
	case isSaturated:
		*c = controller{count: c.count + 1}
	case c.sampleCount >= windowSize:
		*c = controller{count: min(c.count, computeCount(c.usedCoreSum/windowSize))}
	}
	c.count, c.wasSaturated = min(c.count, countLimit), isSaturated
}

// computeCount returns the number of processors for a load of usedCores.
func computeCount(usedCores float64) int {
	count := 1.0
	for count-spareFactor*math.Sqrt(count) < usedCores {
		count++
	}
	return int(count)
}

// limitToAffinity replaces the runtime's own updates, which end when GOMAXPROCS is set.
func limitToAffinity(count int) int {
	var cpus unix.CPUSet
	if unix.SchedGetaffinity(0, &cpus) != nil {
		return count
	}
	return min(count, cpus.Count())
}
