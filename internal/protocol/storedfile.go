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
	const pieceSize = 255 - len(storedFilePrefix)
	for piece := range slices.Chunk([]byte(file.Path+"\x00"+file.Content+"\x00"), pieceSize) {
		message.Fields = append(message.Fields, Field{Offset: len(message.Data), Type: storedFilePrefix + string(piece)})
	}
}

// ListStoredFiles returns the arguments of AddStoredFile for messages.
func ListStoredFiles(messages ...Message) (files []StoredFile) {
	var joined strings.Builder
	for _, message := range messages {
		for _, field := range message.Fields {
			if piece, found := strings.CutPrefix(field.Type, storedFilePrefix); found && joined.Len() < StoredFileSizeLimit {
				joined.WriteString(piece)
			}
		}
	}
	if joined.Len() == 0 {
		return nil
	}
	for parts := strings.Split(joined.String(), "\x00"); len(parts) > 2 && len(files) < MaxFieldCount/2; parts = parts[2:] {
		files = append(files, StoredFile{Path: parts[0], Content: parts[1]})
	}
	return files
}
