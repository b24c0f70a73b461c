package session

import (
	"slices"
	"strings"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// A slot's readline can complete a word, or recall another line than the emulator did. If the
// attacker has seen the emulator's result, a slot must run that line: even a follower that
// diverges may be the visit's machine, and a Copy verifies no echo.

// editedLine follows the line that the shell emulator edits on one terminal.
type editedLine struct {
	editor shell.LineEditor
	// isRunning is set from a command until its prompt, which is not before the transcript offset scanOffset.
	isRunning  bool
	scanOffset int64
	// isUnknown is set once keys have reached a running command, which may have left them to a prompt.
	isUnknown     bool
	hasControlKey bool
}

// editingState is that of a full follower.
type editingState struct {
	lines map[uint32]*editedLine
	// hasUncheckedLine is set once an edited line was sent before the emulator's reply to it was known.
	hasUncheckedLine bool
}

// reproduceEditing returns what the full follower l is sent for input, a terminal's keys.
func (m *Machine) reproduceEditing(l *leg, input protocol.Message) protocol.Message {
	line := m.findEditedLine(l, input)
	if line == nil {
		return input
	}
	keys := slices.Clone(input.Data)
	for index, key := range keys {
		line.hasControlKey = line.hasControlKey || (key < ' ' || key == '\x7f') && !input.Has(protocol.Submit)
		if isCompletionKey(&line.editor, key) {
			keys[index] = '\a' // The emulator only rings the bell, as readline does for this key.
		}
		command, isSubmitted := line.editor.Feed(keys[index])
		if isSubmitted && line.hasControlKey && !input.Has(protocol.Translated) && !strings.Contains(command, "\t") {
			isApproximate, isKnown := m.inspectEcho(l, input.Channel)
			l.editing.hasUncheckedLine = l.editing.hasUncheckedLine || !isKnown
			if isApproximate || slices.ContainsFunc(l.ensureChannel(input.Channel).expected.messages, isApproximateOutput) {
				input.Command, input.Flags = command, input.Flags|protocol.Translated
			}
		}
		if isSubmitted {
			line.isRunning, line.scanOffset, line.hasControlKey = true, l.replay.offset, false
		}
	}
	if !slices.Equal(keys, input.Data) {
		if isApproximate, _ := m.inspectEcho(l, input.Channel); isApproximate {
			input.Data = keys
		}
	}
	return input
}

func isCompletionKey(editor *shell.LineEditor, key byte) bool {
	return key == '\t' && !editor.InPaste && !editor.IsQuoted
}

// completionTracker reconstructs the emulator's lines. Unlike the Command of an input, they have no Tab for a completion key.
type completionTracker struct {
	editor           shell.LineEditor
	hasCompletionKey bool
}

// feedInput is given each input of a channel, and returns the line that it submits.
func (t *completionTracker) feedInput(input protocol.Message) string {
	if input.Kind != shell.KindData || !input.Has(protocol.Interactive) {
		return input.Command
	}
	for _, key := range input.Data {
		if isCompletionKey(&t.editor, key) {
			t.hasCompletionKey = true
		} else if line, isSubmitted := t.editor.Feed(key); isSubmitted && t.hasCompletionKey {
			return line
		}
	}
	return input.Command
}

// findEditedLine returns nil unless a prompt is known to read input.
func (m *Machine) findEditedLine(l *leg, input protocol.Message) *editedLine {
	if l.editing.lines == nil {
		l.editing.lines = map[uint32]*editedLine{}
	}
	line := l.editing.lines[input.Channel]
	if line == nil {
		line = &editedLine{}
		l.editing.lines[input.Channel] = line
	}
	if line.isRunning && !line.isUnknown {
		line.isRunning = m.scanTranscript(line.scanOffset, l.replay.offset, func(_ int64, direction protocol.Direction, message protocol.Message) bool {
			return direction != protocol.Output || message.Channel != input.Channel || !message.Has(protocol.End)
		})
		line.scanOffset, line.isUnknown = l.replay.offset, line.isRunning && string(input.Data) != "\x03"
	}
	if line.isRunning {
		return nil
	}
	return line
}

func isApproximateOutput(output protocol.Message) bool { return output.Has(protocol.Approximate) }

// inspectEcho reports whether the emulator has flagged the delivered output that follows the
// offset of l on a channel, up to the first that is no echo. isKnown is false if that is outstanding.
func (m *Machine) inspectEcho(l *leg, channelNumber uint32) (isApproximate, isKnown bool) {
	isKnown = !m.scanTranscript(l.replay.offset, m.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		if direction != protocol.Output || message.Channel != channelNumber {
			return true
		}
		isApproximate = isApproximateOutput(message)
		return !isApproximate && message.Has(protocol.Opaque)
	})
	return isApproximate, isKnown
}

// discardEditedSlot has the writes saved again if the visit's slot may have run another line.
func (m *Machine) discardEditedSlot(l *leg) {
	if l.hasDiverged && l.editing.hasUncheckedLine && l.id == m.visit.retainedLeg && m.tier == protocol.Cheap && !m.visit.isStale {
		m.visit.isUnsaved = m.visit.hasWritten
	}
}
