package shell

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
)

// maxScreenSize bounds the cells of a prompt and its line.
const maxScreenSize = 16 << 10

// Screen follows what readline draws on a terminal, from the row of a prompt on. The zero value
// has no width, and knows no line. The fields are exported for serialization.
type Screen struct {
	ColumnCount int
	// Cells holds the rows one after another. A cell that has not been written is 0.
	Cells       []byte
	Row, Column int
	// Sequence is the unfinished escape sequence.
	Sequence []byte
	// IsUnknown is set by output whose effect on Cells is not known.
	IsUnknown bool
	// HasMarks is set if readline reports the start and the end of its line.
	HasMarks bool
	// Prompt holds the cells before the line, after EndPrompt.
	Prompt []byte
}

// AddOutput is given what a terminal shows until the end of a prompt.
func (s *Screen) AddOutput(data []byte, columnCount int) {
	hasMarks := s.HasMarks || bytes.Contains(data[max(len(data)-maxPromptSize, 0):], []byte(promptMark))
	if index := bytes.LastIndexByte(data, '\n'); index >= 0 || s.ColumnCount != columnCount {
		*s, data = Screen{ColumnCount: columnCount, Cells: s.Cells[:0]}, data[index+1:]
	}
	s.HasMarks, s.IsUnknown = hasMarks, s.IsUnknown || len(data) > maxPromptSize
	for index := 0; index < len(data) && !s.IsUnknown; index++ {
		s.applyByte(data[index])
	}
}

// EndPrompt starts the line at the cursor.
func (s *Screen) EndPrompt() { s.Prompt = slices.Clone(s.Cells[:min(s.getIndex(), len(s.Cells))]) }

// AddEcho is given the output after a prompt. Once the shell has accepted the line, it stops, and returns the rest of data.
func (s *Screen) AddEcho(data []byte) (rest []byte, isAccepted bool) {
	for index, character := range data {
		if !s.HasMarks && character == '\n' || s.HasMarks && string(s.Sequence)+string(character) == acceptMark {
			return data[index+1:], true
		}
		s.applyByte(character)
	}
	return nil, false
}

// GetLine returns the text after the prompt, without trailing spaces. It is not known
// if other output has intervened, the line has scrolled, or it is not ASCII.
func (s *Screen) GetLine() (line string, isKnown bool) {
	cells, hasPrompt := bytes.CutPrefix(s.Cells, s.Prompt)
	cells = bytes.TrimRight(cells, "\x00 ")
	return string(cells), hasPrompt && !s.IsUnknown && s.ColumnCount > 0 && bytes.IndexByte(cells, 0) < 0
}

func (s *Screen) getIndex() int { return s.Row*s.ColumnCount + s.Column }

// getRestOfRow returns the cells from the cursor to the end of its row.
func (s *Screen) getRestOfRow() []byte {
	end := (s.Row + 1) * s.ColumnCount
	if s.IsUnknown = s.IsUnknown || end > maxScreenSize || s.ColumnCount <= 0; s.IsUnknown {
		return nil
	}
	s.Cells = append(s.Cells, make([]byte, max(end-len(s.Cells), 0))...)
	return s.Cells[s.getIndex():end]
}

func (s *Screen) applyByte(character byte) {
	switch {
	case len(s.Sequence) > 0 || character == keyEscape:
		s.extendSequence(character)
	case character == '\r':
		s.Column = 0
	case character == '\n':
		s.Row++
	case character == '\b':
		s.Column = max(min(s.Column, s.ColumnCount-1)-1, 0)
	case character == '\a':
	case character < ' ' || character > '~':
		s.IsUnknown = true
	default:
		if s.Column == s.ColumnCount {
			s.Row, s.Column = s.Row+1, 0
		}
		s.Column += copy(s.getRestOfRow(), []byte{character})
	}
}

func (s *Screen) extendSequence(character byte) {
	s.Sequence = append(s.Sequence, character)
	switch size := len(s.Sequence); {
	case size == 1 || size == 2 && (character == '[' || character == ']'):
		return
	case size == 2 || size > maxPromptSize:
		s.IsUnknown = true
	case s.Sequence[1] == ']' && character != '\a' || s.Sequence[1] == '[' && character < '@':
		return
	case s.Sequence[1] == '[':
		count, _ := strconv.Atoi(string(s.Sequence[2 : size-1])) // It is 0 if there is no number.
		s.applyControlSequence(character, min(max(cmp.Or(count, 1), 1), maxScreenSize))
	}
	s.Sequence = s.Sequence[:0]
}

func (s *Screen) applyControlSequence(final byte, count int) {
	switch rest := s.getRestOfRow(); final {
	case 'A':
		s.Row, s.IsUnknown = max(s.Row-count, 0), s.IsUnknown || count > s.Row
	case 'C':
		s.Column = max(min(s.Column+count, s.ColumnCount-1), 0)
	case 'D':
		s.Column = max(s.Column-count, 0)
	case 'K':
		clear(rest)
	case 'P':
		clear(rest[copy(rest, rest[min(count, len(rest)):]):])
	case '@':
		count = min(count, len(rest))
		copy(rest[count:], rest)
		clear(rest[:count])
	case 'm':
	default:
		s.IsUnknown = s.IsUnknown || s.Sequence[2] != '?'
	}
}
