package session

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/proxy/transcript"
)

// transferPipelineLimit bounds the unverified replies to a follower's file accesses.
const transferPipelineLimit = 64

// transferState is a follower's progress through a run of file accesses.
type transferState struct {
	// batchEnd is the transcript offset up to which accesses are sent without delay.
	batchEnd int64
	// isActive is set if the last replayed input was a file access.
	isActive bool
	// isBatching is set while the follower's next input waits on purpose.
	isBatching bool
}

// isFileAccess reports whether input is an exchange that reads or writes file contents. It
// is never translated and its channel is served in order, so it cannot depend
// on the reply before it.
func isFileAccess(input protocol.Message) bool {
	return input.Has(protocol.Opaque) && !input.Has(protocol.Continue) && !input.Has(protocol.Interactive) && !input.Has(protocol.Submit)
}

// canPipeline reports whether entry, which follows a file access, may be replayed
// before the awaited reply is verified. That saves a round trip for each access.
func (r *replayState) canPipeline(entry transcript.Entry) bool {
	if entry.Message.Channel != r.awaited.number || r.awaited.expected.endCount >= transferPipelineLimit || r.awaited.expected.size > typedComparisonLimit {
		return false
	}
	return entry.Direction == protocol.Output || isFileAccess(entry.Message)
}

// isBatchOpen reports whether input, the entry at the offset of a speculative
// target, waits for more of its transfer or for the emulator's reply. That saves
// packets and wakeups, and keeps what the emulator refuses out of the slot.
func (m *Machine) isBatchOpen(l *leg, input protocol.Message) bool {
	s := &m.speculation
	switch {
	case l.lease != leaseSpeculative || m.closeReason != "" || !m.options.Transcript.StaysInMemory(l.replay.offset):
		return false
	case isFileAccess(input):
		return s.isTransferring
	default:
		// Keys do not wait, since a trigger would have to wait for their echo.
		isTyping := len(m.exchanges) == 1 && m.exchanges[0].interactive && !m.exchanges[0].submitted
		isAnswered := l.replay.offset < s.emulatedEnd || s.hasUnsupported && l.replay.offset < m.repliedOffset
		return !isAnswered && !isTyping && len(m.exchanges) <= 1
	}
}
