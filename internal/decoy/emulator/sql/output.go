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
	// keptCount is the number of messages at the last call of Keep.
	keptCount int
}

// Append buffers message.
func (o *Output) Append(message protocol.Message) {
	o.messages, o.size = append(o.messages, message), o.size+message.Size()
}

// Keep excludes the buffered messages from a later Refuse.
func (o *Output) Keep() { o.keptCount = len(o.messages) }

// Refuse discards the messages since Keep, and sets Unsupported on the first message that Flush returns.
func (o *Output) Refuse() { o.messages, o.isUnsupported = o.messages[:o.keptCount], true }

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
