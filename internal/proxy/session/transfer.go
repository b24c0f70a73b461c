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

// isBatchOpen reports whether the file access at follower l's offset waits for
// more of its transfer, which saves packets and wakeups on both machines.
func (m *Machine) isBatchOpen(l *leg) bool {
	r := &l.replay
	if r.offset < r.transfer.batchEnd {
		return false
	}
	if l.tier != m.tier && m.speculation.isTransferring && !m.handoff.escalated && m.closeReason == "" && m.options.Transcript.StaysInMemory(r.offset) {
		return true
	}
	r.transfer.batchEnd = m.options.Transcript.Size()
	return false
}
