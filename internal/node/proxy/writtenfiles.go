package proxy

import (
	"crypto/sha256"
	"fmt"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// recordWrittenFiles moves the files that an emulator has reported from output, which is being delivered, to the log.
func (e *effects) recordWrittenFiles(output *protocol.Message) {
	for _, file := range protocol.TakeWrittenFiles(output) {
		change := event.FileChange{
			Origin: event.Origin{SessionID: e.binding.SessionID}, Path: file.Path, Size: file.Size,
			Mode: fmt.Sprintf("%04o", file.Mode), IsDeleted: file.IsDeleted, IsEmulated: true,
		}
		if content := []byte(file.Content); int64(len(content)) == file.Size {
			change.SHA256 = fmt.Sprintf("%x", sha256.Sum256(content))
			for _, chunk := range change.SplitContent(content) {
				e.Record(chunk)
			}
		} else {
			change.Omission = "it exceeds an emulator's limit"
		}
		e.Record(change)
	}
}
