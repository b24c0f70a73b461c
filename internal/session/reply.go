package session

import (
	"bytes"
	"slices"

	"decoysplice/internal/protocol"
)

// replyQueue is a FIFO of one channel's output, which may span several exchanges.
type replyQueue struct {
	messages []protocol.Message
	size     int // sum of Message.Size
	dataSize int // sum of len(Message.Data)
	endCount int
}

func newReplyQueue(messages []protocol.Message) replyQueue {
	q := replyQueue{messages: messages}
	for _, message := range messages {
		q.updateCounts(message, 1)
	}
	return q
}

func (q *replyQueue) isEmpty() bool { return len(q.messages) == 0 }

func (q *replyQueue) pushMessage(message protocol.Message) {
	q.messages = append(q.messages, message)
	q.updateCounts(message, 1)
}

func (q *replyQueue) updateCounts(message protocol.Message, sign int) {
	q.size += sign * message.Size()
	q.dataSize += sign * len(message.Data)
	if message.Has(protocol.End) {
		q.endCount += sign
	}
}

// getFirstReply returns the queued messages of the oldest exchange.
func (q *replyQueue) getFirstReply() []protocol.Message {
	if q.endCount == 0 {
		return q.messages
	}
	return q.messages[:1+slices.IndexFunc(q.messages, func(m protocol.Message) bool { return m.Has(protocol.End) })]
}

// dropMessages removes the first messageCount messages.
func (q *replyQueue) dropMessages(messageCount int) {
	for _, message := range q.messages[:messageCount] {
		q.updateCounts(message, -1)
	}
	clear(q.messages[:messageCount])
	if messageCount == len(q.messages) {
		q.messages = q.messages[:0]
	} else {
		q.messages = q.messages[messageCount:]
	}
}

// trimPrefix removes prefix from the oldest exchange, if that starts with
// exactly those bytes. prefix must not end an exchange.
func (q *replyQueue) trimPrefix(prefix *replyQueue) bool {
	if q.dataSize < prefix.dataSize {
		return false
	}
	reply := slices.Clone(q.getFirstReply())
	later := q.messages[len(reply):]
	for _, expected := range prefix.messages {
		var matched bool
		if reply, matched = trimMessage(reply, expected); !matched {
			return false
		}
	}
	*q = newReplyQueue(slices.Concat(reply, later))
	return true
}

// trimMessage removes expected from reply, in place. Streams are matched per
// kind and across message boundaries; other messages are matched in order.
func trimMessage(reply []protocol.Message, expected protocol.Message) ([]protocol.Message, bool) {
	if expected.Kind == protocol.KindNone {
		return reply, true
	}
	if !expected.Has(protocol.Stream) {
		index := slices.IndexFunc(reply, func(m protocol.Message) bool {
			return m.Kind != protocol.KindNone && !m.Has(protocol.Stream)
		})
		// Stream data that precedes the match was never delivered, and could
		// not follow it without being reordered.
		if index < 0 || slices.ContainsFunc(reply[:index], func(m protocol.Message) bool { return len(m.Data) > 0 }) ||
			reply[index].Kind != expected.Kind || !bytes.Equal(reply[index].Data, expected.Data) {
			return nil, false
		}
		return removeMessage(reply, index), true
	}
	for data := expected.Data; len(data) > 0; {
		index := slices.IndexFunc(reply, func(m protocol.Message) bool { return m.Kind == expected.Kind })
		if index < 0 {
			return nil, false
		}
		actual := &reply[index]
		length := min(len(data), len(actual.Data))
		if !bytes.Equal(data[:length], actual.Data[:length]) {
			return nil, false
		}
		data = data[length:]
		if length == len(actual.Data) {
			reply = removeMessage(reply, index)
		} else {
			*actual = sliceMessage(*actual, length)
		}
	}
	return reply, true
}

// removeMessage deletes reply[index] but keeps its End flag.
func removeMessage(reply []protocol.Message, index int) []protocol.Message {
	switch {
	case reply[index].Has(protocol.End):
		reply[index] = protocol.EndMarker(reply[index].Channel)
		return reply
	case index == 0:
		return reply[1:]
	default:
		return slices.Delete(reply, index, index+1)
	}
}

// sliceMessage returns message without its first length data bytes.
func sliceMessage(message protocol.Message, length int) protocol.Message {
	fields := message.Fields
	message.Data, message.Fields = message.Data[length:], nil
	for _, field := range fields {
		if field.Offset -= length; field.Offset >= 0 {
			message.Fields = append(message.Fields, field)
		}
	}
	return message
}
