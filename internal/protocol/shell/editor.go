package shell

import (
	"slices"
	"strings"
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
	// MaxHistorySize is the limit on the total length of the recallable lines.
	MaxHistorySize  = 8 << 10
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
// The zero value is ready for use. The fields are exported for serialization.
type LineEditor struct {
	Line   []byte
	Cursor int
	Killed []byte

	Sequence   []byte // the escape sequence so far, without ESC
	InSequence bool
	InPaste    bool
	IsQuoted   bool

	// IgnoresBoth is HISTCONTROL=ignoreboth, which omits repeated lines and those with a leading space.
	IgnoresBoth  bool
	History      []string
	HistorySize  int
	HistoryDepth int    // how many lines back the current line was recalled from
	Draft        string // the line at depth 0, while another is recalled
}

// Feed processes one input byte. For the Enter key it returns the finished
// line and starts a new one.
func (e *LineEditor) Feed(key byte) (line string, submitted bool) {
	switch {
	case e.IsQuoted:
		e.IsQuoted = false
		e.insertText(key)
	case e.InPaste && key != keyInterrupt:
		e.extendPaste(key)
	case e.InSequence && key >= ' ':
		e.extendSequence(key)
	case key == keyEscape:
		e.InSequence, e.Sequence = true, e.Sequence[:0]
	case key == '\r' || key == '\n':
		line = string(e.Line)
		e.appendHistory(line)
		e.resetLine()
		return line, true
	default:
		e.InSequence = false
		e.applyKey(key)
	}
	return "", false
}

// LoadHistory makes the lines of a history file recallable, before those that have been submitted.
func (e *LineEditor) LoadHistory(content string) {
	lines := append(strings.Split(content, "\n"), e.History...)
	e.History, e.HistorySize, e.HistoryDepth = nil, 0, 0
	for _, line := range lines {
		e.appendHistory(line)
	}
}

// IsSlowKey reports whether Feed may scan or copy a long text for key. A caller
// that holds a lock should then feed one such key at a time.
func (e *LineEditor) IsSlowKey(key byte) bool {
	return key < ' ' && !e.InPaste && len(e.Line)+len(e.Killed)+len(e.Draft) > MaxHistorySize
}

// IgnoresKey reports whether key is, or completes, a control or Meta key that has no
// effect in Feed. readline may bind it to anything, even to running the line.
func (e *LineEditor) IgnoresKey(key byte) bool {
	const controlKeys, metaKeys = "\x01\x02\x03\x04\x05\x06\b\t\n\v\f\r\x0e\x10\x15\x16\x17\x19\x1b", "[Obfd\x7f"
	switch {
	case e.IsQuoted || e.InPaste:
		return false
	case key < ' ':
		return strings.IndexByte(controlKeys, key) < 0
	default:
		return e.InSequence && len(e.Sequence) == 0 && strings.IndexByte(metaKeys, key) < 0
	}
}

// extendPaste inserts every key up to pasteEnd, of which Sequence holds the received part.
func (e *LineEditor) extendPaste(key byte) {
	if e.InSequence {
		if sequence := "\x1b" + string(e.Sequence) + string([]byte{key}); strings.HasPrefix(pasteEnd, sequence) {
			e.Sequence, e.InSequence, e.InPaste = append(e.Sequence, key), sequence != pasteEnd, sequence != pasteEnd
			return
		}
		e.insertText(keyEscape)
		e.insertText(e.Sequence...)
	}
	if e.InSequence, e.Sequence = key == keyEscape, e.Sequence[:0]; key == '\r' {
		e.insertText('\n')
	} else if !e.InSequence {
		e.insertText(key)
	}
}

func (e *LineEditor) applyKey(key byte) {
	switch key {
	case keyLineStart:
		e.Cursor = 0
	case keyLineEnd:
		e.Cursor = len(e.Line)
	case keyLeft:
		e.Cursor = e.findCharacter(-1)
	case keyRight:
		e.Cursor = e.findCharacter(+1)
	case keyBackspace, '\b':
		e.deleteRange(e.findCharacter(-1), e.Cursor)
	case keyDelete:
		e.deleteRange(e.Cursor, e.findCharacter(+1))
	case keyKillLeft:
		e.killRange(0, e.Cursor)
	case keyKillRight:
		e.killRange(e.Cursor, len(e.Line))
	case keyKillWord:
		e.killRange(e.findWordStart(isNonBlank), e.Cursor)
	case keyYank:
		e.insertText(e.Killed...)
	case keyPrevious:
		e.recallLine(e.HistoryDepth + 1)
	case keyNext:
		e.recallLine(e.HistoryDepth - 1)
	case keyInterrupt:
		e.resetLine()
	case keyQuote:
		e.IsQuoted = true
	default:
		if key >= ' ' || key == '\t' {
			e.insertText(key)
		}
	}
}

func (e *LineEditor) extendSequence(key byte) {
	e.Sequence = append(e.Sequence, key)
	isIntroducer := len(e.Sequence) == 1 && (key == '[' || key == 'O')
	isParameter := len(e.Sequence) > 1 && key < '@'
	if (isIntroducer || isParameter) && len(e.Sequence) < maxSequenceSize {
		return
	}
	e.InSequence = false
	switch string(e.Sequence) {
	case "[200~":
		e.InPaste = true
	case "[201~":
		e.InPaste = false
	case "b", "[1;5D", "[1;3D":
		e.Cursor = e.findWordStart(isAlphanumeric)
	case "f", "[1;5C", "[1;3C":
		e.Cursor = e.findWordEnd()
	case "d":
		e.killRange(e.Cursor, e.findWordEnd())
	case "\x7f":
		e.killRange(e.findWordStart(isAlphanumeric), e.Cursor)
	default:
		e.applyKey(sequenceKeys[string(e.Sequence)])
	}
}

func (e *LineEditor) insertText(text ...byte) {
	if len(e.Line)+len(text) <= MaxLineSize {
		e.Line = slices.Insert(e.Line, e.Cursor, text...)
		e.Cursor += len(text)
	}
}

func (e *LineEditor) deleteRange(start, end int) {
	e.Line, e.Cursor = slices.Delete(e.Line, start, end), start
}

func (e *LineEditor) killRange(start, end int) {
	if start < end {
		e.Killed = append(e.Killed[:0], e.Line[start:end]...)
		e.deleteRange(start, end)
	}
}

func (e *LineEditor) resetLine() {
	e.Line, e.Cursor, e.HistoryDepth, e.Draft = nil, 0, 0, ""
	e.InSequence, e.InPaste = false, false
}

// findCharacter returns the offset of the UTF-8 character before (step -1) or
// after (step +1) the cursor.
func (e *LineEditor) findCharacter(step int) int {
	offset := e.Cursor + step
	for offset > 0 && offset < len(e.Line) && !utf8.RuneStart(e.Line[offset]) {
		offset += step
	}
	return min(max(offset, 0), len(e.Line))
}

func (e *LineEditor) findWordStart(isWordByte func(byte) bool) int {
	offset := e.Cursor
	for offset > 0 && !isWordByte(e.Line[offset-1]) {
		offset--
	}
	for offset > 0 && isWordByte(e.Line[offset-1]) {
		offset--
	}
	return offset
}

func (e *LineEditor) findWordEnd() int {
	offset := e.Cursor
	for offset < len(e.Line) && !isAlphanumeric(e.Line[offset]) {
		offset++
	}
	for offset < len(e.Line) && isAlphanumeric(e.Line[offset]) {
		offset++
	}
	return offset
}

func (e *LineEditor) appendHistory(line string) {
	if line == "" || e.IgnoresBoth && (line[0] == ' ' || len(e.History) > 0 && e.History[len(e.History)-1] == line) {
		return
	}
	e.History = append(e.History, line)
	for e.HistorySize += len(line); e.HistorySize > MaxHistorySize; e.History = e.History[1:] {
		e.HistorySize -= len(e.History[0])
		e.History[0] = ""
	}
}

func (e *LineEditor) recallLine(depth int) {
	if depth < 0 || depth > len(e.History) {
		return
	}
	if e.HistoryDepth == 0 {
		e.Draft = string(e.Line)
	}
	line := e.Draft
	if depth > 0 {
		line = e.History[len(e.History)-depth]
	}
	e.Line, e.Cursor, e.HistoryDepth = append(e.Line[:0], line...), len(line), depth
}

func isNonBlank(character byte) bool { return character != ' ' && character != '\t' }

func isAlphanumeric(character byte) bool {
	lowercase := character | 0x20
	return character >= utf8.RuneSelf || '0' <= character && character <= '9' || 'a' <= lowercase && lowercase <= 'z'
}
