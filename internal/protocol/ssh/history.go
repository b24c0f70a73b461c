package ssh

import (
	"cmp"
	"strings"

	"decoysplice/internal/persona"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

// isAddedUser reports whether a visit has created the account of user. It then usually
// has the .bashrc of /etc/skel, which sets HISTCONTROL. The bundled accounts do not.
func isAddedUser(p *persona.Persona, user string) bool {
	return user != "root" && len(p.ListPasswords(protocolName, user)) == 0 && p.FindOpenAccount(protocolName, user) == nil &&
		p.Services[protocolName]["authorized_keys."+user] == ""
}

// promptPhase is what the output of a terminal currently consists of.
type promptPhase uint8

const (
	// phaseRunning lasts until the end of a prompt.
	phaseRunning promptPhase = iota
	// phaseEditing is the echo of a line.
	phaseEditing
	// phaseConfirming is the rest of the echo of a line whose Command is a guess.
	phaseConfirming
)

// lineState reads a line from its echo, if the shell's history, completion or key bindings have built it.
type lineState struct {
	Screen shell.Screen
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
		if l.Phase == phaseEditing {
			l.Phase = phaseRunning
		}
	case shell.IsControlKey(rune(key)) && strings.IndexByte("\r\n\b\x7f", key) < 0:
		l.HasControlKey = true
	}
}

// observeSubmit marks input if its line will be read from the echo.
func (l *lineState) observeSubmit(input *protocol.Message) {
	switch {
	case l.Phase != phaseEditing:
		l.QueuedCount++
	case l.QueuedCount > 0 || !l.HasControlKey:
		l.QueuedCount = 1 // A command has read the earlier lines, unless the client has not waited for the prompt.
	default:
		l.Phase, l.Guess = phaseConfirming, input.Command
		protocol.MarkGuessedCommand(input)
	}
	l.HasControlKey = false
}

// observeTerminalOutput is given each output of an interactive shell.
func (c *serverConn) observeTerminalOutput(channel *channel, output protocol.Message) {
	stdin, columnCount := &channel.Stdin, int(cmp.Or(uint16(channel.Setup.Terminal.Size.Columns), 80))
	line, data := &stdin.Line, output.Data
	if history := protocol.GetSavedHistory(output); history != "" {
		stdin.Editor.LoadHistory(history)
	}
	if output.Kind != shell.KindData {
		data = nil
	}
	if line.Phase != phaseRunning {
		var isAccepted bool
		line.Screen.IsUnknown = line.Screen.IsUnknown || line.Screen.ColumnCount != columnCount
		if data, isAccepted = line.Screen.AddEcho(data); isAccepted || output.Has(protocol.End) {
			line.Screen.IsUnknown = line.Screen.IsUnknown || !isAccepted
			c.finishLine(stdin)
		}
	}
	if line.Phase == phaseRunning {
		if line.Screen.AddOutput(data, columnCount); output.Has(protocol.End) {
			line.Screen.EndPrompt()
			line.Phase = phaseEditing
		}
	}
}

// finishLine records a guessed line as it is on the screen, or else as it was guessed.
func (c *serverConn) finishLine(stdin *stdinState) {
	line := &stdin.Line
	if line.Phase == phaseConfirming {
		text, isKnown := line.Screen.GetLine()
		// readline shows other characters in ways that cannot be reversed.
		isPrintable := !strings.ContainsFunc(line.Guess, func(key rune) bool { return key > '~' || key < ' ' && key != '\t' })
		isEqual := strings.Join(strings.Fields(text), " ") == strings.Join(strings.Fields(line.Guess), " ")
		command := event.Command{Text: text, Guess: event.GuessCorrected}
		if !isKnown || !isPrintable || isEqual {
			command = event.Command{Text: line.Guess, Guess: event.GuessKept}
		}
		if command.Text != "" {
			c.host.Record(command)
		}
	} else {
		line.QueuedCount = max(line.QueuedCount-1, 0)
	}
	*line = lineState{HasControlKey: line.HasControlKey, QueuedCount: line.QueuedCount}
}
