package session

import "decoysplice/internal/protocol/shell"

// markKey sets readline's mark, which changes no text and has no echo.
const markKey = 0

// feedKey passes key to the editor of l, and appends to keys what a slot gets instead if the emulator's echo is
// approximate. Those keys cannot run, complete or suspend anything. The line is retyped if isAtPrompt.
func (l *editedLine) feedKey(keys []byte, key byte, isAtPrompt bool) (extendedKeys []byte, command string) {
	before := l.editor
	replacement := []byte{key}
	switch isControl := shell.IsControlKey(rune(key)); {
	case shell.IsTerminalKey(rune(key)) && !before.IsQuoted:
		if key != '\x03' {
			replacement = nil
		}
	case !isAtPrompt || before.InPaste:
	case isCompletionKey(&before, key):
		key, replacement[0] = '\a', '\a' // The emulator only rings the bell, as readline does for this key.
	case before.IsQuoted && isControl || before.IgnoresKey(key):
		replacement[0] = markKey
	case before.InSequence && key < ' ' && key != '\r' && key != '\n':
		replacement = []byte{markKey, key} // The editor abandons the sequence.
	}
	command, _ = l.editor.Feed(key)
	return append(keys, replacement...), command
}
