package sql

import "decoysplice/internal/protocol"

// maxBufferedSize bounds the output that one input can cause, apart from the
// result that crosses the limit.
const maxBufferedSize = 1 << 20

// Output buffers a reply. Nothing is sent before the whole reply is known, so
// that an unsupported statement escalates before the attacker sees any of it.
type Output struct {
	messages      []protocol.Message
	size          int
	isUnsupported bool
}

// Append buffers message.
func (o *Output) Append(message protocol.Message) {
	o.messages, o.size = append(o.messages, message), o.size+message.Size()
}

// MarkUnsupported sets Unsupported on the first message that Flush returns.
func (o *Output) MarkUnsupported() { o.isUnsupported = true }

// MarkEnd sets End on the last buffered message.
func (o *Output) MarkEnd() { o.messages[len(o.messages)-1].Flags |= protocol.End }

// IsFull reports whether the buffer has reached its limit.
func (o *Output) IsFull() bool { return o.size >= maxBufferedSize }

// Flush empties the buffer and returns its messages.
func (o *Output) Flush() []protocol.Message {
	messages := o.messages
	if len(messages) > 0 {
		if o.isUnsupported {
			messages[0].Flags |= protocol.Unsupported
		}
		*o = Output{}
	}
	return messages
}
