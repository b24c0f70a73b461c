package verify

import (
	"bytes"
	"slices"
	"sort"
)

var lineFeed = []byte{'\n'}

// span is the position of one typed value.
type span struct {
	start, end int
	valueType  *fieldType
	// reference marks a position that may hold a known identifier but is no
	// evidence of a new one.
	reference bool
	// rightAligned marks a value whose leading padding absorbs a width change.
	rightAligned bool
}

// selectOverlapping returns the elements of sorted spans that overlap [start, end).
func selectOverlapping(spans []span, start, end int) []span {
	spans = spans[sort.Search(len(spans), func(index int) bool { return spans[index].end > start }):]
	return spans[:sort.Search(len(spans), func(index int) bool { return spans[index].start >= end })]
}

// insertSpan adds candidate to sorted spans, unless it overlaps one of them.
func insertSpan(spans []span, candidate span) []span {
	index := sort.Search(len(spans), func(index int) bool { return spans[index].end > candidate.start })
	if index < len(spans) && spans[index].start < candidate.end {
		return spans
	}
	return slices.Insert(spans, index, candidate)
}

// locateContent returns the range of line that a terminal leaves visible: it
// excludes the line ending and everything up to an earlier carriage return,
// such as bash's bracketed paste sequence.
func locateContent(line []byte) (start, end int) {
	end = len(bytes.TrimRight(line, "\r\n"))
	return bytes.LastIndexByte(line[:end], '\r') + 1, end
}

func isAlphanumeric(character byte) bool {
	return character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
}
