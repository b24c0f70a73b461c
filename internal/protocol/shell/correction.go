package shell

import (
	"bytes"
	"slices"
	"strings"

	"decoysplice/internal/protocol"
)

const maxHiddenEchoCount = 64

// lineCorrection translates a line that is typed while no prompt is known to read
// it, as in "cat > script". It erases and retypes the end of the line, which has
// the same effect in the kernel's line discipline, readline and text editors.
type lineCorrection struct {
	// keys holds the start of the line.
	keys []byte
	// echoes holds the line discipline's outstanding echo of each correction.
	echoes [][]byte
}

// IsControlKey reports whether key is an ASCII control character, which readline does not insert.
func IsControlKey(key rune) bool { return key < ' ' || key == keyBackspace }

// trackKeys returns the keys of the line that input submits, if it does.
func (c *lineCorrection) trackKeys(input protocol.Message) (typed []byte) {
	if input.Has(protocol.Submit) {
		typed, c.keys = c.keys, nil
	} else if len(c.keys) <= maxTypeAheadSize {
		c.keys = append(c.keys, input.Data...)
	}
	return typed
}

// buildKeys returns the keys that change typed into translated, or none if the
// effect of typed on the line is unknown.
func (c *lineCorrection) buildKeys(typed []byte, translated string) []byte {
	if len(typed) == 0 || len(typed) > maxTypeAheadSize || slices.ContainsFunc(typed, func(key byte) bool { return key < ' ' || key > '~' }) {
		return nil
	}
	for len(typed) > 0 && translated != "" && typed[0] == translated[0] {
		typed, translated = typed[1:], translated[1:]
	}
	if len(c.echoes) < maxHiddenEchoCount {
		c.echoes = append(c.echoes, []byte(strings.Repeat("\b \b", len(typed))+translated))
	}
	return []byte(strings.Repeat("\x7f", len(typed)) + translated)
}

func (c *lineCorrection) removeEchoes(output []byte) []byte {
	for ; len(c.echoes) > 0 && bytes.Contains(output, c.echoes[0]); c.echoes = c.echoes[1:] {
		output = bytes.Replace(output, c.echoes[0], nil, 1)
	}
	return output
}

// cutPartialEcho splits output before a suffix that is the start of the next echo, since the kernel
// writes an echo in parts. Only an echo that erases differs enough from a program's output.
func (c *lineCorrection) cutPartialEcho(output []byte) (complete, partial []byte) {
	if len(c.echoes) > 0 {
		for start := max(len(output)-len(c.echoes[0]), 0); start < len(output); start++ {
			if output[start] == '\b' && bytes.HasPrefix(c.echoes[0], output[start:]) {
				return output[:start], output[start:]
			}
		}
	}
	return output, nil
}
