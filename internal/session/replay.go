package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/verify"
	"decoysplice/internal/session/transcript"
)

// typedComparisonLimit is the reply size above which a reply is compared
// in pieces, so that it need not be buffered whole.
const typedComparisonLimit = 1 << 20

// reportedLag is the lag from which a cheap follower is told when an input first ran, for the times of its files.
// A full follower is always told: its copy outlasts a pause of its host, which then reads a timely input late.
const reportedLag = 500 * time.Millisecond

var errFollowerEnded = errors.New("the decoy closed the connection during replay")

// replayState is a follower's position in the transcript.
type replayState struct {
	offset int64
	// awaited lists the replies that must be verified before the next entry is
	// replayed, unless canPipeline permits it. This keeps the replay in lockstep.
	awaited []awaitedReply
	// replayedTime is the part of the session's total debt that lies before offset.
	replayedTime time.Duration
	// progressTime is when the follower last took an entry or produced output.
	progressTime time.Duration
	// entryTime is when it last took an entry, and dueTime is when a wait in timing.go is expected to end.
	entryTime, dueTime time.Duration
	// jobs holds the ends of background jobs, which only a replay after a divergence waits for.
	jobs       []milestone
	channels   []channelProgress
	maximumLag time.Duration
	// inputTime is when the primary was sent the last replayed input, and
	// primaryLatency how much later it produced the last expected output.
	inputTime, primaryLatency time.Duration
	// mismatch is a difference in an open exchange. More output may resolve it,
	// so it is a divergence only once the follower has stalled.
	mismatch      *mismatch
	verifiedCount int
	// sentInputCount is the event.Cause.Input of the leg's latest input, and replayedInputCount that of the latest from the transcript.
	sentInputCount, replayedInputCount int
	// isFlushed is set if the last replayed input has protocol.Flush.
	isFlushed bool
	transfer  transferState
	parallel  parallelState
}

type awaitedReply struct {
	channel      *channel
	deliveryTime time.Duration
	// isOvertaken is set once a later command has been sent.
	isImmediate, isOvertaken bool
	isTruncated, hasSleep    bool
	isIndependent            bool
	// closingInputs follow the reply of an independent command. Before it, they would end its program.
	closingInputs []protocol.Message
}

func (r *replayState) isAwaiting() bool { return len(r.awaited) > 0 }

// mismatch is a divergence on one channel.
type mismatch struct {
	channel    *channel
	divergence *verify.Divergence
}

func (rp *replayer) replayFollowers() {
	for _, l := range rp.legs {
		if l.isFollower() && rp.written.hasOtherWriter(l) {
			rp.releaseFollower(l)
		} else if l.isFollower() && l.isOpen() && l.role != roleReserved {
			rp.handoff.claimLeg(l)
			rp.verifyDeltas(l)
			rp.replayTranscript(l)
		}
	}
}

// replayTranscript moves follower l through the transcript until it has to wait.
func (rp *replayer) replayTranscript(l *leg) {
	for l.isFollower() && l.unsentSize < sendWindow {
		divergence := rp.verifyReplies(l)
		if divergence != nil {
			rp.dropDivergedFollower(l, &mismatch{l.replay.awaited[0].channel, divergence})
		}
		if !l.isFollower() {
			return
		}
		if l.replay.offset == rp.options.Transcript.Size() || l.replay.isAwaiting() && !l.replay.transfer.isActive && !rp.canOvertake(l) && !l.replay.awaitsOnlyIndependent() {
			break
		}
		entry, nextOffset, err := rp.options.Transcript.Read(l.replay.offset)
		if err != nil {
			rp.failures.failLeg(l, err)
			return
		}
		if l.replay.isAwaiting() && !rp.canPipeline(l, entry) {
			break
		}
		isReplayed := rp.replayEntry(l, entry)
		if !isReplayed {
			break
		}
		l.replay.offset, l.replay.replayedTime, l.replay.progressTime, l.replay.mismatch = nextOffset, entry.Debt, rp.now, nil
		l.replay.entryTime = rp.now
	}
	if l.ended && l.isFollower() && (l.getQueuedSize() == 0 || l.replay.isAwaiting()) {
		rp.failures.failLeg(l, errFollowerEnded)
	}
}

// replayEntry applies entry to follower l, unless it is too early for it.
func (rp *replayer) replayEntry(l *leg, entry transcript.Entry) bool {
	message := entry.Message
	if entry.Direction == protocol.Output {
		if !rp.delimitsScripts(l) {
			message = restoreBoundary(message)
		}
		entry.Message = message
		scriptLines := l.replay.ensureProgress(message.Channel).scriptLines
		if !l.waitForSleep(entry, rp.hasDiverged()) {
			return false
		}
		hasSleep := l.replay.ensureProgress(message.Channel).maySleep
		message, isTruncated := rp.truncateOutput(l, message)
		l.trackOutput(entry)
		if message.Kind == protocol.KindNone && message.Flags == 0 {
			return true
		}
		c := l.ensureChannel(message.Channel)
		c.expected.pushMessage(message)
		c.scriptLines = scriptLines
		c.expectedTime, l.replay.primaryLatency = entry.Time, max(entry.Time-l.replay.inputTime, 0)
		c.hasNewText = !message.Has(protocol.End) && (c.hasNewText || len(message.Data) > 0 && !message.Has(protocol.Opaque))
		if message.Has(protocol.End) || c.expected.size > typedComparisonLimit {
			l.replay.awaited = append(l.replay.awaited, awaitedReply{
				channel: c, deliveryTime: entry.Time, isImmediate: message.Has(protocol.Immediate), isTruncated: isTruncated, hasSleep: hasSleep,
				isIndependent: l.replay.parallel.isRunning,
			})
			l.replay.parallel.isRunning = false
		}
		return true
	}
	if message.Has(protocol.Script) && !l.hasGreeted || l.isVoter() && rp.isResting(l) && !message.IsExpectedDelta() {
		return false
	}
	if l.lease == leaseSpeculative && !message.IsExpectedDelta() && !rp.debt.isDue(entry.Debt) {
		return false
	}
	if !rp.waitForPeers(l, entry) {
		return false
	}
	if message.IsStateMessage() {
		return rp.replayStateEntry(l, entry)
	}
	if !rp.mayReplay(l, message) {
		rp.releaseFollower(l)
		return false
	}
	if reply := l.findClosing(message); reply != nil {
		reply.closingInputs = append(reply.closingInputs, message)
		return true
	}
	isReached := l.waitForProgress(entry, rp.hasDiverged())
	if !isReached {
		return false
	}
	if message.Has(protocol.Submit) {
		isLearned := l.learnIdentifiers(message)
		if !isLearned {
			return false
		}
	}
	// OpenSSH closes a channel in response to its EOF. Sent before the follower's
	// EOF, that input would kill the program and lose its output.
	c := l.ensureChannel(message.Channel)
	if message.Has(protocol.Continue) && len(message.Data) == 0 && !l.ended && c.isAwaitingControlOutput() {
		return false
	}
	isForwarded := rp.isEmulatedForward(l, message)
	isReplied := isForwarded && rp.isForwardAnswered(l, message)
	if isForwarded && !isReplied && l.lease == leaseSpeculative {
		return false
	}
	if l.replay.offset >= l.replay.transfer.batchEnd {
		l.replay.transfer.isBatching = rp.isBatchOpen(l, message)
		if l.replay.transfer.isBatching {
			return false
		}
		if rp.speculation.isTransferring {
			l.replay.transfer.batchEnd = rp.options.Transcript.Size()
		}
	}
	rp.checkIdleState(l, entry)
	l.trackInput(entry, rp.tier, rp.hasDiverged())
	l.replay.isFlushed = message.Has(protocol.Flush)
	message = rp.refusals.getReplayedInput(l, message)
	// An emulator also runs its background jobs by that time.
	if l.tier == protocol.Full || rp.now-entry.Time > reportedLag || l.isSynchronous && rp.voters.jobEndTime > 0 {
		protocol.SetOriginalTime(&message, entry.Time)
	}
	if l.tier == protocol.Full {
		message.Flags |= rp.getReplayFlags(l, message)
	}
	if isReplied {
		message.Flags |= protocol.Repeated
	}
	l.replay.transfer.isActive, l.replay.inputTime, l.replay.primaryLatency = isFileAccess(message), entry.Time, 0
	for index := range l.replay.awaited {
		l.replay.awaited[index].isOvertaken = l.replay.awaited[index].isOvertaken || !isFileAccess(message) && (l.tier == protocol.Cheap || isTimed(message))
	}
	if p := &l.replay.parallel; l.isIndependent(entry) {
		p.isRunning, p.channel, p.hasOverlapped = true, message.Channel, p.hasOverlapped || l.replay.isAwaiting()
	}
	rp.sendInput(l, message, entry.Isolated && !l.replay.isAwaiting())
	l.replay.replayedInputCount = l.replay.sentInputCount
	return true
}

// verifyReplies verifies the awaited replies that have arrived.
func (rp *replayer) verifyReplies(l *leg) *verify.Divergence {
	for l.replay.isAwaiting() {
		oldest := l.replay.awaited[0]
		if oldest.isTruncated {
			oldest.channel.dropUnreadOutput()
		}
		l.acceptEarlyEnd(oldest.channel)
		verified, divergence := l.verifyAwaited(oldest.channel)
		if !verified {
			return divergence
		}
		if oldest.isOvertaken && l.verifier.HasTranslation() {
			rp.needsLockstep = true // the later commands went out untranslated
			rp.releaseFollower(l)
			return nil
		}
		for _, input := range oldest.closingInputs {
			l.sendMessage(input)
		}
		l.replay.awaited = slices.Delete(l.replay.awaited, 0, 1)
		if l.tier == protocol.Full && l.replay.offset > rp.speculation.executedEnd {
			rp.speculation.executedEnd = l.replay.offset
		}
	}
	return nil
}

// verifyAwaited compares the awaited channel once it has enough output.
func (l *leg) verifyAwaited(c *channel) (bool, *verify.Divergence) {
	switch {
	case c.expected.endCount > 0 && c.actual.endCount > 0:
		divergence := l.compareReply(c)
		if divergence == nil {
			l.replay.verifiedCount++
		}
		return divergence == nil, divergence
	case c.expected.endCount == 0:
		if c.trimExpected(); l.trimFlushedOutput(c) {
			return true, nil
		}
	}
	if !c.expected.isEmpty() && (c.actual.endCount > 0 || c.actual.size >= followerQueueLimit) {
		return false, &verify.Divergence{Diff: fmt.Sprintf("replies longer than %d bytes differ", typedComparisonLimit)}
	}
	return c.expected.isEmpty(), nil
}

// trimExpected discards the expected output if the actual output starts with it.
func (c *channel) trimExpected() {
	if c.expected.isEmpty() {
		return
	}
	isPrefix := c.actual.trimPrefix(&c.expected)
	if isPrefix {
		c.dropExpected()
	}
}

// trimFlushedOutput discards the matching start of a long open reply, and reports whether
// the rest is short. A filter may buffer that rest until it gets its next input.
func (l *leg) trimFlushedOutput(c *channel) bool {
	const bufferedSize = typedComparisonLimit / 2
	if c.expected.size > typedComparisonLimit {
		count := len(c.expected.messages)
		for size := 0; size < bufferedSize; size += c.expected.messages[count].Size() {
			count--
		}
		if flushed := newReplyQueue(c.expected.messages[:count]); c.actual.trimPrefix(&flushed) {
			command := c.getCommand()
			c.expected.dropMessages(count)
			c.restoreCommand(command)
		} else {
			l.verifyLeadingLines(c, flushed.messages)
		}
	}
	return c.expected.size <= typedComparisonLimit
}

func (c *channel) dropExpected() {
	c.expected.dropMessages(len(c.expected.getFirstReply()))
	c.hasNewText = c.hasNewText && !c.expected.isEmpty()
}

// getCommand returns the commands that the expected output answers, one per line.
func (c *channel) getCommand() string {
	var commands []string
	for _, message := range c.expected.getFirstReply() {
		if message.Command != "" {
			commands = append(commands, message.Command)
		}
	}
	return strings.Join(slices.Compact(commands), "\n")
}

// compareReply verifies the oldest reply on c, and discards it if it matches.
func (l *leg) compareReply(c *channel) *verify.Divergence {
	actual := c.actual.getFirstReply()
	divergence := l.compareMessages(c, c.expected.getFirstReply(), actual)
	if divergence == nil {
		c.actual.dropMessages(len(actual))
		c.dropExpected()
	}
	return divergence
}

func (l *leg) compareMessages(c *channel, expected, actual []protocol.Message) *verify.Divergence {
	deliveryTime := c.expectedTime
	if c.expected.endCount > 0 {
		deliveryTime = l.replay.awaited[0].deliveryTime
	}
	actual = l.convertSubstituteError(expected, actual)
	compared := verify.Exchange{Command: c.getCommand(), Expected: expected, Actual: actual, Lag: l.now - deliveryTime}
	divergence := l.verifier.Compare(compared)
	if divergence != nil && len(c.scriptLines) > 0 {
		compared.Command = string(c.scriptLines)
		divergence = l.verifier.Compare(compared)
	}
	return divergence
}

// isCaughtUp reports whether follower l has been sent every input.
func (l *leg) isCaughtUp() bool {
	return l.isOpen() && !l.replay.isAwaiting() && l.replay.offset == l.options.Transcript.Size()
}

// verifyOpenExchanges verifies what has been delivered of unfinished replies, if
// l is caught up. It precedes a promotion, since whole replies compare better.
func (l *leg) verifyOpenExchanges() {
	if !l.isCaughtUp() {
		return
	}
	for _, c := range l.channels {
		l.verifyPartialReply(c)
	}
}

// isSynchronized reports whether the queued output of follower l is exactly what the attacker has not been sent.
func (l *leg) isSynchronized() bool {
	return l.isCaughtUp() && !slices.ContainsFunc(l.channels, func(c *channel) bool { return !c.expected.isEmpty() })
}
