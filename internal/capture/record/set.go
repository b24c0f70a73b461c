package record

import (
	"encoding/json"
	"fmt"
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
		for _, added := range intervals {
			s.addInterval(series, added)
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
	var result BatchSet
	result.AddSet(s)
	return result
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
	*s = decoded.Clone() // Clone restores the invariant of series for any input.
	return nil
}
