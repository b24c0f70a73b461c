package shell

import "strings"

const (
	pasteStart, pasteEnd = "\x1b[200~", "\x1b[201~"
	// clearKeys empty the line of readline, or the unfinished one of the line discipline.
	clearKeys = "\x05\x15"
	// clearQueuedKeys also clear what the line discipline has queued for readline, such as the start of
	// a paste. It queues the quoted keys at Ctrl-D. If readline reads them first, it inserts and clears them.
	clearQueuedKeys = clearKeys + pasteEnd + "\x16\x05\x16\x15\x04" + clearKeys
)

// IsTerminalKey reports whether a terminal consumes key even at a prompt, for a signal or for flow control.
func IsTerminalKey(key rune) bool { return strings.ContainsRune("\x03\x11\x13\x1a\x1c", key) }

// quoteKeys returns keys for which readline inserts text, whether or not they pass through the
// line discipline. It leaves unquotedKeys as they are. No keys can insert one that IsTerminalKey.
func quoteKeys(text, unquotedKeys string) string {
	var keys []byte
	for _, key := range []byte(text) {
		if IsControlKey(rune(key)) && strings.IndexByte(unquotedKeys, key) < 0 {
			// Backspace erases keyLeft in the line discipline, and else the keyQuote that readline has inserted.
			keys = append(keys, keyQuote, keyQuote, keyQuote, key, keyLeft, keyBackspace, keyLineEnd)
		} else {
			keys = append(keys, key)
		}
	}
	return string(keys)
}

// buildRedisplayKeys returns the keys that make readline display the text at the end of typed. It would
// otherwise insert that text and the sentinel as one, which has another echo inside a line.
func buildRedisplayKeys(typed string) []byte {
	if index := strings.LastIndexFunc(typed, IsControlKey); index < 0 || index == len(typed)-1 || strings.HasSuffix(typed, pasteEnd) {
		return nil
	}
	return []byte{0} // set-mark has no echo
}
