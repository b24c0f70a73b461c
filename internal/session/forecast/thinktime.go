package forecast

import (
	"math"
	"time"
)

const (
	// Samples are clamped, since neither a longer nor a shorter think time changes a decision.
	shortestThinkTime, longestThinkTime = 500 * time.Microsecond, 5 * time.Second
	// windowSize is about the number of samples that an estimate spans.
	windowSize = 64
	// priorWeight is the number of samples from which an estimate needs no prior.
	priorWeight = 16
)

// thinkTimes is a log-normal distribution that is fitted to recent samples.
type thinkTimes struct {
	// sum and squareSum are over the natural logarithms of nanoseconds.
	weight, sum, squareSum float64
}

func (t *thinkTimes) addSample(thinkTime time.Duration) {
	value := math.Log(float64(min(max(thinkTime, shortestThinkTime), longestThinkTime)))
	*t = t.limitWeight(windowSize - 1).mergeSamples(thinkTimes{1, value, value * value})
}

func (t thinkTimes) limitWeight(limit float64) thinkTimes {
	if t.weight <= limit {
		return t
	}
	share := limit / t.weight
	return thinkTimes{limit, share * t.sum, share * t.squareSum}
}

func (t thinkTimes) mergeSamples(other thinkTimes) thinkTimes {
	return thinkTimes{t.weight + other.weight, t.sum + other.sum, t.squareSum + other.squareSum}
}

// mergePrior fills t up to priorWeight with the samples of prior.
func (t thinkTimes) mergePrior(prior thinkTimes) thinkTimes {
	return t.mergeSamples(prior.limitWeight(max(priorWeight-t.weight, 0)))
}

// estimateMinimum returns the time that 98 to 99% of further samples exceed. The factor approximates the quantile
// of Student's distribution for a prediction, and the variance starts at 1, so few samples give a short time.
func (t thinkTimes) estimateMinimum() time.Duration {
	const normalQuantile = 2.25
	if t.weight == 0 {
		return 0
	}
	mean := t.sum / t.weight
	variance := (max(t.squareSum-mean*t.sum, 0) + 1) / t.weight
	return time.Duration(math.Exp(mean - normalQuantile*(1+1/t.weight)*math.Sqrt(variance)))
}
