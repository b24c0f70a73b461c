package pressure

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// saturatedDelayLimit replaces openDelayLimit for admission. A handoff passes
	// about six queues, so longer ones let few complete within 20 ms.
	saturatedDelayLimit = 5 * time.Millisecond
	// It applies while the proxy uses saturatedCores, and saturatedPercent of its machine's CPU time is not idle.
	// Short queues elsewhere have causes that fewer connections would not remove.
	saturatedCores, saturatedPercent = 1, 85
)

// saturationGauge detects the short queues of a busy machine. It has a base latency
// for each decoy, since round trips can differ by more than its limit.
type saturationGauge struct {
	gauge
	// baseLatencies maps a decoy's name to an *atomic.Int64.
	baseLatencies sync.Map
	cpuPercent    atomic.Int32
}

func (g *saturationGauge) addOpen(decoyName string, latency time.Duration) {
	base, found := g.baseLatencies.Load(decoyName)
	if !found {
		base, _ = g.baseLatencies.LoadOrStore(decoyName, new(atomic.Int64))
	}
	g.addDelay(measureDelay(base.(*atomic.Int64), latency), saturatedDelayLimit)
}

// finishInterval returns Normal unless the machine is saturated.
func (g *saturationGauge) finishInterval(usedCores float64) Level {
	if level := g.computeLevel(); usedCores >= saturatedCores && g.cpuPercent.Load() >= saturatedPercent {
		return level
	}
	return Normal
}
