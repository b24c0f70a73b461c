package shell

import (
	"slices"
	"unicode/utf8"
)

// Control keys of readline's default (emacs) key map.
const (
	keyLineStart = 'A' & 0x1f
	keyLeft      = 'B' & 0x1f
	keyInterrupt = 'C' & 0x1f
	keyDelete    = 'D' & 0x1f
	keyLineEnd   = 'E' & 0x1f
	keyRight     = 'F' & 0x1f
	keyKillRight = 'K' & 0x1f
	keyNext      = 'N' & 0x1f
	keyPrevious  = 'P' & 0x1f
	keyKillLeft  = 'U' & 0x1f
	keyQuote     = 'V' & 0x1f
	keyKillWord  = 'W' & 0x1f
	keyYank      = 'Y' & 0x1f
	keyEscape    = 0x1b
	keyBackspace = 0x7f
)

const (
	// MaxLineSize is the limit on an edited line. Further bytes are dropped.
	MaxLineSize = 256 << 10
	// maxHistorySize is the limit on the total length of the recallable lines.
	maxHistorySize  = 8 << 10
	maxSequenceSize = 16
)

// sequenceKeys maps escape sequences, without ESC, to equivalent control keys.
var sequenceKeys = map[string]byte{
	"[A": keyPrevious, "[B": keyNext, "[C": keyRight, "[D": keyLeft, "[H": keyLineStart, "[F": keyLineEnd,
	"OA": keyPrevious, "OB": keyNext, "OC": keyRight, "OD": keyLeft, "OH": keyLineStart, "OF": keyLineEnd,
	"[1~": keyLineStart, "[3~": keyDelete, "[4~": keyLineEnd,
}

// LineEditor reconstructs the line that readline builds from terminal input:
// cursor motion, deletion, kill and yank, history and bracketed paste. It cannot
// know the result of a completion, so a Tab stays in the line as a character.
// The zero value is ready for use.
type LineEditor struct {
	line   []byte
	cursor int
	killed []byte

	sequence   []byte // the escape sequence so far, without ESC
	inSequence bool
	inPaste    bool
	isQuoted   bool

	history      []string
	historySize  int
	historyDepth int    // how many lines back the current line was recalled from
	draft        string // the line at depth 0, while another is recalled
}

// Line returns the line so far.
func (e *LineEditor) Line() string { return string(e.line) }

// Cursor returns the byte offset of the cursor in Line.
func (e *LineEditor) Cursor() int { return e.cursor }

// Feed processes one input byte. For the Enter key it returns the finished
// line and starts a new one.
func (e *LineEditor) Feed(key byte) (line string, submitted bool) {
	switch {
	case e.isQuoted:
		e.isQuoted = false
		e.insertText(key)
	case e.inSequence && key >= ' ':
		e.extendSequence(key)
	case key == keyEscape:
		e.inSequence, e.sequence = true, e.sequence[:0]
	case e.inPaste && key == '\r':
		e.insertText('\n')
	case e.inPaste && key != keyInterrupt:
		e.insertText(key)
	case key == '\r' || key == '\n':
		line = e.Line()
		e.appendHistory(line)
		e.resetLine()
		return line, true
	default:
		e.inSequence = false
		e.applyKey(key)
	}
	return "", false
}

func (e *LineEditor) applyKey(key byte) {
	switch key {
	case keyLineStart:
		e.cursor = 0
	case keyLineEnd:
		e.cursor = len(e.line)
	case keyLeft:
		e.cursor = e.findCharacter(-1)
	case keyRight:
		e.cursor = e.findCharacter(+1)
	case keyBackspace, '\b':
		e.deleteRange(e.findCharacter(-1), e.cursor)
	case keyDelete:
		e.deleteRange(e.cursor, e.findCharacter(+1))
	case keyKillLeft:
		e.killRange(0, e.cursor)
	case keyKillRight:
		e.killRange(e.cursor, len(e.line))
	case keyKillWord:
		e.killRange(e.findWordStart(isNonBlank), e.cursor)
	case keyYank:
		e.insertText(e.killed...)
	case keyPrevious:
		e.recallLine(e.historyDepth + 1)
	case keyNext:
		e.recallLine(e.historyDepth - 1)
	case keyInterrupt:
		e.resetLine()
	case keyQuote:
		e.isQuoted = true
	default:
		if key >= ' ' || key == '\t' {
			e.insertText(key)
		}
	}
}

func (e *LineEditor) extendSequence(key byte) {
	e.sequence = append(e.sequence, key)
	isIntroducer := len(e.sequence) == 1 && (key == '[' || key == 'O')
	isParameter := len(e.sequence) > 1 && key < '@'
	if (isIntroducer || isParameter) && len(e.sequence) < maxSequenceSize {
		return
	}
	e.inSequence = false
	switch string(e.sequence) {
	case "[200~":
		e.inPaste = true
	case "[201~":
		e.inPaste = false
	case "b", "[1;5D", "[1;3D":
		e.cursor = e.findWordStart(isAlphanumeric)
	case "f", "[1;5C", "[1;3C":
		e.cursor = e.findWordEnd()
	case "d":
		e.killRange(e.cursor, e.findWordEnd())
	case "\x7f":
		e.killRange(e.findWordStart(isAlphanumeric), e.cursor)
	default:
		e.applyKey(sequenceKeys[string(e.sequence)])
	}
}

func (e *LineEditor) insertText(text ...byte) {
	if len(e.line)+len(text) <= MaxLineSize {
		e.line = slices.Insert(e.line, e.cursor, text...)
		e.cursor += len(text)
	}
}

func (e *LineEditor) deleteRange(start, end int) {
	e.line, e.cursor = slices.Delete(e.line, start, end), start
}

func (e *LineEditor) killRange(start, end int) {
	if start < end {
		e.killed = append(e.killed[:0], e.line[start:end]...)
		e.deleteRange(start, end)
	}
}

func (e *LineEditor) resetLine() {
	e.line, e.cursor, e.historyDepth, e.draft = nil, 0, 0, ""
	e.inSequence, e.inPaste = false, false
}

// findCharacter returns the offset of the UTF-8 character before (step -1) or
// after (step +1) the cursor.
func (e *LineEditor) findCharacter(step int) int {
	offset := e.cursor + step
	for offset > 0 && offset < len(e.line) && !utf8.RuneStart(e.line[offset]) {
		offset += step
	}
	return min(max(offset, 0), len(e.line))
}

func (e *LineEditor) findWordStart(isWordByte func(byte) bool) int {
	offset := e.cursor
	for offset > 0 && !isWordByte(e.line[offset-1]) {
		offset--
	}
	for offset > 0 && isWordByte(e.line[offset-1]) {
		offset--
	}
	return offset
}

func (e *LineEditor) findWordEnd() int {
	offset := e.cursor
	for offset < len(e.line) && !isAlphanumeric(e.line[offset]) {
		offset++
	}
	for offset < len(e.line) && isAlphanumeric(e.line[offset]) {
		offset++
	}
	return offset
}

// appendHistory follows Debian's HISTCONTROL=ignoreboth.
func (e *LineEditor) appendHistory(line string) {
	if line == "" || line[0] == ' ' || len(e.history) > 0 && e.history[len(e.history)-1] == line {
		return
	}
	e.history = append(e.history, line)
	for e.historySize += len(line); e.historySize > maxHistorySize; e.history = e.history[1:] {
		e.historySize -= len(e.history[0])
		e.history[0] = ""
	}
}

func (e *LineEditor) recallLine(depth int) {
	if depth < 0 || depth > len(e.history) {
		return
	}
	if e.historyDepth == 0 {
		e.draft = e.Line()
	}
	line := e.draft
	if depth > 0 {
		line = e.history[len(e.history)-depth]
	}
	e.line, e.cursor, e.historyDepth = append(e.line[:0], line...), len(line), depth
}

func isNonBlank(character byte) bool { return character != ' ' && character != '\t' }

func isAlphanumeric(character byte) bool {
	lowercase := character | 0x20
	return character >= utf8.RuneSelf || '0' <= character && character <= '9' || 'a' <= lowercase && lowercase <= 'z'
}
