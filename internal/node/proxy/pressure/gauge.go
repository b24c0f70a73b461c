package pressure

import (
	"math"
	"sync/atomic"
	"time"
)

// Level is the load of a proxy and of the nodes that its sessions wait for.
type Level int32

const (
	// Normal sheds nothing.
	Normal Level = iota
	// Elevated has queues that no handoff passes unnoticed. Optional replays only lengthen them.
	Elevated
	// Congested also delays new connections.
	Congested
)

const (
	// sampleDecay is the weight that samples keep after each interval.
	sampleDecay = 0.75
	// minimumWeight keeps a few slow samples from raising the level.
	minimumWeight = 3
	// standingShare is the share of samples that a queue delays if it never empties. A machine that is paused, or whose
	// hypervisor withholds CPU time, delays many samples too, but serves others at once for as long as it has capacity.
	standingShare = 0.9
)

// gauge derives a level from the median of one kind of latency, so that one slow
// node or session does not raise it. Only computeLevel and findLevel are unsafe for concurrent use.
type gauge struct {
	// baseLatency is the lowest sample ever.
	baseLatency atomic.Int64
	// counts has the samples of the current interval for each level, and weights has the earlier ones.
	counts  [Congested + 1]atomic.Int64
	weights [Congested + 1]float64
}

func (g *gauge) addSample(latency, limit time.Duration) {
	g.addDelay(measureDelay(&g.baseLatency, latency), limit)
}

// measureDelay returns the excess of latency over the lowest one, which it keeps in baseLatency.
func measureDelay(baseLatency *atomic.Int64, latency time.Duration) time.Duration {
	base := time.Duration(baseLatency.Load())
	if base == 0 || latency < base {
		base = max(latency, 1)
		baseLatency.Store(int64(base))
	}
	return latency - base
}

// addDelay counts a queueing delay as Congested from limit, and as Elevated from half of that.
func (g *gauge) addDelay(delay, limit time.Duration) {
	g.counts[min(max(2*delay/limit, 0), time.Duration(Congested))].Add(1)
}

// computeLevel ends an interval, and returns the level of the median.
func (g *gauge) computeLevel() Level {
	for level := range g.weights {
		g.weights[level] = sampleDecay*g.weights[level] + float64(g.counts[level].Swap(0))
	}
	return g.findLevel(0.5)
}

// findLevel returns the highest level that over share of the samples reach, as of the last computeLevel.
func (g *gauge) findLevel(share float64) Level {
	threshold := math.Max(share*(g.weights[Normal]+g.weights[Elevated]+g.weights[Congested]), minimumWeight)
	switch {
	case g.weights[Congested] > threshold:
		return Congested
	case g.weights[Congested]+g.weights[Elevated] > threshold:
		return Elevated
	default:
		return Normal
	}
}
