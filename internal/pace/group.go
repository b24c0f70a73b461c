package pace

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const weightCountLimit = 512

// observation is one latency, in nanoseconds, of an input with terms.
type observation struct {
	terms   []string
	latency float64
}

// group is an online linear regression of latency on term counts.
type group struct {
	intercept float64
	weights   map[string]float64
	// ratios holds observed latencies divided by their predictions.
	ratios window
}

// fitGroup fits a group to observations, which it reorders.
func fitGroup(observations []observation) *group {
	const epochCount = 30
	fastest := slices.MinFunc(observations, func(a, b observation) int { return cmp.Compare(a.latency, b.latency) })
	g := &group{intercept: fastest.latency, weights: map[string]float64{}}
	random := rand.New(rand.NewPCG(0, 0))
	for range epochCount {
		random.Shuffle(len(observations), func(a, b int) { observations[a], observations[b] = observations[b], observations[a] })
		for _, observed := range observations {
			g.addObservation(observed)
		}
	}
	g.ratios = window{}
	for _, observed := range observations {
		g.ratios.addValue(observed.latency / g.predictLatency(observed.terms))
	}
	return g
}

func (g *group) predictLatency(terms []string) float64 {
	var sum float64
	for _, term := range terms {
		sum += g.weights[term]
	}
	return max(g.intercept+max(sum, 0), float64(time.Microsecond))
}

// addObservation takes one normalized gradient step. The error is clipped, so the
// prediction follows the median and an outlier barely moves it.
func (g *group) addObservation(observed observation) {
	const learningRate, errorLimit = 0.1, 0.3
	predicted := g.predictLatency(observed.terms)
	ratio := observed.latency / predicted
	g.ratios.addValue(ratio)

	squaredNorm := 1.0
	for _, term := range observed.terms {
		for _, other := range observed.terms {
			if term == other {
				squaredNorm++
			}
		}
	}
	step := learningRate * predicted * min(max(ratio-1, -errorLimit), errorLimit) / squaredNorm
	g.intercept = max(g.intercept+step, 0)
	for _, term := range observed.terms {
		if _, known := g.weights[term]; known || len(g.weights) < weightCountLimit {
			g.weights[strings.Clone(term)] += step
		}
	}
}
