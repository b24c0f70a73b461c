package protocol

import (
	"slices"
	"strings"
)

// appendFieldText stores text in the Types of empty Fields, each of which starts with prefix.
func appendFieldText(message *Message, prefix, text string) {
	for piece := range slices.Chunk([]byte(text), 255-len(prefix)) {
		message.Fields = append(message.Fields, Field{Offset: len(message.Data), Type: prefix + string(piece)})
	}
}

// joinFieldText reverses appendFieldText. It ignores the Fields that start after sizeLimit bytes.
func joinFieldText(prefix string, sizeLimit int, messages ...Message) string {
	var joined strings.Builder
	for _, message := range messages {
		for _, field := range message.Fields {
			if piece, found := strings.CutPrefix(field.Type, prefix); found && joined.Len() < sizeLimit {
				joined.WriteString(piece)
			}
		}
	}
	return joined.String()
}
