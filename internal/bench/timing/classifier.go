package timing

import (
	"math"
	"slices"
	"sort"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"
)

const (
	foldCount      = 5
	iterationCount = 200
	learningRate   = 0.2
	weightDecay    = 0.01
	// oneSidedZ95 is the 95th percentile of the standard normal distribution.
	oneSidedZ95 = 1.645
)

// example is the feature vector of a session. Its label is 1 or 0.
type example struct {
	features []float64
	label    float64
}

// classifySessions returns the area under the ROC curve of a logistic regression,
// cross-validated so that each session is scored by a model that never saw it.
func classifySessions(positives, negatives [][]float64) Result {
	var examples []example
	for label, rows := range [][][]float64{negatives, positives} {
		for _, row := range rows {
			examples = append(examples, example{features: extractFeatures(row), label: float64(label)})
		}
	}
	standardizeFeatures(examples)
	var scores [2][]float64
	for fold := range foldCount {
		var training, heldOut []example
		for index, session := range examples {
			if index%foldCount == fold {
				heldOut = append(heldOut, session)
			} else {
				training = append(training, session)
			}
		}
		weights := trainModel(training)
		for _, session := range heldOut {
			scores[int(session.label)] = append(scores[int(session.label)], floats.Dot(weights, session.features))
		}
	}
	// DeLong's estimate: the area is the mean placement of either group in the other.
	area, positiveVariance := stat.MeanVariance(computePlacements(scores[1], scores[0]), nil)
	negativeVariance := stat.Variance(computePlacements(scores[0], scores[1]), nil)
	standardError := math.Sqrt(positiveVariance/float64(len(positives)) + negativeVariance/float64(len(negatives)))
	result := Result{Statistic: "AUC", SampleCounts: [2]int{len(positives), len(negatives)}, Value: area}
	result.setBounds(oneSidedZ95*standardError, areaLimit)
	return result
}

// extractFeatures returns each log latency, which shows a stall or a step, and the
// extremes and dispersion of each half of the session, which show other jitter.
func extractFeatures(latencies []float64) []float64 {
	const resolutionMilliseconds = 0.001
	logarithms := make([]float64, len(latencies))
	for index, latency := range latencies {
		logarithms[index] = math.Log(latency + resolutionMilliseconds)
	}
	features := slices.Clone(logarithms)
	for half := range slices.Chunk(logarithms, (len(logarithms)+1)/2) {
		features = append(features, slices.Min(half), slices.Max(half), stat.PopStdDev(half, nil))
	}
	return features
}

// standardizeFeatures scales each feature to unit variance and appends a bias.
func standardizeFeatures(examples []example) {
	const minimumDeviation = 1e-9
	column := make([]float64, len(examples))
	for feature := range examples[0].features {
		for index, session := range examples {
			column[index] = session.features[feature]
		}
		mean, deviation := stat.MeanStdDev(column, nil)
		for _, session := range examples {
			session.features[feature] = (session.features[feature] - mean) / max(deviation, minimumDeviation)
		}
	}
	for index := range examples {
		examples[index].features = append(examples[index].features, 1)
	}
}

// trainModel fits a logistic regression by gradient descent.
func trainModel(examples []example) []float64 {
	weights := make([]float64, len(examples[0].features))
	gradient := make([]float64, len(weights))
	for range iterationCount {
		floats.ScaleTo(gradient, weightDecay, weights)
		for _, session := range examples {
			prediction := 1 / (1 + math.Exp(-floats.Dot(weights, session.features)))
			floats.AddScaled(gradient, (prediction-session.label)/float64(len(examples)), session.features)
		}
		floats.AddScaled(weights, -learningRate, gradient)
	}
	return weights
}

// computePlacements returns, for each of scores, the share of others below it.
// Ties count half.
func computePlacements(scores, others []float64) []float64 {
	others = slices.Sorted(slices.Values(others))
	placements := make([]float64, len(scores))
	for index, score := range scores {
		belowCount := sort.SearchFloat64s(others, score)
		notAboveCount := sort.Search(len(others), func(index int) bool { return others[index] > score })
		placements[index] = float64(belowCount+notAboveCount) / 2 / float64(len(others))
	}
	return placements
}
