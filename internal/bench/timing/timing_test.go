package timing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"gonum.org/v1/gonum/stat"
)

func drawLatency(random *rand.Rand) float64 { return 8 * math.Exp(0.3*random.NormFloat64()) }

func drawSamples(count, firstSession int, draw func() float64) []Sample {
	const samplesPerSession = 5
	samples := make([]Sample, count)
	for index := range samples {
		samples[index] = Sample{Session: firstSession + index/samplesPerSession, Milliseconds: draw()}
	}
	return samples
}

func collectVerdicts(results []Result) map[string]string {
	verdicts := map[string]string{}
	for _, result := range results {
		verdicts[result.Name] = result.Verdict
	}
	return verdicts
}

func TestCommandTestsSeparateTheirControls(t *testing.T) {
	random := newRandom()
	drawPaced := func() float64 { return drawLatency(random) }
	for name, test := range map[string]struct {
		drawVoted, drawUnvoted       func() float64
		expectedVoted, expectedCheap string
	}{
		"paced":          {drawPaced, drawPaced, Equivalent, Equivalent},
		"wait for all":   {func() float64 { return max(drawPaced(), drawPaced(), drawPaced()) }, drawPaced, Different, Equivalent},
		"first of three": {func() float64 { return min(drawPaced(), drawPaced(), drawPaced()) }, drawPaced, Different, Equivalent},
		"pacing off":     {random.Float64, random.Float64, Equivalent, Different},
	} {
		*random = *newRandom()
		latencies := CommandLatencies{
			Voted:   drawSamples(3000, 0, test.drawVoted),
			Unvoted: drawSamples(3000, 0, test.drawUnvoted),
			Full:    drawSamples(3000, 1000, drawPaced),
		}
		expected := map[string]string{
			"voted_vs_unvoted": test.expectedVoted, "cheap_vs_full": test.expectedCheap,
			"negative_control_random_split": Equivalent, "positive_control_wait_for_all": Different,
		}
		if diff := cmp.Diff(expected, collectVerdicts(latencies.RunTests(name))); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}

func TestSmallEqualSamplesAreInconclusive(t *testing.T) {
	random := newRandom()
	var groups [2][]Sample
	var values [2][]float64
	for index := range groups {
		groups[index] = drawSamples(100, 100*index, func() float64 {
			values[index] = append(values[index], drawLatency(random))
			return values[index][len(values[index])-1]
		})
		slices.Sort(values[index])
	}
	result := compareDistributions(groups[0], groups[1])
	if expected := stat.KolmogorovSmirnov(values[0], nil, values[1], nil); math.Abs(result.Value-expected) > 1e-9 || result.Verdict != Inconclusive {
		t.Errorf("result is %+v, expected an inconclusive distance of %v", result, expected)
	}
}

func TestClassifierDetectsHandoffArtifacts(t *testing.T) {
	const sessionCount, commandCount = 600, 9
	for name, test := range map[string]struct {
		distort  func(index int, latency float64) float64
		expected string
	}{
		"none": {func(_ int, latency float64) float64 { return latency }, Equivalent},
		"stall": {func(index int, latency float64) float64 {
			return latency + map[int]float64{4: 6}[index]
		}, Different},
		"median step": {func(index int, latency float64) float64 { return latency * (1 + 0.25*float64(index/5)) }, Different},
		"less jitter": {func(index int, latency float64) float64 { return 8 * math.Pow(latency/8, 1-0.6*float64(index/5)) }, Different},
	} {
		random := newRandom()
		var latencies SessionLatencies
		for range sessionCount {
			var handedOff, bornOnFull []float64
			for index := range commandCount {
				handedOff, bornOnFull = append(handedOff, test.distort(index, drawLatency(random))), append(bornOnFull, drawLatency(random))
			}
			latencies.HandedOff, latencies.BornOnFull = append(latencies.HandedOff, handedOff), append(latencies.BornOnFull, bornOnFull)
		}
		expected := map[string]string{"handed_off_vs_born_on_full": test.expected, "negative_control_random_split": Equivalent, "positive_control_stall": Different}
		if diff := cmp.Diff(expected, collectVerdicts(latencies.RunTests())); diff != "" {
			t.Errorf("%s: %s", name, diff)
		}
	}
}
