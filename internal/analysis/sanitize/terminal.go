package sanitize

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxSequenceSize bounds the control sequence that a TerminalFilter withholds.
const maxSequenceSize = 512

var (
	// controlSequence matches a CSI sequence, a control string such as OSC or
	// DCS, or a short escape sequence (ECMA-48, section 5).
	controlSequence = regexp.MustCompile(`^\x1b(?:\[[0-?]*[ -/]*[@-~]|[\]PX^_][^\x07\x1b\n]*(?:\x07|\x1b\\)|[ -/]+[0-~]|[0-OQ-WYZ\\\x60-~])`)
	sequencePrefix  = regexp.MustCompile(`^\x1b(?:\[[0-?]*[ -/]*|[\]PX^_][^\x07\x1b\n]*\x1b?|[ -/]*)$`)
	// drawingSequence matches what only moves the cursor, erases, scrolls or colours.
	drawingSequence = regexp.MustCompile(`^\x1b(?:\[\d{0,3}(?:[;:]\d{0,3})*[@A-HJ-MPSTXdfmr]|\[\?(?:25|47|1047|1049)[hl]|[78DEM])$`)
)

// TerminalFilter reduces terminal output to text and drawing. It removes every
// sequence that could make a terminal answer, or change its title, clipboard,
// keyboard or links, and escapes other control characters. Its zero value is
// ready for use.
type TerminalFilter struct {
	// pending is a character or sequence that is not complete yet.
	pending string
}

// FilterOutput returns valid UTF-8 for the next piece of the stream.
func (f *TerminalFilter) FilterOutput(data string) string {
	var filtered strings.Builder
	text := f.pending + data
	for utf8.FullRuneInString(text) {
		character, size := utf8.DecodeRuneInString(text)
		if character == '\x1b' {
			window := text[:min(len(text), maxSequenceSize)]
			if sequence := controlSequence.FindString(window); sequence != "" {
				if text = text[len(sequence):]; drawingSequence.MatchString(sequence) {
					filtered.WriteString(sequence)
				}
				continue
			}
			if len(window) < maxSequenceSize && sequencePrefix.MatchString(window) {
				break
			}
		}
		switch {
		case character == '\a':
		case strings.ContainsRune("\b\t\n\r", character) || character != utf8.RuneError && strconv.IsGraphic(character):
			filtered.WriteString(text[:size])
		default:
			filtered.WriteString(Escape(text[:size]))
		}
		text = text[size:]
	}
	f.pending = strings.Clone(text)
	return filtered.String()
}

// TerminalReset undoes the modes that the output of a TerminalFilter can set.
const TerminalReset = "\x1b7\x1b[?1047l\x1b[r\x1b8\x1b[0m\x1b[?25h"
