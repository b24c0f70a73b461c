package protocol

import (
	"slices"
	"strings"
)

// A replay would store a later clock in a file. An emulator therefore adds such files
// to the end of a reply, as empty Fields, and a barrier writes them to the slot.

const storedFilePrefix = "stored_file="

// StoredFileSizeLimit bounds the paths and contents of one message.
const StoredFileSizeLimit = 64 << 10

// StoredFile is a text file whose content depends on the time.
type StoredFile struct{ Path, Content string }

// AddStoredFile requires that file has no NUL byte.
func AddStoredFile(message *Message, file StoredFile) {
	appendFieldText(message, storedFilePrefix, file.Path+"\x00"+file.Content+"\x00")
}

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

// ListStoredFiles returns the arguments of AddStoredFile for messages.
func ListStoredFiles(messages ...Message) (files []StoredFile) {
	joined := joinFieldText(storedFilePrefix, StoredFileSizeLimit, messages...)
	if joined == "" {
		return nil
	}
	for parts := strings.Split(joined, "\x00"); len(parts) > 2 && len(files) < MaxFieldCount/2; parts = parts[2:] {
		files = append(files, StoredFile{Path: parts[0], Content: parts[1]})
	}
	return files
}
