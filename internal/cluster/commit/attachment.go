package commit

import "slices"

// Attachments are encoded as their count, and then each one's id, whether it is new, and if so its data.

func appendAttachments(buffer []byte, sent, attachments []Attachment) []byte {
	buffer = appendNumbers(buffer, uint64(len(attachments)))
	for _, attachment := range attachments {
		index := slices.IndexFunc(sent, func(other Attachment) bool { return other.ID == attachment.ID })
		if buffer = appendNumbers(buffer, attachment.ID, encodeBoolean(index < 0)); index < 0 {
			buffer = appendBytes(buffer, attachment.Data)
		} else if index == 0 { // In a queue, each search ends at once.
			sent = sent[1:]
		}
	}
	return buffer
}

// readAttachments does not modify previous.
func readAttachments(input *reader, previous map[uint64][]byte) (attachments map[uint64][]byte) {
	count := input.readNumber()
	if count > 0 {
		attachments = make(map[uint64][]byte, min(count, uint64(len(input.data))))
	}
	for ; count > 0 && input.err == nil; count-- {
		if id, isNew := input.readNumber(), input.readNumber() != 0; isNew {
			attachments[id] = slices.Clone(input.readBytes())
		} else {
			attachments[id] = previous[id]
		}
	}
	return attachments
}
