package record

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
)

// BatchSet is a set of batch identifiers, stored as ranges. Its zero value is
// empty. Assignment shares the storage; Clone does not.
type BatchSet struct {
	// series holds non-empty lists of ascending intervals that do not touch.
	series map[uint64][]interval
}

// interval holds the numbers from Start up to, but excluding, End.
type interval struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// findInterval returns the index of the first interval that ends after number.
func findInterval(intervals []interval, number uint64) int {
	return sort.Search(len(intervals), func(index int) bool { return intervals[index].End > number })
}

// Add inserts id.
func (s *BatchSet) Add(id BatchID) { s.addInterval(id.Series, interval{id.Number, id.Number + 1}) }

// AddSeries inserts all batches of series.
func (s *BatchSet) AddSeries(series uint64) { s.addInterval(series, interval{0, math.MaxInt64}) }

// AddSet inserts all members of other.
func (s *BatchSet) AddSet(other BatchSet) {
	for series, intervals := range other.series {
		// The later intervals are detached and merged, because each insertion would move them.
		var later []interval
		if index := findInterval(s.series[series], intervals[0].Start); len(intervals) > 1 && index < len(s.series[series]) {
			later, s.series[series] = slices.Clone(s.series[series][index:]), s.series[series][:index]
		}
		for _, added := range intervals {
			for ; len(later) > 0 && later[0].Start <= added.Start; later = later[1:] {
				s.addInterval(series, later[0])
			}
			s.addInterval(series, added)
		}
		for _, detached := range later {
			s.addInterval(series, detached)
		}
	}
}

func (s *BatchSet) addInterval(series uint64, added interval) {
	if added.Start >= added.End {
		return
	}
	if s.series == nil {
		s.series = make(map[uint64][]interval)
	}
	intervals := s.series[series]
	if len(intervals) == 0 || intervals[len(intervals)-1].End < added.Start {
		s.series[series] = append(intervals, added)
		return
	}
	first := sort.Search(len(intervals), func(index int) bool { return intervals[index].End >= added.Start })
	last := first
	for ; last < len(intervals) && intervals[last].Start <= added.End; last++ {
		added = interval{min(added.Start, intervals[last].Start), max(added.End, intervals[last].End)}
	}
	s.series[series] = slices.Replace(intervals, first, last, added)
}

// Contains reports whether id is a member.
func (s BatchSet) Contains(id BatchID) bool {
	intervals := s.series[id.Series]
	index := findInterval(intervals, id.Number)
	return index < len(intervals) && intervals[index].Start <= id.Number
}

// IsEmpty reports whether the set has no members.
func (s BatchSet) IsEmpty() bool { return len(s.series) == 0 }

// Len returns the number of members.
func (s BatchSet) Len() uint64 {
	var count uint64
	for _, intervals := range s.series {
		for _, current := range intervals {
			count += current.End - current.Start
		}
	}
	return count
}

// Clone returns an independent copy.
func (s BatchSet) Clone() BatchSet {
	result := BatchSet{series: maps.Clone(s.series)}
	for series, intervals := range s.series {
		result.series[series] = slices.Clone(intervals)
	}
	return result
}

// Union returns a new set of the members of both sets.
func (s BatchSet) Union(other BatchSet) BatchSet {
	result := s.Clone()
	result.AddSet(other)
	return result
}

// ContainsAll reports whether each member of other is a member.
func (s BatchSet) ContainsAll(other BatchSet) bool { return other.Subtract(s).IsEmpty() }

// SplitPages partitions the set into at least one set of at most rangeLimit ranges each.
func (s BatchSet) SplitPages(rangeLimit int) []BatchSet {
	pages, rangeCount := []BatchSet{{}}, 0
	for series, intervals := range s.series {
		for _, current := range intervals {
			if rangeCount == rangeLimit {
				pages, rangeCount = append(pages, BatchSet{}), 0
			}
			pages[len(pages)-1].addInterval(series, current)
			rangeCount++
		}
	}
	return pages
}

// Subtract returns a new set of the members that are not in other.
func (s BatchSet) Subtract(other BatchSet) BatchSet {
	var result BatchSet
	for series, intervals := range s.series {
		removed := other.series[series]
		for _, rest := range intervals {
			for index := findInterval(removed, rest.Start); index < len(removed) && removed[index].Start < rest.End; index++ {
				result.addInterval(series, interval{rest.Start, removed[index].Start})
				rest.Start = removed[index].End
			}
			result.addInterval(series, rest)
		}
	}
	return result
}

// Intersect returns a new set of the members that are also in other.
func (s BatchSet) Intersect(other BatchSet) BatchSet { return s.Subtract(s.Subtract(other)) }

// MarshalJSON implements json.Marshaler.
func (s BatchSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.series) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *BatchSet) UnmarshalJSON(encoded []byte) error {
	var decoded BatchSet
	if err := json.Unmarshal(encoded, &decoded.series); err != nil {
		return fmt.Errorf("%w: batch set: %w", ErrMalformed, err)
	}
	*s = BatchSet{}.Union(decoded) // Union restores the invariant of series for any input.
	return nil
}
