package gate

import (
	"slices"
	"time"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// earlyInputDuration exceeds the time for which a connection waits to be accepted.
	earlyInputDuration = 10 * time.Second
	// earlyInputLimit is the memory size of each generation of earlyInput.
	earlyInputLimit = 16 << 20
)

// earlyInput has copies of the segments that arrived for tuples without a Conn. Whether
// they are in order is unknown until the accept, before which no ACK leaves.
type earlyInput struct {
	// generations has the newer one first. size and startTime belong to that one.
	generations [2]map[rawtcp.Tuple][]rawtcp.Segment
	size        int64
	startTime   time.Time
}

// addSegment reports whether segment fits.
func (e *earlyInput) addSegment(segment rawtcp.Segment) bool {
	if time.Since(e.startTime) > earlyInputDuration {
		*e = earlyInput{generations: [2]map[rawtcp.Tuple][]rawtcp.Segment{{}, e.generations[0]}, startTime: time.Now()}
	}
	if segment.TruncatedSize > 0 || e.size+getMemorySize(segment) > earlyInputLimit {
		return false
	}
	tuple := segment.Reverse()
	e.generations[0][tuple], e.size = append(e.generations[0][tuple], segment), e.size+getMemorySize(segment)
	return true
}

func (e *earlyInput) takeSegments(tuple rawtcp.Tuple) []rawtcp.Segment {
	newer, older := e.generations[0][tuple], e.generations[1][tuple]
	for _, segment := range newer {
		e.size -= getMemorySize(segment)
	}
	delete(e.generations[0], tuple)
	delete(e.generations[1], tuple)
	return slices.Concat(older, newer)
}
