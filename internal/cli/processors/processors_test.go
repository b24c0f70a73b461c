package processors

import "testing"

func TestCountFollowsLoad(t *testing.T) {
	c := controller{count: 6}
	for _, phase := range []struct {
		name                                   string
		load                                   sample
		sampleCount, countLimit, expectedCount int
	}{
		{"idle", sample{usedCores: 0.1}, 3 * windowSize, 6, 1},
		{"burst", sample{usedCores: 1}, 1, 6, 2},
		{"steady load", sample{usedCores: 1}, 5 * windowSize, 6, 2},
		{"short pause", sample{}, windowSize - 1, 6, 2},
		{"shared CPUs", sample{usedCores: 0.2, runnableCount: 100}, 2, 6, 6},
		{"lower affinity", sample{usedCores: 3}, 1, 3, 3},
		{"one saturated sample", sample{usedCores: 3}, 1, 32, 4},
		{"two saturated samples", sample{usedCores: 4}, 1, 32, 8},
		{"moderate load", sample{usedCores: 1.8}, windowSize, 32, 3},
	} {
		for range phase.sampleCount {
			c.addSample(phase.load, phase.countLimit)
		}
		if c.count != phase.expectedCount {
			t.Fatalf("%s: the count is %d, expected %d", phase.name, c.count, phase.expectedCount)
		}
	}
}
