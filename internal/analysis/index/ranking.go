package index

import (
	"context"
	"maps"
	"slices"
	"strings"

	"decoysplice/internal/analysis/sanitize"
)

// Ranking lists the values of a field that the most sessions have.
type Ranking struct {
	// SessionCount is the number of sessions that the filter selects.
	SessionCount int           `json:"session_count"`
	Values       []RankedValue `json:"values"`
}

// RankedValue is a value with the number of selected sessions that have it.
type RankedValue struct {
	Value        string `json:"value"`
	SessionCount int    `json:"session_count"`
	// IsDigest is true if Value is the SHA-256 of a long text, which the index does not store.
	IsDigest bool `json:"is_digest,omitempty"`
	// Label is the organization of an ASN.
	Label string `json:"label,omitempty"`
}

// FormatCriterion returns the name and value of the criterion that selects the counted sessions.
func (v RankedValue) FormatCriterion(field string) (name, value string) {
	value = sanitize.Escape(v.Value)
	if _, resemblesDigest := parseDigest(value); resemblesDigest && !v.IsDigest {
		value = strings.Replace(value, ":", `‹\x3a›`, 1)
	}
	if field == commandField {
		return "whole-command", value
	}
	return field, value
}

// RankValues returns the limit most frequent values of field in the sessions that filter selects.
func (c *Catalog) RankValues(ctx context.Context, filter Filter, field string, limit int) (Ranking, error) {
	if err := CheckRankedField(field); err != nil {
		return Ranking{}, err
	}
	q := c.startSearch(ctx, filter)
	ranking := q.rankValues(tallyRequest{Filter: filter, Field: field, Limit: limit, MaxSize: maxTallySize})
	if slices.ContainsFunc(ranking.Values, func(value RankedValue) bool { return value.IsDigest }) {
		for _, texts := range textsQuery.ask(q, ranking.Values) {
			for position, text := range texts {
				ranking.Values[position].Value, ranking.Values[position].IsDigest = text, false
			}
		}
	}
	return ranking, q.finish()
}

// textsQuery returns the texts that an index has for the digests among values, by position.
var textsQuery = defineLookup("texts", func(t *transaction, values []RankedValue) map[int]string {
	texts := map[int]string{}
	for position, value := range values {
		if resolved := t.resolveDigest(value.getKey()); value.IsDigest && !resolved.isDigest {
			texts[position] = resolved.text
		}
	}
	return texts
})

func (v RankedValue) getKey() fieldValue { return fieldValue{text: v.Value, isDigest: v.IsDigest} }

// rankValues is exact. The first round bounds each value's count. That is final for a value which
// each stripe has counted whole, and a second round counts the others that can lead. If a value that
// no stripe has listed could lead too, all values are counted by their hashes.
func (q *inquiry) rankValues(request tallyRequest) Ranking {
	query := tallyQuery
	if request.Field == visitField {
		query = visitsQuery
	}
	sum := sumTallies(query.ask(q, request))
	values := mergeCounts([]RankedValue{}, sum.counts, request.Limit)
	var minCount int
	if request.Limit > 0 && len(values) == request.Limit {
		minCount = values[request.Limit-1].SessionCount
	}
	switch {
	case request.Limit <= 0 || sum.maxOmittedCount == 0:
	case minCount > sum.maxOmittedCount:
		for value, count := range sum.counts {
			if slack := sum.maxOmittedCount - sum.knownCounts[value]; slack > 0 && count+slack >= minCount {
				request.Candidates = append(request.Candidates, RankedValue{Value: value.text, IsDigest: value.isDigest})
			}
		}
		if len(request.Candidates) > 0 {
			maps.Copy(sum.counts, sumTallies(tallyQuery.ask(q, request)).counts)
			values = mergeCounts(values[:0], sum.counts, request.Limit)
		}
	default:
		values, sum.labels = q.rankByHashes(request, sum.totalSize)
	}
	for position := range values {
		values[position].Label = sum.labels[values[position].Value]
	}
	return Ranking{SessionCount: sum.sessionCount, Values: values}
}

// tallySum adds up the tallies of all stripes.
type tallySum struct {
	sessionCount, maxOmittedCount, totalSize int
	// knownCounts holds the part of maxOmittedCount that does not apply to a value, since stripes have listed it.
	counts, knownCounts map[fieldValue]int
	labels              map[string]string
}

func sumTallies(tallies []tally) tallySum {
	sum := tallySum{counts: map[fieldValue]int{}, knownCounts: map[fieldValue]int{}, labels: map[string]string{}}
	for _, current := range tallies {
		sum.sessionCount, sum.totalSize = sum.sessionCount+current.SessionCount, sum.totalSize+current.TotalSize
		sum.maxOmittedCount += current.MaxPrunedCount + current.MaxUnlistedCount
		for _, value := range current.Values {
			if sum.counts[value.getKey()] += value.SessionCount; current.MaxUnlistedCount > 0 {
				sum.knownCounts[value.getKey()] += current.MaxUnlistedCount
			}
		}
		maps.Copy(sum.labels, current.Labels)
	}
	return sum
}

func compareRanks(a, b RankedValue) int {
	if a.SessionCount != b.SessionCount {
		return b.SessionCount - a.SessionCount
	}
	return strings.Compare(a.Value, b.Value)
}

// mergeCounts returns the limit most frequent of values and counts, which are disjoint.
func mergeCounts(values []RankedValue, counts map[fieldValue]int, limit int) []RankedValue {
	// Sorting whenever the list has doubled keeps the time linear for a small limit.
	sortValues := func() {
		slices.SortFunc(values, compareRanks)
		values = values[:min(len(values), limit)]
	}
	var last RankedValue
	for value, count := range counts {
		ranked := RankedValue{Value: value.text, IsDigest: value.isDigest, SessionCount: count}
		if last.SessionCount > 0 && compareRanks(ranked, last) > 0 {
			continue
		}
		if values = append(values, ranked); limit > 0 && len(values) > 2*limit {
			sortValues()
			last = values[limit-1]
		}
	}
	sortValues()
	return values
}
