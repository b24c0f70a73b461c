package wire

import (
	"bytes"

	"decoysplice/internal/protocol"
)

// ReplaceLines presents each line of data to replace as a text value, without
// its line ending. It returns data itself if no line changes.
func ReplaceLines(data []byte, replace func(protocol.Value) []byte) []byte {
	var result []byte
	offset, copiedSize, changed := 0, 0, false
	for line := range bytes.Lines(data) {
		text := bytes.TrimRight(line, "\r\n")
		if replacement := replace(protocol.Value{Name: protocol.ValueText, Data: text}); !bytes.Equal(replacement, text) {
			result = append(append(result, data[copiedSize:offset]...), replacement...)
			copiedSize, changed = offset+len(text), true
		}
		offset += len(line)
	}
	if !changed {
		return data
	}
	return append(result, data[copiedSize:]...)
}
