package index

import (
	"cmp"
	"context"
	"maps"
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
	// IsPruned is true if the distinct values exceeded the memory limit, so rare ones may be missing.
	IsPruned bool `json:"is_pruned,omitempty"`
}

// RankedValue is a value with the number of selected sessions that have it.
type RankedValue struct {
	Value        string `json:"value"`
	SessionCount int    `json:"session_count"`
	// IsDigest is true if Value is the SHA-256 of a long text, which the index does not store.
	IsDigest bool `json:"is_digest,omitempty"`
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

// RankValues returns the limit most frequent values of field in the sessions that filter
// selects. Counts are exact. If the distinct values exceed maxRankingSize, one that was
// rare throughout may be missing.
func (x *Index) RankValues(ctx context.Context, filter Filter, field string, limit int) (ranking Ranking, err error) {
	if err := CheckRankedField(field); err != nil {
		return Ranking{}, err
	}
	err = x.runRead(ctx, func(t *transaction) {
		ranking = t.rankValues(filter, fieldScanners[field], maxRankingSize)
		ranking.Values = ranking.Values[:min(len(ranking.Values), limit)]
		for index, ranked := range ranking.Values {
			resolved := t.resolveDigest(fieldValue{text: ranked.Value, isDigest: ranked.IsDigest})
			ranking.Values[index].Value, ranking.Values[index].IsDigest = resolved.text, resolved.isDigest
		}
	})
	return ranking, err
}

func (t *transaction) rankValues(filter Filter, scanField fieldScanner, maxSize int) Ranking {
	counts, size := make(map[fieldValue]int), 0
	ranking := Ranking{Values: []RankedValue{}}
	ranking.SessionCount = t.countValues(filter, scanField, func(value fieldValue, count int) {
		if counts[value] += count; counts[value] == count {
			size += rankedValueOverhead + len(value.text)
		}
		if size > maxSize {
			size, ranking.IsPruned = pruneCounts(counts, size, maxSize/2), true
		}
	})
	if ranking.IsPruned {
		survivors := maps.Clone(counts)
		clear(counts)
		t.countValues(filter, scanField, func(value fieldValue, count int) {
			if survivors[value] > 0 {
				counts[value] += count
			}
		})
	}
	for value, count := range counts {
		ranking.Values = append(ranking.Values, RankedValue{Value: value.text, IsDigest: value.isDigest, SessionCount: count})
	}
	slices.SortFunc(ranking.Values, func(a, b RankedValue) int {
		return cmp.Or(b.SessionCount-a.SessionCount, strings.Compare(a.Value, b.Value))
	})
	return ranking
}

// pruneCounts deletes the rarest values until size is at most targetSize, and returns it.
func pruneCounts(counts map[fieldValue]int, size, targetSize int) int {
	for threshold := 1; size > targetSize; threshold *= 2 {
		for value, count := range counts {
			if count <= threshold && size > targetSize {
				delete(counts, value)
				size -= rankedValueOverhead + len(value.text)
			}
		}
	}
	return size
}

// countValues calls addCount for each block and value of the selected sessions, and
// returns the number of those.
func (t *transaction) countValues(filter Filter, scanField fieldScanner, addCount func(fieldValue, int)) (sessionCount int) {
	m := newMatcher(t, filter)
	for _, current := range t.listBlocks(m.Filter, Page{}) {
		selected := m.selectMembers(current)
		if sessionCount += selected.countMembers(); selected == (memberSet{}) {
			continue
		}
		scanField(m, current.block, func(value fieldValue, members memberSet) {
			members.intersectMembers(&selected, false)
			if count := members.countMembers(); count > 0 {
				addCount(value, count)
			}
		})
	}
	return sessionCount
}
