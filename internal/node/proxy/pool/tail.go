package pool

import (
	"math"
	"sync"
	"time"
)

// tailHalfLife spans several of the stalls that a bad path has every few seconds.
const tailHalfLife = 20 * time.Second

// tailEstimate is the root mean square of recent round trips, which rare stalls
// raise far more than the mean. It is safe for concurrent use.
type tailEstimate struct {
	mutex                  sync.Mutex
	squareSum, sampleCount float64
	sampleTime             time.Time
}

func (e *tailEstimate) addSample(now time.Time, latency time.Duration) {
	// sampleLimit keeps one pause from outweighing a minute of good samples.
	const sampleLimit = 50 * time.Millisecond
	e.mutex.Lock()
	defer e.mutex.Unlock()
	weight, sample := e.computeWeightLocked(now), float64(min(latency, sampleLimit))
	e.squareSum, e.sampleCount, e.sampleTime = weight*e.squareSum+sample*sample, weight*e.sampleCount+1, now
}

// computeLatency falls towards zero without samples, so an avoided host is tried again.
func (e *tailEstimate) computeLatency(now time.Time) time.Duration {
	const minimumSampleCount = 10
	e.mutex.Lock()
	defer e.mutex.Unlock()
	weight := e.computeWeightLocked(now)
	return time.Duration(math.Sqrt(weight * e.squareSum / max(weight*e.sampleCount, minimumSampleCount)))
}

func (e *tailEstimate) computeWeightLocked(now time.Time) float64 {
	return math.Exp2(-now.Sub(e.sampleTime).Seconds() / tailHalfLife.Seconds())
}
