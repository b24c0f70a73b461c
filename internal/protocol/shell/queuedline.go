package shell

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// maxLineStartSize is how much of a queued line's echo identifies it.
	maxLineStartSize = 64
	// maxCandidateCount bounds the prompt suffixes that one search examines.
	maxCandidateCount = 64
	// scrolledEchoPrefix starts the echo of a line that is wider than a dumb terminal. Only its end follows.
	scrolledEchoPrefix = "\r<"
	// disciplineEraseKeys are applied by the line discipline while a command runs.
	disciplineEraseKeys = "\x7f\x15\x17"
)

// queuingTerminal is a terminal that also finds the unmarked prompts of queuedLines.
type queuingTerminal struct {
	terminal
	queue queuedLines
}

func (t *queuingTerminal) processInput(input protocol.Message) protocol.Message {
	isAtPrompt := t.phase == phaseEditing && !t.isSubmitted
	if t.isMarked || isAtPrompt && time.Now().After(t.deadline) { // An idle prompt has read all lines.
		t.queue = queuedLines{}
	} else if !isAtPrompt || len(t.queue.lines) > 0 {
		t.queue.addKeys(input)
	}
	return t.terminal.processInput(input)
}

func (t *queuingTerminal) processOutput(data []byte) {
	for len(data) > 0 {
		var prompted []byte
		prompted, data = t.queue.cutAtPrompt(&t.terminal, data)
		t.terminal.processOutput(prompted)
	}
}

// queuedLines holds the lines that were typed ahead on a terminal without marks. Readline echoes
// such a line directly after its prompt, so that prompt need not end the available output.
type queuedLines struct {
	lines []queuedLine
	// isOpen is set if the last of lines has not been submitted.
	isOpen bool
}

type queuedLine struct {
	// echo is the start of the line's echo, unless the line isEdited.
	echo     []byte
	isEdited bool
	// finalEcho is the start of the echo of the submitted line, if the line discipline has applied the edits.
	finalEcho []byte
	// With both kinds of edit, readline starts from neither the typed nor the final text.
	hasDisciplineEdit, hasReadlineEdit bool
}

// addKeys is given each input that a later prompt may read.
func (q *queuedLines) addKeys(input protocol.Message) {
	if !q.isOpen {
		q.lines = append(q.lines[max(len(q.lines)-maxTypeAheadSize, 0):], queuedLine{})
	}
	line, echo := &q.lines[len(q.lines)-1], input.Data
	if q.isOpen = !input.Has(protocol.Submit); q.isOpen {
		line.isEdited = line.isEdited || bytes.ContainsFunc(echo, isUnprintable)
		for _, key := range echo {
			isErase := strings.IndexByte(disciplineEraseKeys, key) >= 0
			line.hasDisciplineEdit = line.hasDisciplineEdit || isErase
			line.hasReadlineEdit = line.hasReadlineEdit || !isErase && IsControlKey(rune(key))
		}
	} else {
		line.isEdited, echo = line.isEdited || input.Has(protocol.Translated), []byte("\r\n")
		line.finalEcho, line.hasReadlineEdit = getEchoStart(input.Command), line.hasReadlineEdit || input.Has(protocol.Translated)
	}
	line.echo = append(line.echo, echo[:min(len(echo), maxLineStartSize-len(line.echo))]...)
}

func isUnprintable(key rune) bool { return key < ' ' || key > '~' }

// getEchoStart returns the bytes, at least one, with which readline starts to display line.
func getEchoStart(line string) []byte {
	line = line[:min(len(line), maxLineStartSize)]
	switch index := strings.IndexFunc(line, isUnprintable); {
	case line == "":
		return []byte("\r")
	case index < 0:
		return []byte(line)
	case line[0] == '\t':
		return []byte(" ")
	case IsControlKey(rune(line[0])):
		return []byte("^")
	default:
		return []byte(line[:max(index, 1)])
	}
}

// mayStartWith reports whether output, which may be incomplete, starts with text.
func mayStartWith(output, text []byte) bool {
	return bytes.HasPrefix(output, text) || bytes.HasPrefix(text, output)
}

// cutAtPrompt splits data, the next output of t, between the first known prompt and the echo of
// a queued line. It removes that line and the earlier ones. rest is empty if there is no such prompt.
func (q *queuedLines) cutAtPrompt(t *terminal, data []byte) (prompted, rest []byte) {
	if len(q.lines) == 0 || t.isMarked {
		return data, nil
	}
	scanner, scannedSize := terminal{prompt: t.prompt, hasMarks: t.hasMarks, lastLine: slices.Clone(t.lastLine)}, 0
	for size, candidateCount := 1, 0; size < len(data) && candidateCount < maxCandidateCount; size++ {
		if data[size-1] != ' ' || size > 1 && !hasPromptSuffix(data[:size]) {
			continue
		}
		candidateCount++
		scanner.extendLastLine(data[scannedSize:size])
		if scannedSize = size; !scanner.hasKnownPrompt() || q.hasLineWithPrefix(scanner.lastLine, data[size:]) {
			continue
		}
		if index := q.findLine(data[size:], string(scanner.lastLine) == "> "); index >= 0 {
			q.lines = q.lines[index+1:]
			q.isOpen = q.isOpen && len(q.lines) > 0
			return data[:size], data[size:]
		}
	}
	return data, nil
}

// hasLineWithPrefix identifies typed text that resembles a prompt. rest is the output after prefix.
func (q *queuedLines) hasLineWithPrefix(prefix, rest []byte) bool {
	prefix = prefix[:min(len(prefix), maxLineStartSize)]
	matchesOutput := func(echo []byte) bool {
		text, found := bytes.CutPrefix(echo, prefix)
		if index := bytes.IndexFunc(text, IsControlKey); index >= 0 {
			text = text[:index]
		}
		return found && mayStartWith(rest, text)
	}
	return slices.ContainsFunc(q.lines, func(line queuedLine) bool { return matchesOutput(line.echo) || matchesOutput(line.finalEcho) })
}

// findLine returns the index of the first line whose echo may start output, or -1. Quoted text
// resembles a continuation prompt, so there an edited line must start with its typed or final text, or the bell.
func (q *queuedLines) findLine(output []byte, isContinuation bool) int {
	if bytes.HasPrefix(output, []byte(scrolledEchoPrefix)) {
		return 0
	}
	unscrolled, _, _ := bytes.Cut(output[:min(len(output), maxLineStartSize+len(scrolledEchoPrefix))], []byte(scrolledEchoPrefix))
	return slices.IndexFunc(q.lines, func(line queuedLine) bool {
		if line.isEdited {
			hasFinalEcho := line.finalEcho != nil && mayStartWith(unscrolled, line.finalEcho)
			typedEcho := getEchoStart(string(line.echo))
			if line.hasDisciplineEdit && (line.hasReadlineEdit || line.finalEcho == nil) {
				typedEcho = typedEcho[:1]
			}
			return !isContinuation || output[0] == '\a' || hasFinalEcho || mayStartWith(unscrolled, typedEcho)
		}
		return mayStartWith(output, line.echo)
	})
}
