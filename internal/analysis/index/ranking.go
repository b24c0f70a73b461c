package index

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"decoysplice/internal/analysis/sanitize"
)

const (
	// maxRankingSize bounds the memory of the values that a ranking counts.
	maxRankingSize = 64 << 20
	// rankedValueOverhead approximates the memory of a counted value without its text.
	rankedValueOverhead = 64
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
	if field == "command" {
		return "whole-command", value
	}
	return field, value
}

// RankValues returns the limit most frequent values of field in the sessions that filter selects.
func (x *Index) RankValues(ctx context.Context, filter Filter, field string, limit int) (ranking Ranking, err error) {
	if err := CheckRankedField(field); err != nil {
		return Ranking{}, err
	}
	err = x.runRead(ctx, func(t *transaction) {
		switch field {
		case visitField:
			ranking = t.rankVisits(filter, limit)
		case "command":
			ranking = t.rankCommands(filter, limit)
		default:
			ranking = t.rankValues(filter, fieldScanners[field], limit, maxRankingSize)
		}
		for index, ranked := range ranking.Values {
			resolved := t.resolveDigest(fieldValue{text: ranked.Value, isDigest: ranked.IsDigest})
			ranking.Values[index] = RankedValue{Value: resolved.text, IsDigest: resolved.isDigest, SessionCount: ranked.SessionCount, Label: t.labels[ranked.Value]}
		}
	})
	return ranking, err
}

// rankValues keeps about maxSize bytes of values in memory. If there are more, it ranks those that
// survive a pruning, and unless these provably lead, all values in partitions that fit.
func (t *transaction) rankValues(filter Filter, scanField fieldScanner, limit, maxSize int) Ranking {
	counts, size, totalSize, maxLostCount := make(map[fieldValue]int), 0, 0, 0
	sessionCount := t.countValues(filter, scanField, func(value fieldValue, count int) {
		previousCount := len(counts)
		if counts[value] += count; len(counts) > previousCount {
			size += rankedValueOverhead + len(value.text)
			totalSize += rankedValueOverhead + len(value.text)
		}
		if size > maxSize {
			var lostCount int
			size, lostCount = pruneCounts(counts, size, maxSize/2)
			maxLostCount += lostCount
		}
	})
	countSubset := func(isMember func(fieldValue) bool) map[fieldValue]int {
		subset := make(map[fieldValue]int)
		t.countValues(filter, scanField, func(value fieldValue, count int) {
			if isMember(value) {
				subset[value] += count
			}
		})
		return subset
	}
	if maxLostCount > 0 {
		counts = countSubset(func(value fieldValue) bool { return counts[value] > 0 })
	}
	values := mergeCounts([]RankedValue{}, counts, limit)
	if maxLostCount > 0 && limit > 0 && (len(values) < limit || values[limit-1].SessionCount <= maxLostCount) {
		values = values[:0]
		seed, partitionCount := maphash.MakeSeed(), uint64(totalSize/maxSize+1)
		for index := range partitionCount {
			values = mergeCounts(values, countSubset(func(value fieldValue) bool { return maphash.String(seed, value.text)%partitionCount == index }), limit)
		}
	}
	return Ranking{SessionCount: sessionCount, Values: values}
}

// mergeCounts returns the limit most frequent of values and counts, which are disjoint.
func mergeCounts(values []RankedValue, counts map[fieldValue]int, limit int) []RankedValue {
	compareValues := func(a, b RankedValue) int {
		return cmp.Or(b.SessionCount-a.SessionCount, strings.Compare(a.Value, b.Value))
	}
	// Sorting whenever the list has doubled keeps the time linear for a small limit.
	sortValues := func() {
		slices.SortFunc(values, compareValues)
		values = values[:min(len(values), limit)]
	}
	var minCount int
	for value, count := range counts {
		if count < minCount {
			continue
		}
		if values = append(values, RankedValue{Value: value.text, IsDigest: value.isDigest, SessionCount: count}); limit > 0 && len(values) > 2*limit {
			sortValues()
			minCount = values[limit-1].SessionCount
		}
	}
	sortValues()
	return values
}

// pruneCounts deletes the rarest values until size is at most targetSize.
func pruneCounts(counts map[fieldValue]int, size, targetSize int) (remainingSize, maxDeletedCount int) {
	for threshold := 1; size > targetSize; threshold *= 2 {
		for value, count := range counts {
			if count <= threshold && size > targetSize {
				delete(counts, value)
				size -= rankedValueOverhead + len(value.text)
				maxDeletedCount = max(maxDeletedCount, count)
			}
		}
	}
	return size, maxDeletedCount
}

// countValues calls addCount for each block and value of the selected sessions, and
// returns the number of those.
func (t *transaction) countValues(filter Filter, scanField fieldScanner, addCount func(fieldValue, int)) (sessionCount int) {
	t.visitBlocks(filter, func(m *matcher, current blockRange, selected *memberSet) {
		sessionCount += selected.countMembers()
		scanField(m, current.block, selected, addCount)
	})
	return sessionCount
}
