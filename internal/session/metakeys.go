package session

import (
	"slices"
	"unicode/utf8"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// The emulator inserts each non-ASCII byte. In a single-byte locale, readline does so only
// if the byte arrives together with inserted text before it. Any other is a Meta key.

const (
	quoteKey = '\x16'
	// placeholderKey replaces a Meta key in a line that is retyped. The line discipline would consume quoteKey.
	placeholderKey = '?'
)

// metaKeyFinder locates the Meta keys among those that a slot gets for one input.
type metaKeyFinder struct {
	indexes     []int
	isInserting bool
}

// observeKey precedes editor.Feed. index is the position of key among the slot's keys.
func (f *metaKeyFinder) observeKey(editor *shell.LineEditor, key byte, index int) {
	switch {
	case editor.IsQuoted || editor.InPaste || editor.InSequence || shell.IsControlKey(rune(key)):
		f.isInserting = false
	case key < utf8.RuneSelf:
		f.isInserting = true
	case !f.isInserting:
		f.indexes = append(f.indexes, index)
	}
}

// quoteKeys returns keys with quoteKey, which has no echo at a prompt, before each Meta key.
func (f *metaKeyFinder) quoteKeys(keys []byte) (quoted []byte) {
	start := 0
	for _, index := range f.indexes {
		quoted, start = append(append(quoted, keys[start:index]...), quoteKey), index
	}
	return append(quoted, keys[start:]...)
}

// replaceKeys returns keys with placeholderKey instead of each Meta key.
func (f *metaKeyFinder) replaceKeys(keys []byte) []byte {
	keys = slices.Clone(keys)
	for _, index := range f.indexes {
		keys[index] = placeholderKey
	}
	return keys
}

// hasSingleByteEcho reports whether the next non-ASCII echo after the offset of l is
// that of an emulator's prompt in a single-byte locale.
func (l *leg) hasSingleByteEcho(channelNumber uint32) (found bool) {
	l.scanTranscript(l.replay.offset, l.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		if direction != protocol.Output || message.Channel != channelNumber {
			return true
		}
		found = protocol.IsSingleByteEcho(message)
		return !found && message.Has(protocol.Opaque) && shell.IsASCII(string(message.Data))
	})
	return found
}
