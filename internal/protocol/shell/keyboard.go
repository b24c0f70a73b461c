package shell

import (
	"bytes"
	"cmp"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// Keyboard turns the keys of an attacker's terminal into inputs. The zero value is ready for use.
type Keyboard struct {
	Editor LineEditor
	Line   lineState
}

// SplitKeys returns one input, with flags, from the start of keys, which must not be empty.
func (k *Keyboard) SplitKeys(keys []byte, flags protocol.Flags) (input protocol.Message, rest []byte) {
	for index, key := range keys {
		if index > 0 && (key == '\r' || key == '\n' || k.Editor.IsSlowKey(key) || isBatchEnd(index, key)) {
			keys, rest = keys[:index], keys[index:]
			break
		}
		k.Line.observeKey(key)
		if line, isSubmitted := k.Editor.Feed(key); isSubmitted {
			input = protocol.Message{Kind: KindData, Flags: flags | protocol.Submit | protocol.Stream, Data: []byte{key}, Command: line}
			k.Line.observeSubmit(&input)
			return input, keys[1:]
		}
	}
	return protocol.Message{Kind: KindData, Flags: flags | protocol.Opaque | protocol.Stream, Data: bytes.Clone(keys)}, rest
}

// AbandonLine records a line whose echo can no longer arrive.
func (k *Keyboard) AbandonLine(host protocol.Host) {
	k.Line.Screen.IsUnknown = true
	k.finishLine(host)
}

// promptPhase is what the output of a terminal currently consists of.
type promptPhase uint8

const (
	// outputOfProgram lasts until the end of a prompt.
	outputOfProgram promptPhase = iota
	// outputOfEditor is the echo of a line.
	outputOfEditor
	// outputOfGuess is the rest of the echo of a line whose Command is a guess.
	outputOfGuess
)

// lineState reads a line from its echo, if the shell's history, completion or key bindings have built it.
type lineState struct {
	Screen Screen
	Phase  promptPhase
	// HasControlKey is set by a key of the current line whose effect only the shell knows.
	HasControlKey bool
	// QueuedCount is the number of submitted lines, other than Guess, that a prompt may have yet to accept.
	QueuedCount int
	Guess       string
}

func (l *lineState) observeKey(key byte) {
	switch {
	case key == '\x03':
		l.HasControlKey = false
		if l.Phase == outputOfEditor {
			l.Phase = outputOfProgram
		}
	case IsControlKey(rune(key)) && strings.IndexByte("\r\n\b\x7f", key) < 0:
		l.HasControlKey = true
	}
}

// observeSubmit marks input if its line will be read from the echo.
func (l *lineState) observeSubmit(input *protocol.Message) {
	switch {
	case l.Phase != outputOfEditor:
		l.QueuedCount++
	case l.QueuedCount > 0 || !l.HasControlKey:
		l.QueuedCount = 1 // A command has read the earlier lines, unless the client has not waited for the prompt.
	default:
		l.Phase, l.Guess = outputOfGuess, input.Command
		protocol.MarkGuessedCommand(input)
	}
	l.HasControlKey = false
}

// ObserveOutput is given each output of an interactive shell.
func (k *Keyboard) ObserveOutput(output protocol.Message, size Size, host protocol.Host) {
	columnCount := int(cmp.Or(uint16(size.Columns), 80))
	line, data := &k.Line, output.Data
	if history := protocol.GetSavedHistory(output); history != "" {
		k.Editor.LoadHistory(history)
	}
	if output.Kind != KindData {
		data = nil
	}
	if line.Phase != outputOfProgram {
		var isAccepted bool
		line.Screen.IsUnknown = line.Screen.IsUnknown || line.Screen.ColumnCount != columnCount
		if data, isAccepted = line.Screen.AddEcho(data); isAccepted || output.Has(protocol.End) {
			line.Screen.IsUnknown = line.Screen.IsUnknown || !isAccepted
			k.finishLine(host)
		}
	}
	if line.Phase == outputOfProgram {
		if line.Screen.AddOutput(data, columnCount); output.Has(protocol.End) {
			line.Screen.EndPrompt()
			line.Phase = outputOfEditor
		}
	}
}

// finishLine records a guessed line as it is on the screen, or else as it was guessed.
func (k *Keyboard) finishLine(host protocol.Host) {
	line := &k.Line
	if line.Phase == outputOfGuess {
		text, isKnown := line.Screen.GetLine()
		// readline shows other characters in ways that cannot be reversed.
		isPrintable := !strings.ContainsFunc(line.Guess, func(key rune) bool { return key > '~' || key < ' ' && key != '\t' })
		isEqual := strings.Join(strings.Fields(text), " ") == strings.Join(strings.Fields(line.Guess), " ")
		command := event.Command{Text: text, Guess: event.GuessCorrected}
		if !isKnown || !isPrintable || isEqual {
			command = event.Command{Text: line.Guess, Guess: event.GuessKept}
		}
		if command.Text != "" {
			host.Record(command)
		}
	} else {
		line.QueuedCount = max(line.QueuedCount-1, 0)
	}
	*line = lineState{HasControlKey: line.HasControlKey, QueuedCount: line.QueuedCount}
}
