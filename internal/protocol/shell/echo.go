package shell

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// MeasureLineEcho returns the number of messages that precede readline's acceptance of a line
// in a terminal's reply, and the offset of that in the next message. Both are 0 if reply has none.
func MeasureLineEcho(reply []protocol.Message) (messageCount, offset int) {
	index := slices.IndexFunc(reply, func(output protocol.Message) bool { return bytes.Contains(output.Data, []byte(acceptMark)) })
	if index < 0 {
		return 0, 0
	}
	return index, bytes.Index(reply[index].Data, []byte(acceptMark))
}
