package pool

import (
	"math"
	"time"
)

// latencyHalfLife lets a slow host, which then gets no requests, be tried again.
const latencyHalfLife = 5 * time.Second

// latencyEstimate is a moving mean and deviation, as TCP keeps for its round trip.
type latencyEstimate struct {
	mean, deviation time.Duration
	sampleTime      time.Time
}

// addSample updates an estimate that spans about windowSize samples.
func (e *latencyEstimate) addSample(now time.Time, latency time.Duration, windowSize int) {
	if e.sampleTime.IsZero() {
		e.mean, e.deviation = latency, latency/2
	}
	// Old samples lose their weight with time as well.
	weight := max(1/float64(windowSize), 1-e.computeFreshness(now, latencyHalfLife))
	difference := latency - e.mean
	e.deviation += time.Duration(weight * float64(difference.Abs()-e.deviation))
	e.mean += time.Duration(weight * float64(difference))
	e.sampleTime = now
}

func (e *latencyEstimate) computeFreshness(now time.Time, halfLife time.Duration) float64 {
	return math.Exp2(-now.Sub(e.sampleTime).Seconds() / halfLife.Seconds())
}

// computeTimeout returns the latency that few requests exceed, within the
// bounds. It is maximum until there is a sample.
func (e *latencyEstimate) computeTimeout(minimum, maximum time.Duration) time.Duration {
	if e.sampleTime.IsZero() {
		return maximum
	}
	return min(max(2*e.mean+4*e.deviation, minimum), maximum)
}

// computeRecoveryTime returns when the mean, halved every halfLife, will be below threshold.
func (e *latencyEstimate) computeRecoveryTime(threshold, halfLife time.Duration) time.Time {
	halfLifeCount := math.Log2(max(float64(e.mean)/float64(threshold), 1))
	return e.sampleTime.Add(time.Duration(halfLifeCount * float64(halfLife)))
}
