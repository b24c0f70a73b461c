package readline

import (
	"fmt"
	"strings"

	"decoysplice/internal/protocol/shell"
)

const (
	cursorUp    = "\x1b[A"
	cursorRight = "\x1b[C"
	clearRight  = "\x1b[K"
)

// display tracks what the terminal shows of one line. It is exact for any edit
// within one row and for typing at the end of a longer line.
type display struct {
	editor *Editor
	// prompt is rawPrompt without its escape sequences.
	prompt, rawPrompt string
	// shown is the visible text and cursor is an offset in it.
	shown  string
	cursor int
	// margin is how far a dumb terminal has scrolled to the right.
	margin int
	// highlightSize is the length of the pasted text at the end of shown.
	highlightSize int
	isMultiRow    bool
	isApproximate bool
	output        []byte
}

func (d *display) takeOutput() string {
	output := string(d.output)
	d.output = nil
	return output
}

func (d *display) writeControl(sequence string) { d.output = append(d.output, sequence...) }

func (d *display) writeText(visible string) {
	d.writeControl(visible)
	d.cursor += len(visible)
}

// redraw makes the terminal show line, with the cursor at offset cursor in it.
func (d *display) redraw(line string, cursor int) {
	visible, width := d.prompt+line, d.editor.ColumnCount
	cursor += len(d.prompt)
	isAppend := strings.HasPrefix(visible, d.shown) && d.cursor == len(d.shown) && cursor == len(visible)
	d.isApproximate = d.isApproximate || d.highlightSize > 0 && !isAppend
	// After a prompt with escape sequences, readline sometimes clears the row first.
	d.isApproximate = d.isApproximate || d.prompt != d.rawPrompt && d.shown == d.prompt
	d.removeHighlight()
	wasMultiRow := d.isMultiRow
	switch d.isMultiRow = len(visible) >= width; {
	case d.editor.IsDumb:
		visible, cursor = d.scrollRow(visible, cursor)
		d.updateRow(visible, cursor)
	case !wasMultiRow && !d.isMultiRow:
		d.updateRow(visible, cursor)
	case isAppend:
		d.appendRows(visible)
	default:
		d.isApproximate = true
		d.writeControl("\r" + strings.Repeat(cursorUp, d.cursor/width) + "\x1b[J")
		d.cursor = 0
		d.appendRows(visible)
		d.writeControl("\r" + strings.Repeat(cursorUp, d.cursor/width-cursor/width) + strings.Repeat(cursorRight, cursor%width))
	}
	d.shown, d.cursor = visible, cursor
}

// appendRows draws visible from the cursor on. readline forces each line wrap
// by printing a character and a carriage return.
func (d *display) appendRows(visible string) {
	width := d.editor.ColumnCount
	for d.cursor < len(visible) {
		switch d.writeText(visible[d.cursor:min(len(visible), (d.cursor/width+1)*width)]); {
		case d.cursor%width != 0:
		case d.cursor == len(visible):
			d.writeControl(" \r")
		case !d.editor.IsMultibyte:
			d.writeControl(visible[d.cursor:][:1] + "\r")
		}
	}
}

// scrollRow returns the part of a long line that a dumb terminal shows.
func (d *display) scrollRow(whole string, cursor int) (visible string, visibleCursor int) {
	width := d.editor.ColumnCount - 1
	switch third := max(width/3, 1); {
	case cursor-d.margin > width-2:
		d.margin = max(cursor-2*third, 0)
	case cursor < width-2:
		d.margin = 0
	case cursor-d.margin < 1:
		d.margin = max(cursor-1, 0) / third * third
	}
	if visible = whole; d.margin > 0 {
		visible = "<" + whole[d.margin+1:]
	}
	d.isApproximate = d.isApproximate || len(visible) >= width
	return visible, cursor - d.margin
}

// findDifference returns the range [start, oldEnd) of shown that becomes
// [start, newEnd) of visible, with the tie-breaking of readline.
func (d *display) findDifference(visible string) (start, oldEnd, newEnd int) {
	old := d.shown
	for start < min(len(old), len(visible)) && old[start] == visible[start] {
		start++
	}
	oldEnd, newEnd = len(old), len(visible)
	for oldEnd-1 > start && newEnd-1 > start && old[oldEnd-1] == visible[newEnd-1] {
		oldEnd, newEnd = oldEnd-1, newEnd-1
	}
	reusesSuffix := strings.Trim(old[oldEnd:], " ") != ""
	if d.editor.IsMultibyte {
		reusesSuffix = strings.Contains(old[oldEnd:], " ")
	}
	switch {
	case !reusesSuffix:
		return start, len(old), len(visible)
	case old[oldEnd-1] == visible[newEnd-1]:
		return start, oldEnd - 1, newEnd - 1
	}
	return start, oldEnd, newEnd
}

func (d *display) updateRow(visible string, cursor int) {
	defer d.moveCursor(visible, cursor)
	if visible == d.shown {
		return
	}
	start, oldEnd, newEnd := d.findDifference(visible)
	d.moveCursor(d.shown, start)
	switch growth := newEnd - oldEnd; {
	case growth > 0 && oldEnd < len(d.shown) && !d.editor.IsDumb:
		d.writeControl(fmt.Sprintf("\x1b[%d@", growth))
		d.writeText(visible[start:newEnd])
	case growth <= 0 && 2*(len(visible)-start) >= -growth && !d.editor.IsDumb:
		if growth < 0 {
			d.writeControl(fmt.Sprintf("\x1b[%dP", -growth))
		}
		d.writeText(visible[start:newEnd])
	default:
		d.writeText(visible[start:])
		if growth < 0 && d.editor.IsDumb {
			d.writeText(strings.Repeat(" ", -growth))
		} else if growth < 0 {
			d.writeControl(clearRight)
		}
	}
}

// moveCursor moves within a row that shows visible.
func (d *display) moveCursor(visible string, target int) {
	if target != d.cursor && target == 0 || target+1 < d.cursor-target {
		d.writeControl("\r")
		d.cursor, d.isApproximate = 0, d.isApproximate || d.prompt != d.rawPrompt
	}
	switch {
	case target <= d.cursor:
		d.writeControl(strings.Repeat("\b", d.cursor-target))
	case !d.editor.IsMultibyte:
		d.writeControl(visible[d.cursor:target])
	case d.editor.IsDumb:
		d.writeControl("\r" + visible[:target])
	default:
		d.writeControl(strings.Repeat(cursorRight, target-d.cursor))
	}
	d.cursor = target
}

// eraseLast draws a backspace at the end of the line, which leaves line.
func (d *display) eraseLast(line string) {
	if d.cursor%d.editor.ColumnCount > 1 && d.cursor == len(d.shown) && d.highlightSize == 0 {
		if d.editor.IsMultibyte && !d.editor.IsDumb {
			d.writeControl("\b" + clearRight)
		} else {
			d.writeControl("\b \b")
		}
		d.cursor--
		d.shown = d.shown[:d.cursor]
	}
	d.redraw(line, len(line))
}

// drawPaste is like redraw, and shows text that was pasted at the end in reverse video.
func (d *display) drawPaste(line string, cursor int) {
	pasted, isAppend := strings.CutPrefix(d.prompt+line, d.shown)
	if d.editor.IsDumb || !isAppend || pasted == "" || d.highlightSize > 0 || d.cursor != len(d.shown) ||
		d.cursor+len(pasted) >= d.editor.ColumnCount || strings.ContainsFunc(pasted, shell.IsControlKey) {
		d.isApproximate = true
		d.redraw(line, cursor)
		return
	}
	d.writeControl("\x1b[7m" + pasted + "\x1b[27m")
	d.shown, d.cursor, d.highlightSize = d.shown+pasted, d.cursor+len(pasted), len(pasted)
}

func (d *display) removeHighlight() {
	if d.highlightSize > 0 {
		d.moveCursor(d.shown, len(d.shown)-d.highlightSize)
		d.writeText(d.shown[d.cursor:])
		d.highlightSize = 0
	}
}

// finishLine precedes the newline of Enter. It undoes the wrap of a line that
// ends at the right edge.
func (d *display) finishLine() {
	d.removeHighlight()
	if width := d.editor.ColumnCount; !d.editor.IsDumb && d.isMultiRow && len(d.shown)%width == 0 {
		row := d.shown[len(d.shown)-width:]
		if len(d.shown)/width-1 <= d.editor.RowCount { // readline moves to no row below that
			d.writeControl(cursorUp)
		}
		d.cursor = 0
		d.moveCursor(row, width-1)
		d.writeControl(clearRight + row[width-1:])
	}
}
