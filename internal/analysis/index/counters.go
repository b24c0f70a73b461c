package index

import (
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"decoysplice/internal/protocol/event"
)

const (
	// Each count is stored at both resolutions, in seconds.
	fineResolution, coarseResolution = 5, 300
	maxIntervalCount                 = 120
	// stallPrefix and a bucket number name a counter of the stall histogram.
	// Bucket n ends at 2^(n/stallBucketsPerOctave) microseconds.
	stallPrefix           = "stall_"
	stallBucketsPerOctave = 8
)

// Statistics describes consecutive intervals of equal length.
type Statistics struct {
	IntervalSeconds int64      `json:"interval_seconds"`
	Intervals       []Interval `json:"intervals"`
	Total           Interval   `json:"total"`
}

// Interval describes the activity from Time, in Unix seconds.
type Interval struct {
	Time int64 `json:"time"`
	// Values holds the counts sessions, logins, commands, handoffs_committed,
	// handoffs_aborted, handoffs_within_20ms, handoff_departures, votes_clean, votes_giveaway, votes_fallback,
	// egress_blocked and egress_sinkholed, and the percentiles stall_p50_ms and
	// stall_p99_ms. A key without data is absent.
	Values map[string]float64 `json:"values"`

	stallCounts map[int]int64
}

type counterKey struct {
	time int64
	name string
}

// counterBuffer collects the increments of a transaction at fineResolution.
type counterBuffer map[counterKey]int64

func (b counterBuffer) addCount(countTime time.Time, name string, count int64) {
	b[counterKey{time: countTime.Unix() / fineResolution * fineResolution, name: name}] += count
}

func (b counterBuffer) countActivity(activity Activity, count int64) {
	switch details := activity.Event.(type) {
	case nil:
		b.addCount(activity.Time, "commands", count)
	case event.Connect:
		b.addCount(activity.Time, "sessions", count)
	case event.Login:
		b.addCount(activity.Time, "logins", count)
	case event.Egress:
		b.addCount(activity.Time, "egress_"+details.Action, count*(1+int64(details.SuppressedCount)))
	case event.Vote:
		name := "votes_clean"
		if details.Fallback {
			name = "votes_fallback"
		} else if slices.ContainsFunc(details.Ballots, func(ballot event.Ballot) bool { return ballot.Verdict == "giveaway" }) {
			name = "votes_giveaway"
		}
		b.addCount(activity.Time, name, count)
	}
}

// countHandoff adds count to the counters of the session's outcome and stall.
func (b counterBuffer) countHandoff(state *sessionState, count int64) {
	if len(state.HoldStarts) == 0 || len(state.HoldEnds) == 0 {
		return
	}
	startTime, stall := state.HoldStarts[0], state.sumHolds()+state.ReplyDelay
	bucket := int(math.Ceil(stallBucketsPerOctave * math.Log2(float64(max(stall.Microseconds(), 1)))))
	b.addCount(startTime, stallPrefix+strconv.Itoa(bucket), count)
	b.addCount(startTime, "handoffs_"+state.Handoff, count)
	if state.Handoff == HandoffCommitted && state.AbortSequence == 0 && stall <= event.MaxUnnoticedStall {
		b.addCount(startTime, "handoffs_within_20ms", count)
	}
	if !state.EndTime.IsZero() && !state.ProxyLost && state.EndTime.Sub(state.HoldEnds[len(state.HoldEnds)-1]) <= event.DepartureWindow {
		b.addCount(startTime, "handoff_departures", count)
	}
}

func (b counterBuffer) saveCounters(t *transaction) {
	maps.DeleteFunc(b, func(_ counterKey, count int64) bool { return count == 0 })
	for key, count := range b {
		for _, resolution := range []int64{fineResolution, coarseResolution} {
			t.executeQuery(`INSERT INTO counters VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET value = value + excluded.value`,
				resolution, key.time/resolution*resolution, key.name, count)
		}
	}
}

// countersRequest is in seconds.
type countersRequest struct{ Start, End, Step, Resolution int64 }

type counterSum struct {
	IntervalIndex, Count int64
	Name                 string
}

var countersQuery = defineLookup("counters", func(t *transaction, request countersRequest) (sums []counterSum) {
	var sum counterSum
	t.scanRows(`SELECT (time - ?1) / ?2 AS interval, name, sum(value) FROM counters
		WHERE resolution = ?3 AND time BETWEEN ?1 AND ?4 AND value > 0 GROUP BY interval, name`,
		[]any{request.Start, request.Step, request.Resolution, request.End}, []any{&sum.IntervalIndex, &sum.Name, &sum.Count}, func() { sums = append(sums, sum) })
	return sums
})

// GetStatistics describes the intervals that cover the period before end.
func (c *Catalog) GetStatistics(ctx context.Context, end time.Time, period time.Duration) (Statistics, error) {
	step, resolution := int64(period.Seconds())/maxIntervalCount, int64(fineResolution)
	if step >= coarseResolution/2 {
		resolution = coarseResolution
	}
	step = max((step+resolution-1)/resolution, 1) * resolution
	start := end.Add(-period).Unix() / step * step
	result := Statistics{IntervalSeconds: step, Total: newInterval(start)}
	for intervalTime := start; intervalTime <= end.Unix(); intervalTime += step {
		result.Intervals = append(result.Intervals, newInterval(intervalTime))
	}
	q := c.startInquiry(ctx)
	for _, sum := range slices.Concat(countersQuery.ask(q, countersRequest{Start: start, End: end.Unix(), Step: step, Resolution: resolution})...) {
		result.Intervals[sum.IntervalIndex].addCount(sum.Name, sum.Count)
		result.Total.addCount(sum.Name, sum.Count)
	}
	for _, interval := range result.Intervals {
		interval.addPercentiles()
	}
	result.Total.addPercentiles()
	return result, q.finish()
}

func newInterval(startTime int64) Interval {
	return Interval{Time: startTime, Values: map[string]float64{}, stallCounts: map[int]int64{}}
}

func (i Interval) addCount(name string, count int64) {
	if bucket, err := strconv.Atoi(strings.TrimPrefix(name, stallPrefix)); err == nil {
		i.stallCounts[bucket] += count
	} else {
		i.Values[name] += float64(count)
	}
}

func (i Interval) addPercentiles() {
	handoffCount := i.Values["handoffs_"+HandoffCommitted] + i.Values["handoffs_"+HandoffAborted]
	for name, quantile := range map[string]float64{"stall_p50_ms": 0.5, "stall_p99_ms": 0.99} {
		var rank int64
		for _, bucket := range slices.Sorted(maps.Keys(i.stallCounts)) {
			if rank += i.stallCounts[bucket]; float64(rank) >= quantile*handoffCount {
				i.Values[name] = math.Exp2(float64(bucket)/stallBucketsPerOctave) / 1000
				break
			}
		}
	}
}
