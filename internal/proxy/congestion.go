package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// An open is slow if it takes longer than slowOpenLatency.
	slowOpenLatency = 30 * time.Millisecond
	// congestionTimeout ends an overload that no slow open has confirmed, so
	// that a proxy with few new sessions does not stay overloaded after a burst.
	congestionTimeout = 2 * time.Second
)

// congestion detects overload from the time to open a cheap decoy. An open does
// almost no work, so its latency is the queueing in proxy, agent and decoy host.
type congestion struct {
	mutex sync.Mutex
	// slowShare is a moving average of the share of slow opens.
	slowShare    float64
	lastSlowTime time.Time
	// endTime is nil unless slowShare indicates an overload.
	endTime atomic.Pointer[time.Time]
}

func (c *congestion) observeOpen(latency time.Duration) {
	const windowSize, overloadShare = 32, 1.0 / 3
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slowShare -= c.slowShare / windowSize; time.Since(c.lastSlowTime) > congestionTimeout {
		c.slowShare = 0
	}
	if latency > slowOpenLatency {
		c.slowShare, c.lastSlowTime = c.slowShare+1.0/windowSize, time.Now()
	}
	var endTime *time.Time
	if c.slowShare > overloadShare {
		endTime = new(c.lastSlowTime.Add(congestionTimeout))
	}
	c.endTime.Store(endTime)
}

func (c *congestion) isOverloaded() bool {
	endTime := c.endTime.Load()
	return endTime != nil && time.Until(*endTime) > 0
}
