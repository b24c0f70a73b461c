package session

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// A slot's readline can complete a word, or recall another line than the emulator did. If the
// attacker has seen the emulator's result, a slot must run that line, or it would diverge.

// editedLine follows the line that the shell emulator edits on one terminal.
type editedLine struct {
	editor shell.LineEditor
	// isRunning is set from a command until its prompt, which is not before the transcript offset scanOffset.
	isRunning  bool
	scanOffset int64
	// isUnknown is set once keys have reached a running command, which may have left them to a prompt.
	// Only the emulator's reports identify the later lines.
	isUnknown     bool
	hasControlKey bool
	// hasReplacedKey is set if the follower was sent other keys for the line, or approximate ones after Ctrl-C.
	hasReplacedKey bool
	reports        reportCursor
}

// reportCursor reads a terminal's protocol.EditedLine reports ahead of a follower.
type reportCursor struct {
	// keyCount is the key offset of the follower.
	keyCount int64
	// latest is the last report before the transcript offset scanOffset.
	latest     protocol.EditedLine
	scanOffset int64
}

// editingState is that of a full follower.
type editingState struct {
	lines map[uint32]*editedLine
}

// reproduceEditing returns what the full follower l is sent for input, a terminal's keys.
func (l *leg) reproduceEditing(input protocol.Message) protocol.Message {
	line := l.findEditedLine(input)
	line.reports.keyCount += int64(len(input.Data))
	if line.isUnknown {
		return l.reproduceReportedLine(line, input)
	}
	if line.isRunning {
		return input
	}
	var keys []byte
	var command string
	var metaKeys metaKeyFinder
	for _, key := range input.Data {
		line.hasControlKey = line.hasControlKey || shell.IsControlKey(rune(key)) && !input.Has(protocol.Submit)
		metaKeys.observeKey(&line.editor, key, len(keys))
		keys, command = line.feedKey(keys, key, true)
	}
	if (!slices.Equal(keys, input.Data) || hasEditAfterInterrupt(keys)) && l.hasApproximateEcho(input.Channel) {
		input.Data, line.hasReplacedKey = keys, true
	}
	if len(metaKeys.indexes) > 0 {
		if l.hasSingleByteEcho(input.Channel) {
			input.Data, line.hasReplacedKey = metaKeys.quoteKeys(keys), true
		}
	}
	if !input.Has(protocol.Submit) {
		return input
	}
	if line.hasControlKey && !input.Has(protocol.Translated) &&
		(l.hasApproximateEcho(input.Channel) || line.hasReplacedKey || slices.ContainsFunc(l.ensureChannel(input.Channel).expected.messages, isApproximateOutput)) {
		input.Command, input.Flags = command, input.Flags|protocol.Translated
	}
	line.isRunning, line.scanOffset, line.hasControlKey, line.hasReplacedKey = true, l.replay.offset, false, false
	return markPromptLine(input)
}

// hasEditAfterInterrupt reports whether a control key follows Ctrl-C in keys. Only the first output of a reply
// is flagged as Approximate. That is then the echo of Ctrl-C, which a follower matches even if its next line differs.
func hasEditAfterInterrupt(keys []byte) bool {
	_, laterKeys, _ := bytes.Cut(keys, []byte{'\x03'})
	return bytes.ContainsFunc(laterKeys, shell.IsControlKey)
}

// markPromptLine tells a slot that a prompt has built the Command of input, if that is an edited line or a substitute.
func markPromptLine(input protocol.Message) protocol.Message {
	if input.Has(protocol.Translated) {
		input.Flags |= protocol.Approximate
	}
	return input
}

// reproduceReportedLine is reproduceEditing for a line that isUnknown.
func (l *leg) reproduceReportedLine(line *editedLine, input protocol.Message) protocol.Message {
	report, endOffset := l.findNextReport(&line.reports, input.Channel), line.reports.keyCount
	var keys []byte
	var metaKeys metaKeyFinder
	isReported, isLineStart := false, len(line.editor.Line) == 0
	for index, key := range input.Data {
		offset := endOffset - int64(len(input.Data)-index)
		isAtPrompt := report.StartOffset <= offset && offset < report.EndOffset
		line.hasControlKey = (line.hasControlKey || shell.IsControlKey(rune(key))) && !input.Has(protocol.Submit)
		if isAtPrompt && !isReported { // A command has read the earlier keys.
			metaKeys = metaKeyFinder{}
		}
		metaKeys.observeKey(&line.editor, key, len(keys))
		keys, _ = line.feedKey(keys, key, isAtPrompt)
		isReported = isReported || isAtPrompt
	}
	if !slices.Equal(keys, input.Data) && (isReported || l.hasApproximateEcho(input.Channel)) {
		input.Data = keys
	}
	if len(metaKeys.indexes) > 0 {
		if l.hasSingleByteEcho(input.Channel) {
			input.Data = metaKeys.quoteKeys(keys)
		} else if isReported && (isLineStart || line.hasControlKey) { // The line discipline joins other keys to the text before them.
			input.Data = metaKeys.replaceKeys(keys)
		}
	}
	if input.Has(protocol.Submit) && !input.Has(protocol.Translated) && report.EndOffset == endOffset {
		input.Command, input.Flags = report.Text, input.Flags|protocol.Translated
	}
	return markPromptLine(input)
}

// findNextReport returns the first report that includes or follows the last key of l, or else an earlier one.
func (l *leg) findNextReport(cursor *reportCursor, channelNumber uint32) protocol.EditedLine {
	size := l.options.Transcript.Size()
	isAtEnd := l.scanTranscript(max(cursor.scanOffset, l.replay.offset), size, func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		if cursor.scanOffset = offset; cursor.latest.EndOffset >= cursor.keyCount {
			return false
		}
		if report, found := protocol.GetEditedLine(message); found && direction == protocol.Output && message.Channel == channelNumber {
			cursor.latest = report
		}
		return true
	})
	if isAtEnd {
		cursor.scanOffset = size
	}
	return cursor.latest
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

// findEditedLine returns the state of the terminal of input. Unless that isRunning, a prompt reads input.
func (l *leg) findEditedLine(input protocol.Message) *editedLine {
	if l.editing.lines == nil {
		l.editing.lines = map[uint32]*editedLine{}
	}
	line := l.editing.lines[input.Channel]
	if line == nil {
		line = &editedLine{}
		line.editor.LoadHistory(l.savedHistories[input.Channel])
		l.editing.lines[input.Channel] = line
	}
	if line.isRunning && !line.isUnknown {
		line.isRunning = l.scanTranscript(line.scanOffset, l.replay.offset, func(_ int64, direction protocol.Direction, message protocol.Message) bool {
			return direction != protocol.Output || message.Channel != input.Channel || !message.Has(protocol.End)
		})
		line.scanOffset, line.isUnknown = l.replay.offset, line.isRunning && string(input.Data) != "\x03"
	}
	return line
}

func isApproximateOutput(output protocol.Message) bool { return output.Has(protocol.Approximate) }

// hasApproximateEcho reports whether the emulator has flagged the delivered output that follows the
// offset of l on a channel, up to the first that is no echo.
func (l *leg) hasApproximateEcho(channelNumber uint32) (isApproximate bool) {
	l.scanTranscript(l.replay.offset, l.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		if direction != protocol.Output || message.Channel != channelNumber {
			return true
		}
		isApproximate = isApproximateOutput(message)
		return !isApproximate && message.Has(protocol.Opaque)
	})
	return isApproximate
}
