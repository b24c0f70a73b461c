package pool

import (
	"sync"
	"time"
)

const minimumHedgeDelay = 8 * time.Millisecond

// hedgeEstimator derives the hedge delay of one host's full machines from the
// latency of their opens, as TCP derives its retransmission timeout. A handoff
// that waits for the whole hedgeDelay is noticed.
type hedgeEstimator struct {
	mutex     sync.Mutex
	estimates map[string]openEstimate // by protocol
}

type openEstimate struct{ mean, deviation time.Duration }

func (e *hedgeEstimator) addSample(protocolName string, latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.estimates == nil {
		e.estimates = map[string]openEstimate{}
	}
	estimate, exists := e.estimates[protocolName]
	if !exists {
		estimate = openEstimate{mean: latency, deviation: latency}
	}
	estimate.deviation += ((latency - estimate.mean).Abs() - estimate.deviation) / 4
	estimate.mean += (latency - estimate.mean) / 8
	e.estimates[protocolName] = estimate
}

func (e *hedgeEstimator) computeDelay(protocolName string) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	estimate, exists := e.estimates[protocolName]
	if !exists {
		return hedgeDelay
	}
	return min(max(2*estimate.mean+4*estimate.deviation, minimumHedgeDelay), hedgeDelay)
}
