package upload

import (
	"bytes"
	"regexp"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const interruptKey, endOfFileKey = "\x03", "\x04"

var (
	// destinationPath finds the file to which a command writes its standard input.
	destinationPath = regexp.MustCompile(`(?:(?:^|[^2>])>>?\s*|\bof=|\btee (?:-a )?)('[^']+'|"[^"]+"|[^\s"';&|<>]+)`)
	// catOfStdin matches a cat that has only redirections as arguments.
	catOfStdin       = regexp.MustCompile(`(?:^|[;&]|\|\|)\s*cat(?:\s*(?:>>?|<<-?)\s*[^\s;&|<>]+)+\s*(?:$|[;&])`)
	heredocDelimiter = regexp.MustCompile(`<<-?\s*["'\\]?([^\s"';&|<>]+)`)
)

// isTypedUpload reports whether command makes a shell copy its next lines to a file.
func isTypedUpload(command string) bool {
	return len(command) <= maxNameSize && strings.Contains(command, "cat") && catOfStdin.MatchString(command) && destinationPath.MatchString(command)
}

// stdinDecoder takes as a file the standard input of a program that is not a
// shell, and the lines that a shell passes to "cat > FILE".
type stdinDecoder struct {
	extractor *Extractor
	command   string
	current   *content
	// isTyped is true if current is made of lines. They end at delimiter, unless it is empty.
	isTyped   bool
	delimiter string
}

func (d *stdinDecoder) addInput(input protocol.Message) {
	switch {
	case input.Kind == shell.KindEOF:
		d.finishFile(true)
	case input.Kind != shell.KindData:
	case d.isTyped:
		d.addTypedInput(input)
	case input.Has(protocol.Submit):
		// Only a shell has Submit inputs, so any earlier data was keystrokes.
		d.command, d.current = "", nil
		if isTypedUpload(input.Command) {
			d.current, d.isTyped = d.openFile(input.Command), true
			d.delimiter = findWord(heredocDelimiter, input.Command, "")
		}
	case d.command != "" && input.Has(protocol.Opaque):
		if d.current == nil {
			d.current = d.openFile(d.command)
		}
		d.current.appendData(input.Data)
	}
}

func (d *stdinDecoder) addTypedInput(input protocol.Message) {
	switch {
	case input.Has(protocol.Submit) && d.delimiter != "" && input.Command == d.delimiter:
		d.finishFile(true)
	case input.Has(protocol.Submit):
		d.current.appendData([]byte(input.Command + "\n"))
	case bytes.ContainsAny(input.Data, interruptKey+endOfFileKey):
		d.finishFile(bytes.ContainsAny(input.Data, endOfFileKey))
	}
}

func (d *stdinDecoder) openFile(command string) *content {
	return d.extractor.newContent(MethodStdin, findWord(destinationPath, command, command))
}

func (d *stdinDecoder) finishFile(isComplete bool) {
	d.current.finishUpload(isComplete)
	d.current, d.isTyped = nil, false
}

func (d *stdinDecoder) interrupt() { d.finishFile(false) }

// findWord returns the first group of pattern in text, without its quotes.
func findWord(pattern *regexp.Regexp, text, fallback string) string {
	if match := pattern.FindStringSubmatch(text); match != nil {
		return strings.Trim(match[1], `"'`)
	}
	return fallback
}
