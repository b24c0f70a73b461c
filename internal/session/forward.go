package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// hasAnsweredForward reports whether follower l has produced the expected output of a forwarded connection, or
// has ended that. It discards input until it has connected, and attributes each request to its latest input.
func (l *leg) hasAnsweredForward(channelNumber uint32) bool {
	measureOutput := func(messages []protocol.Message) (size int) {
		for _, message := range messages {
			if size += len(message.Data); message.Kind != protocol.KindNone && !message.Has(protocol.Stream) {
				size++
			}
		}
		return size
	}
	c, eofKind := l.ensureChannel(channelNumber), l.semantics.GetChannelKinds().EOF
	return l.ended || measureOutput(c.actual.messages) >= measureOutput(c.expected.messages) ||
		slices.ContainsFunc(c.actual.messages, func(output protocol.Message) bool { return output.Kind == eofKind || output.Has(protocol.End) })
}

// isEmulatedForward reports whether input, the entry at the offset of l, went to a cheap decoy on a forwarded connection.
// Once that has answered, it has reported the egress too, and the replay is protocol.Repeated.
func (rp *replayer) isEmulatedForward(l *leg, input protocol.Message) bool {
	isOwnForward := func(p channelProgress) bool { return p.isForward && p.number == input.Channel }
	return rp.tier != protocol.Full && (l.startsForward(input) || slices.ContainsFunc(l.replay.channels, isOwnForward))
}

// isForwardAnswered reports whether the primary has taken input, the entry of a forwarded connection at the offset of l.
// Data needs no reply. But an open, or data that the primary may have refused, is not answered by another channel's output.
func (rp *replayer) isForwardAnswered(l *leg, input protocol.Message) (isAnswered bool) {
	isRefused := slices.ContainsFunc(rp.exchanges, func(x *exchange) bool { return x.channel == input.Channel && x.unsupported })
	if !isRefused && !l.startsForward(input) {
		return l.replay.offset < rp.repliedOffset
	}
	rp.scanTranscript(l.replay.offset, rp.repliedOffset, func(_ int64, direction protocol.Direction, output protocol.Message) bool {
		isAnswered = direction == protocol.Output && output.Channel == input.Channel
		return !isAnswered
	})
	return isAnswered
}

func (l *leg) startsForward(input protocol.Message) bool {
	return input.Kind != protocol.KindNone && input.Kind == l.semantics.GetChannelKinds().Forward
}
