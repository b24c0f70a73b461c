package checker

import (
	"maps"
	"slices"

	"decoysplice/internal/bench/history"
)

// A resource grows if the median of the last third of its samples exceeds that
// of the middle third by growthShare plus growthMargin, and also exceeds 90% of
// the middle third's samples. The first third lets caches and pools fill.
const (
	growthShare, growthMargin = 0.05, 2
	minimumSampleCount        = 9
)

// ResourceTrend describes one resource of one node.
type ResourceTrend struct {
	Name string `json:"name"`
	// Medians has one element for each third of the samples.
	Medians   [3]float64 `json:"medians"`
	Maximum   float64    `json:"maximum"`
	IsGrowing bool       `json:"is_growing"`
}

func computeTrends(samples []history.ResourceSample) (trends []ResourceTrend) {
	series := map[string][]float64{}
	for _, sample := range samples {
		for resource, value := range sample.Values {
			name := sample.Node + " " + resource
			series[name] = append(series[name], value)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(series)) {
		values := series[name]
		if len(values) < minimumSampleCount {
			continue
		}
		trend := ResourceTrend{Name: name, Maximum: slices.Max(values)}
		var thirds [3][]float64
		for index := range thirds {
			thirds[index] = slices.Sorted(slices.Values(values[index*len(values)/3 : (index+1)*len(values)/3]))
			trend.Medians[index] = thirds[index][len(thirds[index])/2]
		}
		trend.IsGrowing = trend.Medians[2] > max((1+growthShare)*trend.Medians[1]+growthMargin, thirds[1][9*len(thirds[1])/10])
		trends = append(trends, trend)
	}
	return trends
}

// ListGrowingResources returns the names of the resources that grow.
func (r *Report) ListGrowingResources() (names []string) {
	for _, trend := range r.Resources {
		if trend.IsGrowing {
			names = append(names, trend.Name)
		}
	}
	return names
}
