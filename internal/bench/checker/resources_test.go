package checker

import (
	"slices"
	"testing"

	"decoysplice/internal/bench/history"
)

func TestOnlyLeaksCountAsGrowth(t *testing.T) {
	var samples []history.ResourceSample
	for minute := range 60 {
		noise := minute * 7 % 11
		samples = append(samples, history.ResourceSample{Node: "node", Values: map[string]float64{
			"constant":   20,
			"noisy":      float64(20 + 5*noise),
			"cache":      float64(min(10*minute, 150)),
			"leak":       float64(20 + minute/4),
			"noisy_leak": float64(300 + 2*minute + 3*noise),
		}})
	}
	report, expected := Report{Resources: computeTrends(samples)}, []string{"node leak", "node noisy_leak"}
	if actual := report.ListGrowingResources(); !slices.Equal(actual, expected) {
		t.Errorf("the growing resources are %q, expected %q", actual, expected)
	}
}
