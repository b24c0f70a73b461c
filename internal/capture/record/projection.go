package record

import "decoysplice/internal/protocol"

// Projection names a reduction of records that a node applies before it sends
// them, so that a consumer of the whole log receives only what it uses.
type Projection string

const (
	// ProjectActivity keeps events, single keys, and the inputs that have a Command, without their Data.
	ProjectActivity Projection = "activity"
	// ProjectUploads keeps every sequence number, but empties the payload of
	// outputs longer than maxProjectedOutputSize.
	ProjectUploads Projection = "uploads"
)

// maxProjectedOutputSize exceeds the size of an SFTP reply with the longest handle.
const maxProjectedOutputSize = 512

func isLongOutput(entry Record) bool {
	return entry.Type == Output && len(entry.Payload) > maxProjectedOutputSize
}

// keepsBatch reports whether batch can be sent without a copy, as most uploads can.
func (p Projection) keepsBatch(batch Batch) bool {
	if p != ProjectUploads {
		return p == ""
	}
	for entry := range batch.Records() {
		if isLongOutput(entry) {
			return false
		}
	}
	return true
}

func (p Projection) appendRecord(batch Batch, entry Record) Batch {
	switch {
	case p == ProjectActivity && entry.Type == Input:
		message, err := entry.DecodeMessage()
		if err == nil && message.IsKeystroke() {
			break
		}
		if err != nil || message.Command == "" || protocol.HasGuessedCommand(message) {
			return batch
		}
		message.Data, message.Fields = nil, nil
		entry.Payload = protocol.AppendMessage(nil, message)
	case p == ProjectActivity && entry.Type != Event:
		return batch
	case p == ProjectUploads && isLongOutput(entry):
		entry.Payload = nil
	}
	return Append(batch, entry)
}
