package session

import "decoysplice/internal/protocol"

// Once the attacker has stopped reading a channel, each decoy ends a long output at
// another byte, and its program with another status. Only the start of that reply is verified.

// unreadTextLimit is below the output that shell.DeferCloses permits after a close.
const unreadTextLimit = 128 << 10

// unreadState describes the open exchange of a channel at a follower's offset.
type unreadState struct {
	isClosed bool
	// size counts the text since the close.
	size int
}

func (m *Machine) isReaderClose(input protocol.Message) bool {
	kinds := m.policy.GetChannelKinds()
	return input.Kind != protocol.KindNone && (input.Kind == kinds.Close || input.Kind == kinds.CloseOutput)
}

// truncateOutput returns what l must produce of output, the entry at its offset. An
// unfinished reply stays whole, since l may have to continue it.
func (m *Machine) truncateOutput(l *leg, output protocol.Message) (_ protocol.Message, isTruncated bool) {
	u := &l.replay.ensureProgress(output.Channel).unread
	if u.size <= unreadTextLimit || m.isUnfinishedAt(output.Channel, l.replay.offset) {
		if u.isClosed && output.Has(protocol.Stream) {
			u.size += len(output.Data)
		}
		return output, false
	}
	marker := protocol.Message{Channel: output.Channel, Command: output.Command, Flags: output.Flags & (protocol.End | protocol.Persistent)}
	for _, file := range protocol.ListStoredFiles(output) {
		protocol.AddStoredFile(&marker, file)
	}
	return marker, true
}

func (m *Machine) isUnfinishedAt(channelNumber uint32, offset int64) bool {
	x := m.findOldestExchange(channelNumber)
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
