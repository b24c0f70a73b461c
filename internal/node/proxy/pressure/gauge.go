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
)

// gauge derives a level from the median of one kind of latency, so that one slow
// node or session does not raise it. Only computeLevel is unsafe for concurrent use.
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

// computeLevel ends an interval.
func (g *gauge) computeLevel() Level {
	total := 0.0
	for level := range g.weights {
		g.weights[level] = sampleDecay*g.weights[level] + float64(g.counts[level].Swap(0))
		total += g.weights[level]
	}
	threshold := math.Max(total/2, minimumWeight)
	switch {
	case g.weights[Congested] > threshold:
		return Congested
	case g.weights[Congested]+g.weights[Elevated] > threshold:
		return Elevated
	default:
		return Normal
	}
}
