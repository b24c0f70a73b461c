package session

import (
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

// A target that lags runs read-only commands on separate channels at the same time. Each
// reply is still verified, in order. If such a replay diverges, the next one is in lockstep.

const (
	// parallelLimit stays below the ten sessions of an OpenSSH connection.
	parallelLimit = 8
	// parallelSizeLimit bounds the transcript of one such command.
	parallelSizeLimit = sendWindow / parallelLimit
)

// parallelState is a target's progress through independent commands.
type parallelState struct {
	// isRunning is set from the start of such a command, on channel, until the transcript has its end.
	isRunning bool
	channel   uint32
	// hasOverlapped is set once two commands have run at the same time.
	hasOverlapped bool
}

// isIndependent reports whether entry, at the offset of l, starts a command that can run beside others. The
// transcript must show that it ran by itself and to the end of its channel, with a short reply and no effect.
func (l *leg) isIndependent(entry transcript.Entry) bool {
	input := entry.Message
	if !l.allowsParallelReplay || !l.flow.barriers.isSupported || !entry.Isolated || !input.Has(protocol.Submit) || l.verifier.HasTranslation() {
		return false
	}
	hasEnded, size := false, l.options.Transcript.Size()
	l.scanTranscript(l.replay.offset, min(l.replay.offset+parallelSizeLimit, size), func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		isPlain := message.Channel == input.Channel && !message.Has(protocol.Persistent|protocol.Unsupported|protocol.Script) && message.Size() < parallelSizeLimit &&
			(direction == protocol.Output || offset == l.replay.offset || l.isEndOfInput(message))
		hasEnded = isPlain && direction == protocol.Output && l.isChannelEnd(message)
		return isPlain && !hasEnded
	})
	return hasEnded && l.semantics.IsIndependent(input)
}

func (e *environment) isEndOfInput(input protocol.Message) bool {
	return input.Kind == e.semantics.GetChannelKinds().EOF && input.Flags == protocol.Continue
}

// awaitsOnlyIndependent reports whether l may go on before its awaited replies, and has room for another.
func (r *replayState) awaitsOnlyIndependent() bool {
	isDependent := func(reply awaitedReply) bool { return !reply.isIndependent }
	return len(r.awaited) < parallelLimit && !slices.ContainsFunc(r.awaited, isDependent)
}

// canRunInParallel reports whether entry may be replayed while l awaits replies.
func (l *leg) canRunInParallel(entry transcript.Entry) bool {
	message, p := entry.Message, &l.replay.parallel
	switch {
	case !l.replay.awaitsOnlyIndependent() || message.IsStateMessage():
		return false
	case p.isRunning:
		return message.Channel == p.channel
	case entry.Direction == protocol.Output:
		return false
	default:
		return message.Kind == l.semantics.GetChannelKinds().Open || l.findClosing(message) != nil || l.isIndependent(entry)
	}
}

// findClosing returns the awaited reply whose channel input closes after its end, or nil.
func (l *leg) findClosing(input protocol.Message) *awaitedReply {
	index := slices.IndexFunc(l.replay.awaited, func(reply awaitedReply) bool { return reply.isIndependent && reply.channel.number == input.Channel })
	if index < 0 || input.Kind != l.semantics.GetChannelKinds().Close && !l.isEndOfInput(input) {
		return nil
	}
	return &l.replay.awaited[index]
}
