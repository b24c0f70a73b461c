package smtp

import "strings"

const (
	// lineLengthLimit is Postfix's line_length_limit.
	lineLengthLimit = 2048
	// safeHopCount is below hopcount_limit by more than the headers that Postfix adds.
	safeHopCount = 40
	hopHeader    = "received"
)

// bodyScanner finds what makes Postfix judge a body by more than its size on the wire.
type bodyScanner struct {
	headerSize, stuffedDotCount, strayReturnCount int64
	hopCount, lineLength                          int
	linePrefix                                    [len(hopHeader)]byte
	lastByte                                      byte
	hasIrregularLine, hasColon, isPastHeaders     bool
}

func (b *bodyScanner) scanData(data []byte) {
	for _, character := range data {
		if !b.isPastHeaders {
			b.headerSize++
		}
		if character == '\n' {
			b.endLine()
		} else {
			b.extendLine(character)
		}
		b.lastByte = character
	}
}

func (b *bodyScanner) extendLine(character byte) {
	if b.lastByte == '\r' {
		b.strayReturnCount++
	}
	if b.lineLength < len(b.linePrefix) {
		b.linePrefix[b.lineLength] = character
	}
	b.hasColon = b.hasColon || character == ':'
	b.lineLength++
}

func (b *bodyScanner) endLine() {
	b.hasIrregularLine = b.hasIrregularLine || b.lastByte != '\r' || b.lineLength >= lineLengthLimit
	first := b.linePrefix[0]
	if first == '.' {
		b.stuffedDotCount++
	}
	b.isPastHeaders = b.isPastHeaders || !b.hasColon && first != ' ' && first != '\t'
	if !b.isPastHeaders && strings.EqualFold(string(b.linePrefix[:]), hopHeader) {
		b.hopCount++
	}
	b.lineLength, b.linePrefix, b.hasColon = 0, [len(hopHeader)]byte{}, false
}

// isSizeAmbiguous reports whether the queue file of a body of size bytes could be on
// either side of limit. Postfix adds the envelope, and rewrites or removes headers.
func (b *bodyScanner) isSizeAmbiguous(size, limit int64, recipientCount int) bool {
	const headerGrowth, addressRecordSize = 16, 4 * lineLengthLimit
	lowerBound := size - b.headerSize - b.stuffedDotCount - b.strayReturnCount
	upperBound := 2*size + headerGrowth*b.headerSize + addressRecordSize*int64(recipientCount+1)
	return lowerBound <= limit && upperBound > limit
}

// hasRepairedLines reports whether Postfix counts other line endings than it received.
func (b *bodyScanner) hasRepairedLines() bool {
	return b.hasIrregularLine || b.strayReturnCount > 0 || b.lastByte != '\n'
}
