package pace

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	weightCountLimit = 96
	// observationDeviation is the standard deviation of a latency, relative to it.
	observationDeviation = 0.3
	// Relative drift per observation, of all costs together and of each by itself.
	loadDrift = 0.005
	costDrift = 0.002
)

// observation is one latency, in nanoseconds, of an input with terms.
type observation struct {
	terms   []string
	latency float64
}

// group estimates the cost of each term with a Kalman filter.
type group struct {
	// indexes maps a term to its index in weights. Index 0 is the intercept.
	indexes    map[string]int
	weights    []float64
	covariance [][]float64
	// scale is the median of the first observations.
	scale float64
	// ratios holds observed latencies divided by their predictions.
	ratios window
}

// fitGroup fits a group to observations, which it reorders.
func fitGroup(observations []observation) *group {
	const epochCount = 8
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.latency, b.latency) })
	g := &group{indexes: map[string]int{}, scale: max(observations[len(observations)/2].latency, 1)}
	g.addTerm("+")
	g.weights[0] = g.scale
	random := rand.New(rand.NewPCG(0, 0))
	// The weight of an observation depends on its prediction, so each epoch starts
	// from the last one's estimates, with the uncertainty of the prior.
	for range epochCount {
		for index := range g.weights {
			clear(g.covariance[index])
			g.covariance[index][index] = square(g.scale)
		}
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

// estimateUnknownWeight returns the median weight of the known programs. Their
// mean would be dominated by a few slow ones.
func (g *group) estimateUnknownWeight(term string) float64 {
	var weights []float64
	for known, index := range g.indexes {
		if known[0] != '+' {
			weights = append(weights, g.weights[index])
		}
	}
	if term[0] == '+' || len(weights) == 0 {
		return 0
	}
	slices.Sort(weights)
	return weights[(len(weights)-1)/2]
}

func square(value float64) float64 { return value * value }

func (g *group) addTerm(term string) {
	index := len(g.weights)
	g.weights = append(g.weights, g.estimateUnknownWeight(term))
	g.indexes[strings.Clone(term)] = index
	for row := range g.covariance {
		g.covariance[row] = append(g.covariance[row], 0)
	}
	g.covariance = append(g.covariance, append(make([]float64, index), square(g.scale)))
}

func (g *group) getWeight(term string) float64 {
	if index, isKnown := g.indexes[term]; isKnown {
		return g.weights[index]
	}
	return g.estimateUnknownWeight(term)
}

// selectCriticalPath keeps only the slowest of the programs in each pipeline.
func (g *group) selectCriticalPath(terms []string) []string {
	var selected []string
	slowestIndex := -1
	for index, term := range terms {
		switch {
		case term[0] == '+':
			selected = append(selected, term)
		case slowestIndex < 0 || terms[index-1] != termConcurrent:
			slowestIndex, selected = len(selected), append(selected, term)
		case g.getWeight(term) > g.getWeight(selected[slowestIndex]):
			selected[slowestIndex] = term
		}
	}
	return selected
}

func (g *group) predictLatency(terms []string) float64 {
	const minimumShare = 0.02
	sum := g.weights[0]
	for _, term := range g.selectCriticalPath(terms) {
		sum += g.getWeight(term)
	}
	return max(sum, minimumShare*g.scale)
}

// addObservation clips the error, so that the prediction follows the median and
// an outlier barely moves it.
func (g *group) addObservation(observed observation) {
	const errorLimit = 0.4
	active := []int{0}
	for _, term := range g.selectCriticalPath(observed.terms) {
		if _, isKnown := g.indexes[term]; !isKnown && len(g.weights) < weightCountLimit {
			g.addTerm(term)
		}
		if index, isKnown := g.indexes[term]; isKnown {
			active = append(active, index)
		}
	}
	predicted := g.predictLatency(observed.terms)
	g.ratios.addValue(observed.latency / predicted)

	// gains holds the covariance of each weight with the prediction.
	gains, variance := make([]float64, len(g.weights)), square(observationDeviation*predicted)
	for row, weight := range g.weights {
		for column, other := range g.weights {
			g.covariance[row][column] += square(loadDrift) * weight * other
		}
		g.covariance[row][row] += square(costDrift * g.scale)
		for _, column := range active {
			gains[row] += g.covariance[row][column]
		}
	}
	for _, index := range active {
		variance += gains[index]
	}
	clippedError := min(max(observed.latency-predicted, -errorLimit*predicted), errorLimit*predicted)
	for row, gain := range gains {
		g.weights[row] += gain / variance * clippedError
		for column, other := range gains {
			g.covariance[row][column] -= gain * other / variance
		}
	}
}
