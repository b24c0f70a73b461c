package shell

import (
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"decoysplice/internal/protocol/shell"
)

// Opcodes of terminal modes (RFC 4254, section 8, and RFC 8160).
const modeErase, modeUTF8 = 3, 42

// findMode returns the value of opcode in the encoded terminal modes, or else defaultValue.
func findMode(modes []byte, opcode byte, defaultValue uint32) uint32 {
	const entrySize = 5
	value := defaultValue
	for ; len(modes) >= entrySize && modes[0] != 0; modes = modes[entrySize:] {
		if modes[0] == opcode {
			value = binary.BigEndian.Uint32(modes[1:])
		}
	}
	return value
}

// insertCanonicalKey appends key to partialLine as text.
func (t *terminal) insertCanonicalKey(key byte) (echo string) {
	const lineSizeLimit = 4095
	if len(t.partialLine) < lineSizeLimit {
		t.partialLine = append(t.partialLine, key)
	}
	if shell.IsControlKey(rune(key)) && key != '\t' { // ECHOCTL
		return string([]byte{'^', key ^ 0x40})
	}
	return string([]byte{key})
}

// findLastCharacter returns an index in partialLine, which must not be empty.
func (t *terminal) findLastCharacter() int {
	index := len(t.partialLine) - 1
	for t.isUTF8 && index > 0 && !utf8.RuneStart(t.partialLine[index]) {
		index--
	}
	return index
}

// eraseCharacters removes the last characters of partialLine while match accepts their first bytes.
func (t *terminal) eraseCharacters(match func(byte) bool) (echo string) {
	count := 0
	for ; len(t.partialLine) > 0 && match(t.partialLine[t.findLastCharacter()]); count++ {
		t.partialLine = t.partialLine[:t.findLastCharacter()]
	}
	return strings.Repeat("\b \b", count)
}

// isWordByte is the test of Linux for Ctrl-W, which assumes Latin-1.
func isWordByte(character byte) bool {
	lowercase := character | 0x20
	return character == '_' || '0' <= character && character <= '9' || 'a' <= lowercase && lowercase <= 'z' || lowercase >= 0xe0 && lowercase != 0xf7
}

// applyControlKey handles the keys of canonical mode whose echo is approximate.
func (t *terminal) applyControlKey(key byte) (echo string) {
	t.channel.session.system.EscalateUnless(false)
	switch key {
	case '\x15': // Ctrl-U
		return t.eraseCharacters(func(byte) bool { return true })
	case '\x17': // Ctrl-W
		return t.eraseCharacters(func(character byte) bool { return !isWordByte(character) }) + t.eraseCharacters(isWordByte)
	case '\x16': // Ctrl-V
		t.isQuoted = true
	case '\x12': // Ctrl-R only reprints the line.
	case '\x11', '\x13', '\x1a', '\x1c': // There is no flow control, SIGTSTP or SIGQUIT, and a replay omits these keys.
	default:
		return t.insertCanonicalKey(key)
	}
	return ""
}
