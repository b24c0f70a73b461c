package timing

import (
	"cmp"
	"math"
	"slices"
)

const bootstrapRoundCount = 200

// observation is a sample in the pooled order of two groups.
type observation struct {
	milliseconds float64
	group        int
	cluster      int // dense index of the session
}

// compareDistributions returns the two-sample Kolmogorov-Smirnov distance. Its
// bounds come from a confidence band around the difference of the two empirical
// distribution functions. The bootstrap resamples whole sessions.
func compareDistributions(first, second []Sample) Result {
	var pooled []observation
	clusters := map[int]int{}
	for group, samples := range [][]Sample{first, second} {
		for _, sample := range samples {
			if _, ok := clusters[sample.Session]; !ok {
				clusters[sample.Session] = len(clusters)
			}
			pooled = append(pooled, observation{milliseconds: sample.Milliseconds, group: group, cluster: clusters[sample.Session]})
		}
	}
	slices.SortFunc(pooled, func(a, b observation) int { return cmp.Compare(a.milliseconds, b.milliseconds) })

	weights := slices.Repeat([]float64{1}, len(clusters))
	observed := subtractDistributions(pooled, weights)
	result := Result{Statistic: "KS", SampleCounts: [2]int{len(first), len(second)}, Value: max(slices.Max(observed), -slices.Min(observed))}

	result.QuantilesMS = [][3]float64{computeQuantiles(first), computeQuantiles(second)}

	random := newRandom()
	deviations := make([]float64, bootstrapRoundCount)
	for round := range deviations {
		clear(weights)
		for range weights {
			weights[random.IntN(len(weights))]++
		}
		for index, difference := range subtractDistributions(pooled, weights) {
			deviations[round] = max(deviations[round], math.Abs(difference-observed[index]))
		}
	}
	slices.Sort(deviations)
	result.setBounds(deviations[bootstrapRoundCount*95/100], distanceLimit)
	return result
}

func computeQuantiles(samples []Sample) (quantiles [3]float64) {
	sorted := slices.SortedFunc(slices.Values(samples), func(a, b Sample) int { return cmp.Compare(a.Milliseconds, b.Milliseconds) })
	for index, percent := range []int{10, 50, 90} {
		quantiles[index] = sorted[len(sorted)*percent/100].Milliseconds
	}
	return quantiles
}

// subtractDistributions returns the difference of the groups' distribution
// functions at each distinct value of pooled, with a weight for each cluster.
func subtractDistributions(pooled []observation, weights []float64) []float64 {
	var totals, sums [2]float64
	for _, sample := range pooled {
		totals[sample.group] += weights[sample.cluster]
	}
	differences := make([]float64, 0, len(pooled))
	for index, sample := range pooled {
		sums[sample.group] += weights[sample.cluster]
		if index+1 == len(pooled) || pooled[index+1].milliseconds != sample.milliseconds {
			differences = append(differences, sums[0]/max(totals[0], 1)-sums[1]/max(totals[1], 1))
		}
	}
	return differences
}
