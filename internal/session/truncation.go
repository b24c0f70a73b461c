package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// Once the attacker has stopped reading a channel, each decoy ends a long output at
// another byte, and its program with another status. Only the start of that reply is verified.

// unreadTextLimit is below the output that shell.DeferCloses permits after a close.
const unreadTextLimit = 128 << 10

// unreadState describes the open exchange of a channel at a follower's offset.
type unreadState struct {
	isClosed bool
	// size counts the text since the close.
	size int
	// excessSize counts the end of that text, past unreadTextLimit, that the follower is expected to produce.
	excessSize int
}

func (e *environment) isReaderClose(input protocol.Message) bool {
	kinds := e.semantics.GetChannelKinds()
	return input.Kind != protocol.KindNone && (input.Kind == kinds.Close || input.Kind == kinds.CloseOutput)
}

// truncateOutput returns what l must produce of output, the entry at its offset. An
// unfinished reply stays whole, since l may have to continue it.
func (rp *replayer) truncateOutput(l *leg, output protocol.Message) (_ protocol.Message, isTruncated bool) {
	u := &l.replay.ensureProgress(output.Channel).unread
	if u.size <= unreadTextLimit || rp.exchanges.isUnfinishedAt(output.Channel, l.replay.offset) {
		if u.size > unreadTextLimit && output.Has(protocol.Stream) {
			u.excessSize += len(output.Data)
		} else if u.isClosed && output.Has(protocol.Stream) {
			u.size += len(output.Data)
		}
		return output, false
	}
	u.dropExcess(&l.ensureChannel(output.Channel).expected, u.excessSize)
	return protocol.Message{Channel: output.Channel, Command: output.Command, Flags: output.Flags & (protocol.End | protocol.Persistent)}, true
}

// acceptEarlyEnd lets a reply of l end within the excess text of c's unfinished exchange.
func (l *leg) acceptEarlyEnd(c *channel) {
	for index := range l.replay.channels {
		if p := &l.replay.channels[index]; p.number == c.number && p.unread.excessSize > 0 && c.actual.endCount > 0 {
			p.unread.dropExcess(&c.expected, measureText(c.expected.messages)-measureText(c.actual.messages))
		}
	}
}

func measureText(messages []protocol.Message) (size int) {
	for _, message := range messages {
		if message.Has(protocol.Stream) {
			size += len(message.Data)
		}
	}
	return size
}

// dropExcess removes up to size bytes of excess text from the end of expected.
func (u *unreadState) dropExcess(expected *replyQueue, size int) {
	if size = min(size, u.excessSize); size <= 0 {
		return
	}
	u.excessSize -= size
	messages := expected.messages
	for index := len(messages) - 1; index >= 0 && size > 0; index-- {
		if output := messages[index]; output.Has(protocol.Stream) && len(output.Data) > size {
			messages[index], size = truncateMessage(output, len(output.Data)-size), 0
		} else if output.Has(protocol.Stream) {
			messages, size = slices.Delete(messages, index, index+1), size-len(output.Data)
		}
	}
	*expected = newReplyQueue(messages)
}

func (list exchangeList) isUnfinishedAt(channelNumber uint32, offset int64) bool {
	x := list.findOldestExchange(channelNumber)
	return x != nil && x.inputOffset <= offset
}

// dropUnreadOutput shortens the follower's oldest reply to the expected one, which is truncated.
func (c *channel) dropUnreadOutput() {
	sizes := map[protocol.Kind]int{}
	for _, output := range c.expected.getFirstReply() {
		sizes[output.Kind] += len(output.Data)
	}
	var kept []protocol.Message
	reply := c.actual.getFirstReply()
	for _, output := range reply {
		size, isExpected := sizes[output.Kind]
		if size = min(size, len(output.Data)); size > 0 || isExpected && output.Kind != protocol.KindNone && !output.Has(protocol.Stream) {
			kept, sizes[output.Kind] = append(kept, truncateMessage(output, size)), sizes[output.Kind]-size
		}
		if output.Has(protocol.End) {
			kept = append(kept, protocol.EndMarker(c.number))
		}
	}
	c.actual = newReplyQueue(append(kept, c.actual.messages[len(reply):]...))
}
