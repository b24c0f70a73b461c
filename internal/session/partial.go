package session

import (
	"bytes"
	"maps"
	"slices"

	"decoysplice/internal/protocol"
)

// partialComparisonLimit bounds the delivered part of an open exchange that is
// compared line by line, because that comparison is repeated.
const partialComparisonLimit = 64 << 10

// verifyPartialReply verifies the delivered part of an open exchange, and
// discards it on both sides if it matches.
func (l *leg) verifyPartialReply(c *channel) {
	if found := l.replay.mismatch; found != nil && found.channel == c {
		l.replay.mismatch = nil
	}
	l.acceptEarlyEnd(c)
	if c.lacksFrames(c.expected.messages) {
		return
	}
	c.trimExpected()
	if c.expected.isEmpty() || c.actual.isEmpty() {
		return
	}
	if c.actual.endCount == 0 {
		l.compareReply(c)
	}
	if c.expected.size > partialComparisonLimit && c.actual.dataSize > c.expected.dataSize-partialComparisonLimit {
		l.verifyLeadingLines(c, c.expected.messages)
		c.trimExpected()
	}
	l.verifyDeliveredLines(c)
}

// verifyLeadingLines discards the whole lines of prefix, the start of a long
// expected reply, on both sides if they match.
func (l *leg) verifyLeadingLines(c *channel, prefix []protocol.Message) {
	if c.lacksFrames(prefix) {
		return
	}
	counts := countLines(prefix)
	actual, actualRest, isComplete := c.actual.splitLines(counts)
	if len(counts) == 0 || !isComplete {
		return
	}
	command := c.getCommand()
	expected, expectedRest, _ := c.expected.splitLines(counts)
	if divergence := l.compareMessages(c, expected, actual); divergence != nil {
		l.replay.mismatch = &mismatch{c, divergence}
		return
	}
	c.expected, c.actual = expectedRest, actualRest
	c.restoreCommand(command)
}

// lacksFrames reports whether the follower has too few messages to match prefix. It
// saves a comparison for each message of a long reply.
func (c *channel) lacksFrames(prefix []protocol.Message) bool {
	frameCount := 0
	for index := range prefix {
		if prefix[index].Kind != protocol.KindNone && !prefix[index].Has(protocol.Stream) {
			frameCount++
		}
	}
	return len(c.actual.messages) < frameCount
}

// restoreCommand keeps the command of a reply whose start has been discarded.
func (c *channel) restoreCommand(command string) {
	if !c.expected.isEmpty() && len(command) <= partialComparisonLimit && c.expected.messages[0].Command == "" {
		c.expected.messages[0].Command = command
		c.expected.size += len(command)
	}
}

// verifyDeliveredLines handles a follower that is ahead of the attacker. Whole
// lines may differ in typed fields; an unfinished one must match exactly.
func (l *leg) verifyDeliveredLines(c *channel) {
	counts := c.countExpectedLines()
	if len(counts) == 0 {
		return
	}
	expected, expectedRest, _ := c.expected.splitLines(counts)
	actual, actualRest, complete := c.actual.splitLines(counts)
	hasRest := complete && actualRest.trimPrefix(&expectedRest)
	if !hasRest {
		return
	}
	divergence := l.compareMessages(c, expected, actual)
	if divergence != nil {
		l.replay.mismatch = &mismatch{c, divergence}
		return
	}
	c.actual = actualRest
	c.dropExpected()
}

// learnIdentifiers compares the delivered parts of open exchanges, because input
// may use an identifier from one. It reports false if l has yet to produce them.
func (l *leg) learnIdentifiers(input protocol.Message) bool {
	// A script without boundaries is one exchange, so its output is also discarded here.
	own := l.ensureChannel(input.Channel)
	if input.Has(protocol.Continue) && own.expected.endCount == 0 {
		// A database server keeps the replies of a pipeline in its buffer until it gets more input.
		if !own.expected.isEmpty() && !input.Has(protocol.Script|protocol.Stream) && !l.replay.isFlushed {
			return true
		}
		l.verifyPartialReply(own)
		if !own.expected.isEmpty() {
			return false
		}
	}
	for _, c := range l.channels {
		if !c.hasNewText {
			continue
		}
		if c.expected.endCount > 0 {
			return false
		}
		if counts := c.countLeadingLines(); len(counts) > 0 {
			actual, _, complete := c.actual.splitLines(counts)
			if !complete && c.actual.endCount == 0 {
				return false
			}
			// The verdict is left to the comparison of the whole reply.
			expected, _, _ := c.expected.splitLines(counts)
			l.compareMessages(c, expected, actual)
		}
		c.hasNewText = false
	}
	return true
}

// lineCounts holds a number of whole lines for each kind of message.
type lineCounts map[protocol.Kind]int

// countExpectedLines counts each message as one line if the reply has no stream.
// It counts nothing above partialComparisonLimit.
func (c *channel) countExpectedLines() lineCounts {
	if c.expected.size > partialComparisonLimit {
		return nil
	}
	return countLines(c.expected.messages)
}

// countLeadingLines is countExpectedLines for the messages that lie within partialComparisonLimit.
func (c *channel) countLeadingLines() lineCounts {
	size := 0
	for index, message := range c.expected.messages {
		if size += message.Size(); size > partialComparisonLimit {
			return countLines(c.expected.messages[:index])
		}
	}
	return countLines(c.expected.messages)
}

func countLines(messages []protocol.Message) lineCounts {
	hasStream := slices.ContainsFunc(messages, func(m protocol.Message) bool { return m.Has(protocol.Stream) })
	counts := lineCounts{}
	for _, message := range messages {
		if count := bytes.Count(message.Data, []byte{'\n'}); message.Has(protocol.Stream) && count > 0 {
			counts[message.Kind] += count
		} else if !hasStream && message.Kind != protocol.KindNone {
			counts[message.Kind]++
		}
	}
	return counts
}

// splitLines returns the first counts lines of the oldest exchange, without its
// End, and the rest of q. It does not modify q.
func (q *replyQueue) splitLines(counts lineCounts) (lines []protocol.Message, rest replyQueue, complete bool) {
	missing, reply := maps.Clone(counts), q.getFirstReply()
	for index, message := range q.messages {
		missingCount := missing[message.Kind]
		if index >= len(reply) || missingCount == 0 {
			rest.pushMessage(message)
			continue
		}
		length, lineCount := measureLines(message, missingCount)
		if missing[message.Kind] -= lineCount; lineCount == missingCount {
			delete(missing, message.Kind)
		}
		lines = append(lines, truncateMessage(message, length))
		if length < len(message.Data) {
			rest.pushMessage(sliceMessage(message, length))
		} else if message.Has(protocol.End) {
			rest.pushMessage(protocol.EndMarker(message.Channel))
		}
	}
	return lines, rest, len(missing) == 0
}

// measureLines returns the length of the first lineLimit lines of message, or of
// all its data if it ends fewer lines.
func measureLines(message protocol.Message, lineLimit int) (length, lineCount int) {
	if !message.Has(protocol.Stream) {
		return len(message.Data), 1
	}
	for ; lineCount < lineLimit; lineCount++ {
		index := bytes.IndexByte(message.Data[length:], '\n')
		if index < 0 {
			return len(message.Data), lineCount
		}
		length += index + 1
	}
	return length, lineCount
}

// truncateMessage returns the first length data bytes of message, without End.
func truncateMessage(message protocol.Message, length int) protocol.Message {
	message.Data, message.Flags = message.Data[:length], message.Flags&^protocol.End
	message.Fields = slices.DeleteFunc(slices.Clone(message.Fields), func(f protocol.Field) bool { return f.Offset+f.Length > length })
	return message
}

// isAwaitingControlOutput reports whether the follower has yet to produce an
// output without data that the attacker received in c's open exchange.
func (c *channel) isAwaitingControlOutput() bool {
	if c.actual.endCount > 0 || c.actual.size >= followerQueueLimit {
		return false
	}
	return slices.ContainsFunc(c.expected.messages, func(expected protocol.Message) bool {
		isControl := expected.Kind != protocol.KindNone && len(expected.Data) == 0 && !expected.Has(protocol.Stream)
		return isControl && !slices.ContainsFunc(c.actual.messages, func(actual protocol.Message) bool { return actual.Kind == expected.Kind })
	})
}
