package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// replayCancels interrupts each statement on a follower that a cancel interrupted on the
// primary. The reply shows which: the transcript has no cancels, since many have no effect.
func (rp *replayer) replayCancels() {
	if !rp.inputs.hasSentOutOfBand {
		return
	}
	for _, l := range rp.legs {
		if !l.isFollower() || !l.replay.isAwaiting() || l.canceledOffset == l.replay.offset {
			continue
		}
		c := l.replay.awaited[0].channel
		if c.expected.endCount == 0 || c.actual.endCount > 0 {
			continue
		}
		cancel, isCanceled := rp.findCancel(c.expected.getFirstReply())
		// An early cancel saves the statement's duration, but may hit an earlier statement of the same input.
		if isCanceled && rp.isReadOnlyCommand(c.getCommand()) && (!rp.hasDiverged() || l.waitUntil(l.replay.entryTime+l.replay.primaryLatency)) {
			l.canceledOffset = l.replay.offset
			l.sendMessage(cancel)
		}
	}
}

func (e *environment) findCancel(reply []protocol.Message) (cancel protocol.Message, found bool) {
	const tailCount = 8 // Only changed settings and the end follow the error.
	for _, output := range slices.Backward(reply[max(len(reply)-tailCount, 0):]) {
		if cancel, found = e.semantics.FindCancel(output); found {
			break
		}
	}
	return cancel, found
}

// isReadOnlyCommand is a condition for the replay of an interrupted statement. What a write
// leaves, such as the value of a sequence, depends on when it was interrupted.
func (e *environment) isReadOnlyCommand(command string) bool {
	return e.semantics.IsReadOnly(protocol.Message{Flags: protocol.Submit, Command: command})
}
