package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/session/transcript"
)

// A replay omits idle time, so an input could overtake a command that is still
// running. A follower therefore gets an input only once it has printed what the
// primary had printed by then, and has had the time for the writes that it had made.
// A mistake costs one replay, since the state check finds it. The next replay keeps the original delays.

const (
	// Output that follows its channel's last input by over shortMargin is attributed to a timer.
	// The margins are how much slower than the primary a follower may be.
	shortMargin = 100 * time.Millisecond
	longMargin  = 2 * time.Second
)

// channelProgress is how far the open exchanges of a channel had run at a follower's offset.
type channelProgress struct {
	number    uint32
	openCount int
	// A lag is how much later than the primary the follower was sent an input.
	commandLag, inputLag time.Duration
	inputTime            time.Duration
	text, write          milestone
	// command is the text of the input that has set isRunning.
	command string
	// isRunning is set from a command until its end.
	isRunning, maySleep bool
	// isForward is set for a forwarded connection.
	isForward bool
	// isTyping is set while the open exchange has only keys.
	isTyping bool
	// signalKey is set while such a key waits for the start of the program that it ends.
	signalKey milestone
	// laterSleepTime is the start of the command's last sleep that follows another, or 0.
	laterSleepTime time.Duration
	// isBuffered is set once text has failed to arrive, as from a program that buffers it.
	isBuffered bool
	// scriptLines holds the latest lines of a script on a full machine. Output may answer any of them.
	scriptLines []byte
	unread      unreadState
	// lineCount counts the lines of stdin that were submitted since the last End.
	lineCount int
}

// milestone is an output of the primary at time, which is due on the follower lag later.
type milestone struct {
	isSet, isDelayed bool
	time, lag        time.Duration
	barrierNumber    int
}

func (r *replayState) ensureProgress(channelNumber uint32) *channelProgress {
	index := slices.IndexFunc(r.channels, func(p channelProgress) bool { return p.number == channelNumber })
	if index < 0 {
		// Output without an exchange comes from a job that any earlier input may have started.
		index, r.channels = len(r.channels), append(r.channels, channelProgress{number: channelNumber, commandLag: r.maximumLag, inputLag: r.maximumLag})
	}
	return &r.channels[index]
}

// isIdle reports whether no command was running at the follower's offset.
func (r *replayState) isIdle() bool {
	return !slices.ContainsFunc(r.channels, func(p channelProgress) bool { return !p.isTyping || p.write.isSet })
}

// countOpenExchanges returns the exchanges with an input that a channel has after message, if it had count.
func countOpenExchanges(count int, direction protocol.Direction, message protocol.Message) int {
	switch {
	case direction == protocol.Output && message.Has(protocol.End):
		return max(count-1, 0)
	case direction == protocol.Input && (!message.Has(protocol.Continue|protocol.Interactive) || count == 0 && isTimed(message)):
		return count + 1
	default:
		return count
	}
}

// trackInput is given each entry that l is sent.
func (l *leg) trackInput(entry transcript.Entry, primaryTier protocol.Tier, keepsDelays bool) {
	input, lag := entry.Message, l.now-entry.Time
	l.replay.maximumLag = max(l.replay.maximumLag, lag)
	if !l.isVoter() && keepsDelays {
		if duration := l.semantics.GetJobDuration(input); duration > 0 {
			l.replay.jobs = append(l.replay.jobs, milestone{time: entry.Time + duration, lag: lag})
		}
	}
	p := l.replay.ensureProgress(input.Channel)
	p.inputTime, p.inputLag, p.signalKey = entry.Time, lag, milestone{}
	p.unread.isClosed = p.unread.isClosed || l.isReaderClose(input)
	if primaryTier == protocol.Full && input.Has(protocol.Submit) && input.Has(protocol.Continue) && input.Has(protocol.Stream) {
		p.scriptLines = append(append(p.scriptLines, input.Command...), '\n')
		p.scriptLines = p.scriptLines[max(len(p.scriptLines)-partialComparisonLimit, 0):]
	}
	if input.Has(protocol.Submit) && input.Has(protocol.Continue) {
		p.lineCount++
	}
	if isTimed(input) && (p.openCount == 0 || !input.Has(protocol.Interactive)) {
		p.commandLag = lag
	}
	p.isTyping = isKeystroke(input) && (p.isTyping || p.openCount == 0) || p.isTyping && !isTimed(input)
	p.isForward = p.isForward || l.startsForward(input)
	if !p.isRunning && input.Has(protocol.Submit) {
		p.isRunning, p.command = true, input.Command
	}
	p.openCount = countOpenExchanges(p.openCount, protocol.Input, input)
	l.replay.dropIdleChannels()
}

// trackOutput is given each entry that l has to produce.
func (l *leg) trackOutput(entry transcript.Entry) {
	output := entry.Message
	p := l.replay.ensureProgress(output.Channel)
	reached := milestone{isSet: true, time: entry.Time, lag: p.inputLag}
	if entry.Time-p.inputTime > shortMargin {
		reached.isDelayed, reached.lag = true, max(p.commandLag, p.inputLag)
	}
	if output.Has(protocol.Persistent) && (reached.isDelayed || !l.isSynchronous) {
		p.write = reached
	}
	if output.Has(protocol.Stream) && !output.Has(protocol.Opaque) && p.openCount > 0 && !p.isBuffered {
		p.text = reached
	}
	p.maySleep = p.maySleep || p.isRunning && isSleep(output)
	if output.Has(protocol.End) {
		p.text, p.write, p.isBuffered, p.maySleep, p.isRunning, p.laterSleepTime = milestone{}, milestone{}, false, false, false, 0
		l.ensureChannel(output.Channel).lineCount, p.lineCount = p.lineCount, 0
	}
	p.openCount = countOpenExchanges(p.openCount, protocol.Output, output)
	l.replay.dropIdleChannels()
}

func (r *replayState) dropIdleChannels() {
	r.channels = slices.DeleteFunc(r.channels, func(p channelProgress) bool { return p.openCount == 0 && !p.write.isSet })
}

// waitForProgress reports whether l has reached the primary's progress at entry, an input.
func (l *leg) waitForProgress(entry transcript.Entry, keepsDelays bool) (isReached bool) {
	for _, end := range l.replay.jobs {
		if end.time < entry.Time && !l.waitUntil(end.time+end.lag+shortMargin) {
			return false
		}
	}
	input := entry.Message
	isBulk := input.Has(protocol.Opaque) && !input.Has(protocol.Interactive) || input.Kind == l.semantics.GetChannelKinds().EOF
	for index := range l.replay.channels {
		p := &l.replay.channels[index]
		if p.maySleep && !l.isVoter() && keepsDelays && !l.waitUntil(entry.Time+p.commandLag) {
			return false
		}
		isOwn := p.number == input.Channel
		if p.isForward && !l.hasAnsweredForward(p.number) {
			return false
		}
		if p.text.isSet && (isOwn || input.Has(protocol.Submit)) && !l.waitForText(p, isTimed(input)) {
			return false
		}
		// A channel serves its requests and the lines of its script in order.
		isQueued := isBulk || isOwn && isTimed(input) && !input.Has(protocol.Interactive)
		if (p.write.isDelayed || !isQueued) && !l.waitForWrite(p, entry.Time) {
			return false
		}
		if isOwn && isSignalKey(input) && !l.waitForProgram(p, entry.Time) {
			return false
		}
	}
	return true
}

// waitForOpenExchanges reports whether l has had the time for the writes of running commands.
func (rp *replayer) waitForOpenExchanges(l *leg) (isReached bool) {
	waitStart := Never
	if rp.handoff.phase.isHolding() {
		waitStart = rp.handoff.holdStart
		if head := rp.inputs.head; head.isSet && !l.waitForProgress(transcript.Entry{Time: waitStart, Message: head.message}, rp.hasDiverged()) {
			return false
		}
	}
	for index := range l.replay.channels {
		if !l.waitForWrite(&l.replay.channels[index], waitStart) {
			return false
		}
	}
	return true
}

// getMargin is long if a timer has made the replay slow anyway.
func getMargin(reached milestone) time.Duration {
	if reached.isDelayed {
		return longMargin
	}
	return shortMargin
}

func (l *leg) waitForText(p *channelProgress, isCommand bool) (isReached bool) {
	if !l.ensureChannel(p.number).hasDeliveredText() {
		dueTime := p.text.time + p.text.lag
		deadline := dueTime + getMargin(p.text)
		if isCommand {
			deadline = dueTime + longMargin
		}
		if l.now < deadline {
			l.replay.dueTime = max(l.replay.dueTime, dueTime)
			l.scheduleWakeup(deadline)
			return false
		}
		p.isBuffered = true
	}
	p.text = milestone{}
	return true
}

func isSignalKey(input protocol.Message) bool {
	return input.Has(protocol.Interactive) && shell.HasSignalKey(input.Data)
}

// waitForProgram keeps a signal key from reaching a shell between two of its programs, or in an earlier sleep.
func (l *leg) waitForProgram(p *channelProgress, keyTime time.Duration) (isReached bool) {
	if l.isSynchronous || !p.isRunning {
		return true
	}
	if p.laterSleepTime > 0 && !l.waitUntil(min(keyTime, p.laterSleepTime+longMargin/2)+p.commandLag) {
		return false
	}
	if l.flow.barriers.isSupported {
		return l.waitForBarrier(&p.signalKey.barrierNumber)
	}
	if !p.signalKey.isSet {
		p.signalKey = milestone{isSet: true, time: l.now}
	}
	return l.waitUntil(p.signalKey.time + shortMargin/2)
}

// waitForWrite precedes what happened at eventTime on the primary. No output shows
// the write, so it waits for a margin, but never longer than the primary did, and
// then until the programs of a slot that is slower than that have blocked.
func (l *leg) waitForWrite(p *channelProgress, eventTime time.Duration) (isReached bool) {
	if !p.write.isSet {
		return true
	}
	dueTime := p.write.lag + min(max(eventTime, p.write.time), p.write.time+getMargin(p.write))
	c := l.ensureChannel(p.number)
	return c.actual.endCount > c.expected.endCount || l.waitUntil(dueTime) && l.waitForBarrier(&p.write.barrierNumber)
}

func (l *leg) waitUntil(dueTime time.Duration) (isReached bool) {
	l.replay.dueTime = max(l.replay.dueTime, dueTime)
	l.scheduleWakeup(dueTime)
	return l.now >= dueTime
}

// hasDeliveredText reports whether the follower has printed as much as the attacker
// received in c's open exchange. Typed fields may differ in length.
func (c *channel) hasDeliveredText() bool {
	if c.actual.endCount > c.expected.endCount || c.actual.dataSize >= c.expected.dataSize {
		return true
	}
	counts := c.countExpectedLines()
	_, _, isComplete := c.actual.splitLines(counts)
	return len(counts) > 0 && isComplete
}
