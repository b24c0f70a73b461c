package upload

import (
	"bytes"
	"regexp"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const interruptKey, endOfFileKey = 0x03, 0x04

var (
	// destinationPath finds the file to which a command writes its standard input.
	destinationPath = regexp.MustCompile(`(?:(?:^|[^2>])>>?\s*|\bof=|\btee (?:-a )?|\b(?:cp|install)\s[^;&|]*/dev/stdin\s+)('[^']+'|"[^"]+"|[^\s"';&|<>]+)`)
	// nonReaders matches the leading pipelines of a command that cannot read its standard input.
	nonReaders = regexp.MustCompile(`^(?:[\s;&]*(?:cd|chattr|chmod|chown|cp|date|echo|export|id|kill|killall|ls|mkdir|mv|pkill|printf|ps|rm|` +
		`set|sleep|test|touch|trap|true|ulimit|umask|uname|unset|which|[:\[]|\w+=[^\s;&|'"(\x60\\]*)` +
		`(?:[ \t](?:'[^']*'|"[^"(\x60\\]*"|[<>]&|&>|\|[^|]|[^;&|\n'"(\x60\\])*)?(?:;|&&|\|\||\n))*`)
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
	// commandOffset is the end of the last destination in command that has got a file.
	commandOffset int
	current       *content
	// isTyped is true if current is made of lines. They end at delimiter, unless it is empty.
	isTyped   bool
	delimiter string
	// stripsTabs is true for the operator <<-.
	stripsTabs, isInsideLine bool
	// These are the modes ICANON and ICRNL of the terminal of command.
	isCanonical, translatesReturn bool
	// editor has the unfinished line of a terminal, of which flushedSize bytes are in current.
	editor      shell.LineEditor
	flushedSize int
}

func (d *stdinDecoder) addInput(input protocol.Message) {
	switch {
	case input.Kind == shell.KindEOF:
		d.finishFile(true)
	case input.Kind != shell.KindData:
	case d.isTyped:
		d.addTypedInput(input)
	case input.Has(protocol.Submit):
		d.finishFile(false)
		d.command = "" // Only a shell has Submit inputs.
		if isTypedUpload(input.Command) {
			d.current, d.isTyped = d.openFile(input.Command), true
			d.delimiter = findWord(heredocDelimiter, input.Command, "")
			d.stripsTabs = strings.HasPrefix(heredocDelimiter.FindString(input.Command), "<<-")
		}
	case d.command != "" && input.Has(protocol.Opaque):
		d.addProgramInput(input.Data)
	}
}

func (d *stdinDecoder) addProgramInput(data []byte) {
	if d.translatesReturn {
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	for len(data) > 0 {
		text, rest, hasKey := data, []byte(nil), false
		if d.isCanonical {
			text, rest, hasKey = bytes.Cut(data, []byte{endOfFileKey})
		}
		if d.current == nil && len(text) > 0 {
			d.current = d.openNextFile()
		}
		if d.appendText(text); hasKey && !d.isInsideLine {
			d.finishFile(true)
		}
		data, d.isInsideLine = rest, d.isInsideLine && !hasKey
	}
}

// openNextFile takes all input that follows the command's last destination as one file.
func (d *stdinDecoder) openNextFile() *content {
	d.commandOffset += findReaderOffset(d.command[d.commandOffset:])
	rest := d.command[d.commandOffset:]
	match := destinationPath.FindStringIndex(rest)
	if match == nil {
		d.isCanonical, d.commandOffset = d.isCanonical && d.commandOffset == 0, len(d.command)
		return d.extractor.newContent(MethodStdin, d.command)
	}
	d.commandOffset += match[1]
	return d.openFile(rest)
}

func (d *stdinDecoder) addTypedInput(input protocol.Message) {
	switch {
	case input.Has(protocol.Submit) && len(input.Data) > 0 && string(bytes.TrimSuffix(input.Data, []byte("\n"))) == input.Command: // not an edited line
		d.addLine(input.Data)
	case input.Has(protocol.Submit):
		d.addLine([]byte(input.Command[min(d.flushedSize, len(input.Command)):] + "\n"))
		d.editor, d.flushedSize = shell.LineEditor{}, 0
	default:
		for index := 0; index < len(input.Data) && d.isTyped; index++ {
			d.addKey(input.Data[index])
		}
	}
}

// addLine also takes a part of a long line, and a last line without a line ending.
func (d *stdinDecoder) addLine(line []byte) {
	if d.stripsTabs && !d.isInsideLine {
		line = bytes.TrimLeft(line, "\t")
	}
	if d.delimiter != "" && !d.isInsideLine && string(bytes.TrimSuffix(line, []byte("\n"))) == d.delimiter {
		d.finishFile(true)
		return
	}
	d.appendText(line)
}

func (d *stdinDecoder) addKey(key byte) {
	switch {
	case key == endOfFileKey && len(d.editor.Line) > d.flushedSize:
		d.appendText(d.editor.Line[d.flushedSize:])
		d.flushedSize = len(d.editor.Line)
	case key == endOfFileKey || key == interruptKey:
		d.finishFile(key == endOfFileKey)
	default:
		d.editor.Feed(key)
	}
}

func (d *stdinDecoder) appendText(text []byte) {
	if d.current.appendData(text); len(text) > 0 {
		d.isInsideLine = text[len(text)-1] != '\n'
	}
}

func (d *stdinDecoder) openFile(command string) *content {
	return d.extractor.newContent(MethodStdin, findWord(destinationPath, command[findReaderOffset(command):], command))
}

// findReaderOffset returns the end of the nonReaders of command if a destination follows them, or else 0.
func findReaderOffset(command string) int {
	beforeReader, _, _ := strings.Cut(command, "/dev/stdin")
	if offset := len(nonReaders.FindString(beforeReader)); destinationPath.MatchString(command[offset:]) {
		return offset
	}
	return 0
}

func (d *stdinDecoder) finishFile(isComplete bool) {
	d.current.finishUpload(isComplete)
	d.current, d.isTyped, d.isInsideLine, d.editor, d.flushedSize = nil, false, false, shell.LineEditor{}, 0
}

func (d *stdinDecoder) interrupt() { d.finishFile(false) }

// findWord returns the first group of pattern in text, without its quotes.
func findWord(pattern *regexp.Regexp, text, fallback string) string {
	if match := pattern.FindStringSubmatch(text); match != nil {
		return strings.Trim(match[1], `"'`)
	}
	return fallback
}
