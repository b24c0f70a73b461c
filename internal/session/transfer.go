package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/session/transcript"
)

// replayPipelineLimit bounds the replies that a follower owes.
const replayPipelineLimit = 64

// overlapLatency is several times the cost of a state check.
const overlapLatency = 10 * time.Millisecond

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

// canPipeline reports whether entry may be replayed before the awaited replies
// are verified, which saves a round trip.
func (rp *replayer) canPipeline(l *leg, entry transcript.Entry) bool {
	r := &l.replay
	newest := r.awaited[len(r.awaited)-1].channel
	if len(r.awaited) >= replayPipelineLimit || newest.expected.size > typedComparisonLimit {
		return false
	}
	if entry.Message.IsExpectedDelta() {
		return true
	}
	continuesTransfer := r.transfer.isActive && entry.Message.Channel == newest.number && (entry.Direction == protocol.Output || isFileAccess(entry.Message))
	// Keys join whichever exchange is open, so they must follow the prompt that precedes them.
	return continuesTransfer || l.canRunInParallel(entry) || !entry.Message.Has(protocol.Interactive) && rp.canOvertake(l)
}

// canOvertake reports whether l is an emulator that will have finished the
// awaited replies before it takes the next input, and needs no translation.
func (rp *replayer) canOvertake(l *leg) bool {
	if l.tier != protocol.Cheap || !l.isSynchronous || rp.needsLockstep || l.verifier.HasTranslation() {
		return false
	}
	expectedSize := 0
	for _, c := range l.channels {
		expectedSize += c.expected.size
	}
	// An emulator suspends a command whose output is not being read.
	return expectedSize < sendWindow && !slices.ContainsFunc(l.replay.awaited, func(r awaitedReply) bool { return !r.isImmediate })
}

// isBatchOpen reports whether input, the entry at the offset of a speculative
// target, waits for more of its transfer or for the emulator's reply. That saves
// packets and wakeups, and keeps what the emulator refuses out of the slot.
func (rp *replayer) isBatchOpen(l *leg, input protocol.Message) bool {
	s := &rp.speculation
	switch {
	case l.lease != leaseSpeculative || !rp.options.Transcript.StaysInMemory(l.replay.offset):
		return false
	case isFileAccess(input):
		return s.isTransferring
	default:
		// Keys do not wait, since a trigger would have to wait for their echo.
		isTyping := len(rp.exchanges) == 1 && rp.exchanges[0].interactive && !rp.exchanges[0].submitted
		isAnswered := l.replay.offset < s.emulatedEnd || s.hasUnsupported && l.replay.offset < rp.repliedOffset
		// An overlap with the paced delay costs a state check, which only a slow command is worth.
		if l.check.isDue && l.replay.offset == rp.log.idleOffset && len(rp.exchanges) == 1 {
			x := rp.exchanges[0]
			isAnswered = isAnswered && x.endTime-x.submitTime >= overlapLatency
		}
		return !isAnswered && !isTyping && len(rp.exchanges) <= 1
	}
}
