package telnet

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

const (
	// lineStartSize is how much of a line identifies its echo, and lineStartLimit how many lines are remembered.
	lineStartSize, lineStartLimit = 32, 64
	// scrolledEchoPrefix starts the echo of a line that is wider than a dumb terminal.
	scrolledEchoPrefix = "\r<"
	// acceptMark follows the echo of a line, except on a dumb terminal.
	acceptMark = "\x1b[?2004l\r"
)

// promptEnds has those of bash's own prompts. After another one, the echo is sent.
var promptEnds = []string{"# ", "$ ", "> "}

// echoFilter hides a terminal's echo from a client that has refused it. The terminal itself keeps
// its echo, by which decoys find the prompts between lines that were typed ahead.
type echoFilter struct {
	// lineStarts has the start of the echo of each recent line. The last one is being typed if isOpen is set.
	lineStarts [][]byte
	isOpen     bool
	// laterCount is the number of lines that began after the latest prompt. Its echo is of the first of them, or of an earlier one.
	laterCount int
	// lacksPrompt is set from an echo or a command's output until the next prompt. Output that repeats a line is then no echo.
	lacksPrompt bool
	// isInEcho is set within the echo of a line, and followsEcho from its end until the next output.
	isInEcho, followsEcho bool
}

func (f *echoFilter) observeKeys(input protocol.Message) {
	if !f.isOpen {
		f.lineStarts = append(f.lineStarts[max(len(f.lineStarts)-lineStartLimit, 0):], nil)
		f.laterCount++
	}
	start := &f.lineStarts[len(f.lineStarts)-1]
	for _, key := range input.Data {
		if key == '\r' || key == '\n' {
			*start = append(*start, "\r\n"...)
		} else if len(*start) < lineStartSize {
			*start = append(*start, formatKey(key)...)
		}
	}
	*start = (*start)[:min(len(*start), lineStartSize)]
	f.isOpen = !input.Has(protocol.Submit) && !bytes.Contains(input.Data, []byte{keyInterrupt})
}

// startsEcho is false for the output of a command, which is Opaque too once the user has turned the echo off.
func (f *echoFilter) startsEcho(data []byte) bool {
	if f.lacksPrompt {
		return false
	}
	candidates := f.lineStarts[:max(len(f.lineStarts)-max(f.laterCount-1, 0), 0)]
	return bytes.HasPrefix(data, []byte(scrolledEchoPrefix)) || slices.ContainsFunc(candidates, func(start []byte) bool {
		text, _, _ := bytes.Cut(data, []byte(scrolledEchoPrefix))
		return len(start) > 0 && (bytes.HasPrefix(text, start) || bytes.HasPrefix(start, text))
	})
}

// filterOutput returns what a terminal without echo prints instead of the data of output.
func (f *echoFilter) filterOutput(output protocol.Message) (data []byte) {
	if data = output.Data; len(data) == 0 {
		return nil
	}
	followsEcho := f.followsEcho
	isEcho := output.Has(protocol.Opaque) && (f.isInEcho || f.startsEcho(data))
	f.followsEcho = isEcho && bytes.HasSuffix(data, []byte("\n"))
	f.isInEcho = isEcho && !f.followsEcho
	if f.lacksPrompt = isEcho || !slices.ContainsFunc(promptEnds, func(end string) bool { return bytes.HasSuffix(data, []byte(end)) }); !f.lacksPrompt {
		f.laterCount = 0
	}
	switch {
	case isEcho && bytes.HasSuffix(data, []byte("^C")): // Readline prints that in any case.
		return []byte("^C")
	case isEcho:
		return nil
	case followsEcho && bytes.HasPrefix(data, []byte(acceptMark)):
		return slices.Concat([]byte(acceptMark+"\r\n"), data[len(acceptMark):])
	default:
		return data
	}
}
