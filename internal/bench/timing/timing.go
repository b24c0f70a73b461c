// Package timing tests whether latencies reveal votes, emulators or handoffs. A
// test passes only if an upper confidence bound is within its limit: the absence
// of a significant difference would not show equivalence. Every test comes with
// controls made from the same samples, which show that it had the power to fail
// and to pass.
package timing

import (
	"math/rand/v2"
	"slices"
)

const (
	// distanceLimit bounds the Kolmogorov-Smirnov distance.
	distanceLimit = 0.1
	// areaLimit bounds the classifier's held-out area under the ROC curve.
	areaLimit = 0.6
	// minimumSampleCount is the group size below which a test is omitted.
	minimumSampleCount = 50
	// stallMilliseconds is the delay of the stall control.
	stallMilliseconds = 50
)

// The values of Result.Verdict.
const (
	Equivalent   = "equivalent"
	Different    = "different"
	Inconclusive = "inconclusive"
)

// Result is the outcome of one test.
type Result struct {
	Name    string `json:"name"`
	Subject string `json:"subject"`
	// Statistic is "KS" or "AUC".
	Statistic    string  `json:"statistic"`
	SampleCounts [2]int  `json:"sample_counts"`
	Value        float64 `json:"value"`
	// LowerBound and UpperBound each hold with 95% confidence.
	LowerBound float64 `json:"lower_bound"`
	UpperBound float64 `json:"upper_bound"`
	Verdict    string  `json:"verdict"`
	// QuantilesMS holds the 10th, 50th and 90th percentile of each side of a KS test.
	QuantilesMS [][3]float64 `json:"p10_p50_p90_ms,omitempty"`
}

// setBounds sets the bounds to Value +- margin and the verdict for limit.
func (r *Result) setBounds(margin, limit float64) {
	r.LowerBound, r.UpperBound = max(r.Value-margin, 0), min(r.Value+margin, 1)
	switch {
	case r.UpperBound <= limit:
		r.Verdict = Equivalent
	case r.LowerBound > limit:
		r.Verdict = Different
	default:
		r.Verdict = Inconclusive
	}
}

// newRandom returns a fixed sequence, so that a report can be reproduced.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// Sample is one latency. Samples of one session may be correlated.
type Sample struct {
	Session      int
	Milliseconds float64
}

// CommandLatencies holds the latencies of one command under each condition.
type CommandLatencies struct {
	// Voted and Unvoted were answered by cheap decoys.
	Voted, Unvoted, Full []Sample
}

// RunTests compares the conditions that have enough samples.
func (c *CommandLatencies) RunTests(subject string) (results []Result) {
	compare := func(name string, first, second []Sample) {
		if min(len(first), len(second)) >= minimumSampleCount {
			result := compareDistributions(first, second)
			result.Name, result.Subject = name, subject
			results = append(results, result)
		}
	}
	compare("voted_vs_unvoted", c.Voted, c.Unvoted)
	compare("cheap_vs_full", c.Unvoted, c.Full)
	if len(results) == 0 {
		return nil
	}
	random := newRandom()
	var halves [2][]Sample
	for _, sample := range slices.Concat(c.Voted, c.Unvoted, c.Full) {
		half := random.IntN(2)
		halves[half] = append(halves[half], sample)
	}
	compare("negative_control_random_split", halves[0], halves[1])
	slowest := slices.Clone(c.Unvoted)
	drawLatency := func() float64 { return c.Unvoted[random.IntN(len(c.Unvoted))].Milliseconds }
	for index := range slowest {
		slowest[index].Milliseconds = max(slowest[index].Milliseconds, drawLatency(), drawLatency())
	}
	compare("positive_control_wait_for_all", slowest, c.Unvoted)
	return results
}

// SessionLatencies holds one row of latencies, in milliseconds, for each session
// that ran the same commands.
type SessionLatencies struct {
	Subject               string
	HandedOff, BornOnFull [][]float64
}

// RunTests tries to tell the two groups apart, if both have enough sessions.
func (s *SessionLatencies) RunTests() (results []Result) {
	if min(len(s.HandedOff), len(s.BornOnFull)) < minimumSampleCount {
		return nil
	}
	classify := func(name string, positives, negatives [][]float64) {
		result := classifySessions(positives, negatives)
		result.Name, result.Subject = name, s.Subject
		results = append(results, result)
	}
	classify("handed_off_vs_born_on_full", s.HandedOff, s.BornOnFull)
	mixed := slices.Concat(s.HandedOff, s.BornOnFull)
	newRandom().Shuffle(len(mixed), func(a, b int) { mixed[a], mixed[b] = mixed[b], mixed[a] })
	first, second := mixed[:len(mixed)/2], mixed[len(mixed)/2:]
	classify("negative_control_random_split", first, second)
	for index, row := range first {
		first[index] = slices.Clone(row)
		first[index][len(row)/2] += stallMilliseconds
	}
	classify("positive_control_stall", first, second)
	return results
}
