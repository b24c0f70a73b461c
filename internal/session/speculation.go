package session

import (
	"bytes"
	"slices"
	"time"
	"unicode"

	"decoysplice/internal/protocol"
)

const (
	// reservationTimeout is the idle time after which a reserved follower is released.
	reservationTimeout = 2 * time.Second
	// throttleDebt is how far a follower may be behind before its session is slowed.
	throttleDebt = 8 * time.Millisecond
	// throttleFactor bounds the slowdown of a session whose follower is behind.
	throttleFactor = 3
	// batchedLineTimeout replaces that bound for each line of a batch, whose latency no probe measures.
	batchedLineTimeout = 50 * time.Millisecond
	// slowLineTimeout replaces batchedLineTimeout while the target makes progress within the script.
	slowLineTimeout = 500 * time.Millisecond
)

// speculationState is what a full follower may be sent ahead of an escalation.
type speculationState struct {
	// throttleTime is the latest time until which the next input may wait for
	// the follower.
	throttleTime, batchThrottleTime, slowThrottleTime time.Duration
	// isTransferring is set if the last input was a file access, or the data of a running command.
	isTransferring bool
	// isFileOpen is set if it was a file access.
	isFileOpen bool
	// The primary has answered the inputs before the offset emulatedEnd exactly,
	// and a full machine has run those before executedEnd.
	emulatedEnd, executedEnd int64
	// hasUnsupported is set once a cheap decoy has flagged a reply as Unsupported.
	hasUnsupported bool
}

// reserveFollower opens a full follower before the first input, so that a
// trigger on the first command need not wait for one.
func (hd *handoffDriver) reserveFollower() {
	if hd.options.Reservation && hd.tier == protocol.Cheap && !hd.visit.status.HasHiddenWrites && hd.forecast.NeedsReservation() && !hd.pool.IsOverloaded() {
		hd.openFollower(roleReserved)
	}
}

// advanceReservation starts the replay of a reserved follower, or closes it if
// its session is idle or its host is suspect.
func (hd *handoffDriver) advanceReservation() {
	releaseTime := hd.inputs.activityTime + reservationTimeout
	switch l := hd.legs.findRole(roleReserved); {
	case l == nil:
	case hd.needsReplay():
		l.setRole(roleTarget)
		hd.changed = true
	case l.isSuspect() || hd.now >= releaseTime:
		hd.closeLeg(l)
	default:
		hd.scheduleWakeup(releaseTime)
	}
}

// needsReplay reports whether a full machine must follow the session from now on.
func (hd *handoffDriver) needsReplay() bool {
	return hd.handoff.phase.isPending() || hd.debt.due > 0 && !hd.visit.status.HasHiddenWrites
}

// addReplayTime accounts for input, whose reply takes latency on a full machine.
func (dp *dispatcher) addReplayTime(input protocol.Message, latency time.Duration) {
	s := &dp.replayer.speculation
	s.isTransferring = isFileAccess(input) || !isTimed(input) && len(input.Data) > 0 && len(dp.exchanges) > 0
	s.throttleTime = max(s.throttleTime, dp.now+throttleFactor*dp.debt.addInput(input, latency))
}

// getThrottleTime returns the time until which input waits for a target that has
// fallen behind. Without it, a client with no think time would outrun the
// replay, and the whole debt would surface as one stall at the trigger.
func (dp *dispatcher) getThrottleTime(input protocol.Message) time.Duration {
	s := &dp.replayer.speculation
	target, _ := dp.legs.rankFollowers(roleTarget)
	script := dp.inputs.findScript(input.Channel)
	if script != nil && script.batchCount > 0 {
		return 0
	}
	if len(input.Data) == 0 || target == nil || target.isCaughtUp() || target.replay.transfer.isBatching {
		return 0
	}
	var slowTime time.Duration
	if input.Has(protocol.Script) && script != nil && target.replay.offset > script.startOffset && !target.isSuspect() && !target.isReplayingSleep() {
		slowTime = min(s.slowThrottleTime, target.getBatchDeadline())
	}
	switch {
	case dp.debt.due-target.replay.replayedTime <= throttleDebt: // That debt omits the batch which the target is running.
		return slowTime
	case target.isSuspect():
		return s.throttleTime
	default:
		return max(s.throttleTime, s.batchThrottleTime, slowTime)
	}
}

// getBatchDeadline returns when l will have had slowLineTimeout for each line that it is running.
// From then on it counts as stalled, since the throttle cannot keep so slow a target up to date.
func (l *leg) getBatchDeadline() time.Duration {
	lineCount := 0
	for _, reply := range l.replay.awaited {
		lineCount += reply.channel.lineCount
	}
	for index := range l.replay.channels {
		lineCount += l.replay.channels[index].lineCount
	}
	return l.getReplayDeadline(time.Duration(min(max(lineCount, 1), batchLineLimit)) * slowLineTimeout)
}

// isReplayingSleep reports whether l has over slowLineTimeout left of a sleep that the primary has run.
func (l *leg) isReplayingSleep() bool {
	return l.getReplayDeadline(0) > l.now+slowLineTimeout &&
		(slices.ContainsFunc(l.replay.awaited, func(reply awaitedReply) bool { return reply.hasSleep }) ||
			slices.ContainsFunc(l.replay.channels, func(p channelProgress) bool { return p.maySleep }))
}

// observeEmulation advances emulatedEnd as soon as a reply has arrived, so that
// its replay overlaps the pacing.
func (rp *replayer) observeEmulation() {
	if rp.primary == nil || rp.speculation.hasUnsupported {
		return
	}
	hasReply := func(c *channel) bool { return c.number == rp.exchanges[0].channel && c.actual.endCount > 0 }
	if len(rp.exchanges) == 0 && rp.repliedOffset == rp.options.Transcript.Size() || len(rp.exchanges) == 1 && slices.ContainsFunc(rp.primary.channels, hasReply) {
		rp.speculation.emulatedEnd = rp.options.Transcript.Size()
	}
}

// getReplayFlags returns what full follower l is told about input, the entry at its offset.
func (rp *replayer) getReplayFlags(l *leg, input protocol.Message) (flags protocol.Flags) {
	s := &rp.speculation
	// A failed primary may never have received the inputs after its last reply.
	if l.replay.offset < s.executedEnd && rp.tier == protocol.Full && l.replay.offset < rp.repliedOffset {
		flags = protocol.Repeated
	}
	if rp.tier == protocol.Full || rp.primary == nil || !rp.primary.reportsBoundaries {
		return flags
	}
	isText := isKeystroke(input) && !bytes.ContainsFunc(input.Data, unicode.IsControl)
	if l.replay.offset < s.emulatedEnd || isText || isFileAccess(input) {
		flags |= protocol.Emulated
	}
	return flags
}
