package generic

import (
	"bytes"
	"encoding/hex"
	"math"
	"regexp"
	"slices"
	"strconv"

	"decoysplice/internal/protocol"
)

const (
	// maxPatternLineSize is how much of a line the framing patterns see.
	maxPatternLineSize = 512
	// maxCommandSize is how much of a request the rules see.
	maxCommandSize = 64 << 10
)

// scanner finds the end of one frame, however the bytes are split. Its memory
// is bounded for a frame of any size.
type scanner interface {
	// scanFrame returns how many bytes of data belong to the frame, and whether
	// the last of them ends it.
	scanFrame(data []byte) (size int, ended bool)
	// getCommand returns the text that rules match.
	getCommand() string
}

// compileFrame returns a constructor of scanners for a valid Frame.
func compileFrame(frame Frame, direction protocol.Direction) func() scanner {
	compileOptional := func(source string) *regexp.Regexp {
		if source == "" {
			return nil
		}
		return regexp.MustCompile(source)
	}
	patterns := linePatterns{compileOptional(frame.Continuation), compileOptional(frame.ByteCount), compileOptional(frame.ElementCount)}
	prompt := compileOptional(frame.Prompt)
	return func() scanner {
		switch {
		case frame.Type == FrameLengthPrefix:
			return &lengthScanner{frame: frame}
		case frame.Type == FramePrompt:
			return &promptScanner{prompt: prompt}
		case frame.Telnet:
			return &telnetScanner{endsAtReturn: direction == protocol.Input}
		}
		return &lineScanner{linePatterns: patterns, remainingElementCount: 1}
	}
}

func appendBounded(buffer, data []byte, limit int) []byte {
	return append(buffer, data[:min(len(data), limit-len(buffer))]...)
}

// cutLinePiece returns data through its first line feed, and whether it has one.
func cutLinePiece(data []byte) (piece []byte, endsLine bool) {
	if index := bytes.IndexByte(data, '\n'); index >= 0 {
		return data[:index+1], true
	}
	return data, false
}

type linePatterns struct {
	continuation, byteCount, elementCount *regexp.Regexp
}

// lineScanner joins the lines and binary data of a frame with spaces to form
// its command, and leaves out the lines that only hold counts.
type lineScanner struct {
	linePatterns
	line, command         []byte
	remainingElementCount int
	remainingByteCount    int
	// inData is true on the line that starts with counted binary data.
	inData bool
}

func (s *lineScanner) scanFrame(data []byte) (size int, ended bool) {
	for size < len(data) && s.remainingElementCount > 0 {
		if count := min(s.remainingByteCount, len(data)-size); count > 0 {
			s.command = appendBounded(s.command, data[size:size+count], maxCommandSize)
			s.remainingByteCount -= count
			size += count
			continue
		}
		piece, endsLine := cutLinePiece(data[size:])
		s.line = appendBounded(s.line, piece, maxCommandSize)
		if size += len(piece); endsLine {
			s.endLine()
		}
	}
	return size, s.remainingElementCount == 0
}

func (s *lineScanner) endLine() {
	line := bytes.TrimRight(s.line, "\r\n")
	head, inData := line[:min(len(line), maxPatternLineSize)], s.inData
	s.line, s.inData = s.line[:0], false
	if count, ok := parseCount(s.byteCount, head); ok && !inData {
		s.remainingByteCount, s.inData = count, true
		return
	}
	if count, ok := parseCount(s.elementCount, head); ok && !inData {
		s.remainingElementCount = min(s.remainingElementCount-1+count, math.MaxInt32)
		return
	}
	s.command = appendBounded(s.command, append(line, ' '), maxCommandSize)
	if inData || s.continuation == nil || !s.continuation.Match(head) {
		s.remainingElementCount--
	}
}

func (s *lineScanner) getCommand() string {
	if unterminated := bytes.TrimRight(s.line, "\r"); len(unterminated) > 0 {
		return string(appendBounded(s.command, unterminated, maxCommandSize))
	}
	return string(bytes.TrimSuffix(s.command, []byte(" ")))
}

func parseCount(pattern *regexp.Regexp, line []byte) (int, bool) {
	if pattern == nil {
		return 0, false
	}
	match := pattern.FindSubmatch(line)
	if match == nil {
		return 0, false
	}
	count, err := strconv.ParseUint(string(match[1]), 10, 31)
	return int(count), err == nil
}

// lengthScanner has the whole frame in hexadecimal as its command.
type lengthScanner struct {
	frame       Frame
	head        []byte
	scannedSize int
}

func (s *lengthScanner) scanFrame(data []byte) (size int, ended bool) {
	for size < len(data) && s.scannedSize < s.getKnownSize() {
		count := min(len(data)-size, s.getKnownSize()-s.scannedSize)
		s.head = appendBounded(s.head, data[size:size+count], maxCommandSize)
		s.scannedSize += count
		size += count
	}
	return size, s.scannedSize == s.getKnownSize()
}

// getKnownSize returns the size of the frame, or that of its header while the
// header is incomplete.
func (s *lengthScanner) getKnownSize() int {
	headerSize := s.frame.LengthOffset + s.frame.LengthSize
	if len(s.head) < headerSize {
		return headerSize
	}
	digits, length := slices.All[[]byte], 0
	if s.frame.LittleEndian {
		digits = slices.Backward
	}
	for _, digit := range digits(s.head[s.frame.LengthOffset:headerSize]) {
		length = length<<8 | int(digit)
	}
	return headerSize + max(length+s.frame.LengthAdjustment, 0)
}

func (s *lengthScanner) getCommand() string { return hex.EncodeToString(s.head) }

// promptScanner ends a frame at the shortest start of a line that matches.
type promptScanner struct {
	prompt *regexp.Regexp
	line   []byte
}

func (s *promptScanner) scanFrame(data []byte) (size int, ended bool) {
	for size < len(data) {
		piece, endsLine := cutLinePiece(data[size:])
		checkedSize := len(s.line)
		if s.line = appendBounded(s.line, piece, maxPatternLineSize); len(s.line) > checkedSize && s.prompt.Match(s.line) {
			count := 1
			for !s.prompt.Match(s.line[:checkedSize+count]) {
				count++
			}
			return size + count, true
		}
		if size += len(piece); endsLine {
			s.line = s.line[:0]
		}
	}
	return size, false
}

func (s *promptScanner) getCommand() string { return string(s.line) }
