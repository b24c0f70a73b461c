package bash

import (
	"errors"
	"strconv"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/decoy/emulator/shell/kernel"
)

// pendingCommand collects the lines of one command.
type pendingCommand struct {
	// source stops growing once it exceeds kernel.ValueSizeLimit.
	source strings.Builder
	// outline omits the bodies of here-documents, so that their end is found whatever they hold.
	outline string
	// delimiter is the line that ends the open here-document. It is empty outside one.
	delimiter string
	// isCutShort is set if an unfinished command has exceeded the parser's limits.
	isCutShort bool
	// parseError is the parser's result for outline.
	parseError error
}

// addLine appends line to c, and reports whether c is complete.
func (s *interpreter) addLine(c *pendingCommand, line string) (isComplete bool) {
	if c.source.Len() <= kernel.ValueSizeLimit {
		c.source.WriteString(line)
	}
	if c.delimiter != "" && strings.TrimLeft(line, "\t") != c.delimiter {
		return false
	}
	isContinued := c.outline != ""
	c.outline, c.delimiter = c.outline+line, ""
	_, err := s.parseSource(c.outline)
	c.parseError = err
	if delimiter, isOpen := findOpenHereDocument(err); isOpen {
		c.delimiter = delimiter + "\n"
		return false
	}
	c.isCutShort = isContinued && errors.Is(err, errTooComplex)
	line = strings.TrimSuffix(line, "\n")
	isEscaped := len(c.outline) < kernel.ValueSizeLimit && (len(line)-len(strings.TrimRight(line, `\`)))%2 == 1
	return !syntax.IsIncomplete(err) && !isEscaped
}

// runCompleteLines precedes the discarding of the unfinished c. If that starts
// with a pasted block, bash has run the complete commands of the block.
func (s *interpreter) runCompleteLines(c *pendingCommand) {
	source, part, offset, completeSize := c.source.String(), &pendingCommand{}, 0, 0
	for line := range strings.Lines(source) {
		if offset += len(line); s.addLine(part, line) {
			part, completeSize = &pendingCommand{}, offset
		}
	}
	if completeSize > 0 {
		s.runInputPrefix(c, source[:completeSize])
	}
}

// findOpenHereDocument reads the parser's error, which syntax.IsIncomplete rejects if the delimiter is quoted.
func findOpenHereDocument(err error) (delimiter string, isOpen bool) {
	var parseError syntax.ParseError
	if !errors.As(err, &parseError) {
		return "", false
	}
	quoted, isOpen := strings.CutPrefix(parseError.Text, "unclosed here-document ")
	delimiter, err = strconv.Unquote(quoted)
	return delimiter, isOpen && err == nil
}
