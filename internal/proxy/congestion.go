package proxy

import (
	"sync/atomic"
	"time"
)

// congestion detects overload from the time to open a cheap decoy. An open does
// almost no work, so its latency is the queueing in proxy, agent and decoy host.
type congestion struct {
	// slowShare is a moving average of the share of slow opens, times shareScale.
	slowShare atomic.Int64
}

const shareScale = 1 << 16

func (c *congestion) observeOpen(latency time.Duration) {
	const slowLatency, windowSize = 30 * time.Millisecond, 32
	var sample int64
	if latency > slowLatency {
		sample = shareScale
	}
	c.slowShare.Add((sample - c.slowShare.Load()) / windowSize)
}

func (c *congestion) isOverloaded() bool { return c.slowShare.Load() > shareScale/3 }
