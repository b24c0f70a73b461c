package session

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// The deltas of a cheap primary are appended to the visit's log before any later output is
// delivered. Those of other connections are inputs, which the transcript repeats for followers.

const (
	// appendWindow is the uncommitted size from which the primary gets no input.
	appendWindow = 4 << 20
	// quotaTolerance is how far an emulator's quota may exceed what the visit's owners have left.
	quotaTolerance = 128 << 10
	// deltaReplayTime estimates how long a slot takes to apply a delta, apart from its size.
	deltaReplayTime = 100 * time.Microsecond
)

// quotaTrigger hands off a session before its emulator has to report a full disk.
var quotaTrigger = &rules.Trigger{Rule: rules.CauseVisitQuota, HoldTimeout: rules.DefaultHoldTimeout}

// longLogTrigger holds the session for the whole replay, since a follower never catches up with a client that writes at full speed.
var longLogTrigger = &rules.Trigger{Rule: rules.CauseVisitQuota, HoldTimeout: 15 * time.Second}

var errNoDeltas = errors.New("a third-party decoy cannot apply the visit's deltas")

// HandleLogEntries reports the result of Visit.ReadLog.
func (m *Machine) HandleLogEntries(entries []LogEntry) {
	m.log.phase, m.log.entries = logApplying, entries
}

// GetLogVersion returns the number of the log's entries that the session's state includes.
func (m *Machine) GetLogVersion() uint64 { return m.log.version }

// GetPayloadVersion returns the entry of the visit's log whose Payload the caller
// must add to input, which is for a full machine.
func GetPayloadVersion(input protocol.Message) (version uint64, found bool) {
	if input.Kind != protocol.KindDelta {
		return 0, false
	}
	version, err := strconv.ParseUint(input.Command, 10, 64)
	return version, err == nil
}

// isEmulator reports whether l emits and applies deltas.
func (l *leg) isEmulator() bool {
	return l.options.HasDeltas && l.tier == protocol.Cheap && !l.pool.IsExternal(l.decoy)
}

func (vk *visitKeeper) handleDelta(l *leg, output protocol.Message) {
	if _, err := protocol.DecodeDelta(output.Data); err != nil || !l.isEmulator() {
		vk.failures.failLeg(l, errors.Join(errors.New("the decoy has sent an invalid delta"), err))
		return
	}
	l.deltas.pushDelta(queuedDelta{output: output, isOutdated: l.flow.barriers.answeredCount < l.flow.barriers.deltaNumber})
}

func (vk *visitKeeper) advanceLog() {
	if vk.tier == protocol.Full || !vk.hasAttached {
		return
	}
	if vk.options.Retention {
		vk.applyLogEntries()
	}
	for vk.primary != nil && !vk.primary.deltas.isEmpty() && !vk.isPrimaryContested() && vk.acceptDelta(vk.primary.deltas.deltas[0]) {
		vk.primary.deltas.dropDelta()
		vk.changed = true
	}
}

// applyLogEntries brings the primary to the latest version of the log.
func (vk *visitKeeper) applyLogEntries() {
	d, status := &vk.log, vk.visit.status
	for d.phase == logApplying && (vk.primary == nil || vk.primary.unsentSize < sendWindow) {
		entry, version, found := d.takeEntry()
		if vk.changed = true; !found {
			continue
		}
		if vk.reliesOnToken() && slices.ContainsFunc(vk.exchanges, func(x *exchange) bool { return x.submitted }) {
			vk.closer.closeForVisit("another connection has written while the session's owners were unreachable")
			return
		}
		input := protocol.NewDelta(protocol.Delta{Operations: entry.Operations})
		if entry.PayloadSize > 0 {
			input.Command = strconv.FormatUint(version, 10)
		}
		vk.debt.total += deltaReplayTime + time.Duration(len(entry.Operations)+entry.PayloadSize)*replayTimePerByte
		d.quota.isSent = false
		vk.dispatchStateInput(input)
	}
	// The owners may already count the queued deltas.
	switch unusedSize := status.RemainingSize + uint64(status.QueuedSize); {
	case d.phase != logIdle || vk.primary == nil && vk.closeReason != "":
	case d.version < status.Version:
		if status.QueuedSize == 0 { // Otherwise an append has lost its version, which ends the session.
			d.phase = logReading
			vk.options.Visit.ReadLog(d.version, status.Version)
		}
	case status.LacksQuorum && status.RemainingSize == 0: // After a move, the owners have yet to report their space.
	case !d.quota.isSent && vk.primary != nil && vk.primary.isEmulator():
		d.quota = quotaState{isSent: true, size: status.RemainingSize}
		vk.dispatchStateInput(protocol.NewQuota(status.RemainingSize))
	case d.quota.isSent && d.quota.usedSize+unusedSize+quotaTolerance < d.quota.size: // Other visits have taken the difference.
		d.quota.size = d.quota.usedSize + unusedSize
		vk.dispatchStateInput(protocol.NewQuota(unusedSize))
	}
}

// getAppendWindow shrinks near a bound, since a lower quota cannot apply to earlier input.
func (s VisitStatus) getAppendWindow() int {
	return int(min(max(s.RemainingSize/16, quotaTolerance), appendWindow))
}

func (vk *visitKeeper) dispatchStateInput(input protocol.Message) {
	if vk.appendStateEntry(input); vk.primary != nil {
		vk.sendStateInput(vk.primary, input)
	}
}

func (vk *visitKeeper) appendStateEntry(input protocol.Message) {
	isReplied := vk.repliedOffset == vk.options.Transcript.Size()
	if vk.appendEntry(protocol.Input, input); isReplied {
		vk.repliedOffset = vk.options.Transcript.Size()
	}
}

// sendStateInput sends l a quota or another connection's delta.
func (vk *visitKeeper) sendStateInput(l *leg, input protocol.Message) {
	switch b := &l.flow.barriers; {
	case input.Kind == protocol.KindQuota:
		if l.isEmulator() {
			l.sendMessage(input)
		}
	case l.tier == protocol.Full:
		l.sendMessage(input)
	case !l.isEmulator():
		vk.failures.failLeg(l, errNoDeltas)
	default:
		input.Command = ""
		l.sendMessage(input)
		if l.hasInput { // A running command may write before the emulator has read the delta.
			l.deltas.markOutdated()
			b.deltaNumber = l.sendBarrier()
		}
	}
}

// isPrimaryContested reports whether a vote may replace the primary before its next output.
func (vk *visitKeeper) isPrimaryContested() bool {
	return vk.closeReason == "" && !vk.exchanges.hasElectedReply() &&
		slices.ContainsFunc(vk.exchanges, func(x *exchange) bool { return x.vote != nil && x == vk.exchanges.findOldestExchange(x.channel) })
}

// acceptDelta stores the primary's next delta, unless that has to wait.
func (vk *visitKeeper) acceptDelta(next queuedDelta) (isAccepted bool) {
	d, isWrite := &vk.log, next.output.Has(protocol.Persistent)
	delta, _ := protocol.DecodeDelta(next.output.Data) // handleDelta has checked it.
	expected := protocol.NewExpectedDelta(delta.Operations)
	expected.Flags |= next.output.Flags & protocol.Persistent
	switch {
	case !vk.options.Retention || next.output.IsTransientDelta() || d.repeatCount == 0 && vk.visit.isStale && !isWrite:
		expected.Flags |= protocol.Immediate // It is no entry of the log.
	case d.repeatCount > 0:
		d.repeatCount--
	case vk.visit.isStale:
		vk.resolveStaleWrite()
		return false
	case !vk.acquireToken() || !d.isCurrent(vk.visit.status.Version):
		return false
	case next.isOutdatedWrite():
		vk.closer.closeForVisit("a running command has written at the same time as another connection")
		return false
	default:
		d.addEntry(delta.Operations, len(delta.Payload))
		d.quota.usedSize += uint64(len(delta.Operations) + len(delta.Payload))
		vk.visit.status.QueuedSize += len(next.output.Data)
		vk.options.Visit.AppendDelta(d.version, delta, isWrite)
	}
	d.accepted.addDelta(next.output)
	if isWrite {
		vk.visit.hasWritten = true
		vk.primary.deltas.writeLead--
	}
	vk.appendStateEntry(expected)
	return true
}

// escalateBeforeLimit hands a session off while its visit's quota, its log's length and its transcript still permit that.
func (vk *visitKeeper) escalateBeforeLimit() {
	switch h := &vk.handoff; {
	case !vk.options.Retention || h.isNearLimit || vk.pinCause != "":
	case vk.log.replayCost >= replayCostLimit && vk.options.Visit.HasFreeSlot(): // The slot's copy replaces the log.
		h.isNearLimit = true
		vk.yieldToSlot(longLogTrigger)
	case vk.log.quota.isHalfUsed():
		h.isNearLimit = true
		vk.yieldToSlot(quotaTrigger)
	case vk.options.Transcript.IsHalfFull():
		h.isNearLimit = true
		vk.yieldToSlot(transcriptTrigger)
	}
}
