package smtp

import "bytes"

// terminatorScanner finds the end of a DATA body across reads. As in Postfix,
// the terminator is a line with a dot and any number of carriage returns. The
// zero value is at the start of a line.
type terminatorScanner uint8

const (
	atLineStart terminatorScanner = iota
	afterDot
	insideLine
)

// scanBody returns how many bytes of data belong to the body, and whether the
// last of them ends it.
func (s *terminatorScanner) scanBody(data []byte) (size int, ended bool) {
	for ; size < len(data); size++ {
		if *s == insideLine {
			distance := bytes.IndexByte(data[size:], '\n')
			if distance < 0 {
				break
			}
			size += distance
		}
		switch character := data[size]; {
		case character == '\n' && *s == afterDot:
			return size + 1, true
		case character == '\n':
			*s = atLineStart
		case character == '.' && *s == atLineStart, character == '\r' && *s == afterDot:
			*s = afterDot
		default:
			*s = insideLine
		}
	}
	return len(data), false
}

// chunkScanner counts the remaining bytes of a BDAT chunk.
type chunkScanner int64

func (s *chunkScanner) scanBody(data []byte) (size int, ended bool) {
	count := min(chunkScanner(len(data)), *s)
	*s -= count
	return int(count), *s == 0
}

// body is a DATA body or BDAT chunk that is being read.
type body struct {
	scanner interface {
		scanBody(data []byte) (size int, ended bool)
	}
	// command is the Command of the last piece.
	command string
	// exchangeOpen is true once an input has opened the body's exchange.
	exchangeOpen bool
}
