package pressure

import (
	"hash/crc32"
	"net/netip"
	"sync/atomic"
	"time"
)

// sourceSampleSpacing is the number of intervals between two samples of a source.
const sourceSampleSpacing = 5

// sourceGauge is a gauge that no single source can raise, for a latency that a client can cause itself.
type sourceGauge struct {
	gauge
	intervalCount atomic.Int64
	// nextIntervals has the first interval in which the sources of each hash may add a sample.
	nextIntervals [1024]atomic.Int64
}

func (g *sourceGauge) addSourceSample(source netip.Addr, latency, limit time.Duration) {
	address, current := source.As16(), g.intervalCount.Load()
	nextInterval := &g.nextIntervals[crc32.ChecksumIEEE(address[:])%uint32(len(g.nextIntervals))]
	if next := nextInterval.Load(); current >= next && nextInterval.CompareAndSwap(next, current+sourceSampleSpacing) {
		g.addSample(latency, limit)
	}
}

func (g *sourceGauge) finishInterval() Level {
	g.intervalCount.Add(1)
	return g.computeLevel()
}
