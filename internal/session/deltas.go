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

func (m *Machine) handleDelta(l *leg, output protocol.Message) {
	if _, err := protocol.DecodeDelta(output.Data); err != nil || !l.isEmulator() {
		m.failLeg(l, errors.Join(errors.New("the decoy has sent an invalid delta"), err))
		return
	}
	l.deltas.pushDelta(queuedDelta{output: output, isOutdated: l.flow.barriers.answeredCount < l.flow.barriers.deltaNumber})
}

func (m *Machine) advanceLog() {
	if m.tier == protocol.Full || !m.hasAttached {
		return
	}
	if m.options.Retention {
		m.applyLogEntries()
	}
	for m.primary != nil && !m.primary.deltas.isEmpty() && !m.isPrimaryContested() && m.acceptDelta(m.primary.deltas.deltas[0]) {
		m.primary.deltas.dropDelta()
		m.changed = true
	}
}

// applyLogEntries brings the primary to the latest version of the log.
func (m *Machine) applyLogEntries() {
	d, status := &m.log, m.visit.status
	for d.phase == logApplying && (m.primary == nil || m.primary.unsentSize < sendWindow) {
		entry, version, found := d.takeEntry()
		if m.changed = true; !found {
			continue
		}
		if m.reliesOnToken() && slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.submitted }) {
			m.closeForVisit("another connection has written while the session's owners were unreachable")
			return
		}
		input := protocol.NewDelta(protocol.Delta{Operations: entry.Operations})
		if entry.PayloadSize > 0 {
			input.Command = strconv.FormatUint(version, 10)
		}
		m.debt.total += deltaReplayTime + time.Duration(len(entry.Operations)+entry.PayloadSize)*replayTimePerByte
		d.quota.isSent = false
		m.dispatchStateInput(input)
	}
	// The owners may already count the queued deltas.
	switch unusedSize := status.RemainingSize + uint64(status.QueuedSize); {
	case d.phase != logIdle || m.primary == nil && m.closeReason != "":
	case d.version < status.Version:
		if status.QueuedSize == 0 { // Otherwise an append has lost its version, which ends the session.
			d.phase = logReading
			m.options.Visit.ReadLog(d.version, status.Version)
		}
	case !d.quota.isSent && m.primary != nil && m.primary.isEmulator():
		d.quota = quotaState{isSent: true, size: status.RemainingSize}
		m.dispatchStateInput(protocol.NewQuota(status.RemainingSize))
	case d.quota.isSent && d.quota.usedSize+unusedSize+quotaTolerance < d.quota.size: // Other visits have taken the difference.
		d.quota.size = d.quota.usedSize + unusedSize
		m.dispatchStateInput(protocol.NewQuota(unusedSize))
	}
}

// getAppendWindow shrinks near a bound, since a lower quota cannot apply to earlier input.
func (s VisitStatus) getAppendWindow() int {
	return int(min(max(s.RemainingSize/16, quotaTolerance), appendWindow))
}

func (m *Machine) dispatchStateInput(input protocol.Message) {
	if m.appendStateEntry(input); m.primary != nil {
		m.sendStateInput(m.primary, input)
	}
}

func (m *Machine) appendStateEntry(input protocol.Message) {
	isReplied := m.repliedOffset == m.options.Transcript.Size()
	if m.appendEntry(protocol.Input, input); isReplied {
		m.repliedOffset = m.options.Transcript.Size()
	}
}

// sendStateInput sends l a quota or another connection's delta.
func (m *Machine) sendStateInput(l *leg, input protocol.Message) {
	switch b := &l.flow.barriers; {
	case input.Kind == protocol.KindQuota:
		if l.isEmulator() {
			l.sendMessage(input)
		}
	case l.tier == protocol.Full:
		l.sendMessage(input)
	case !l.isEmulator():
		m.failLeg(l, errNoDeltas)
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
func (m *Machine) isPrimaryContested() bool {
	return m.closeReason == "" && !m.exchanges.hasElectedReply() &&
		slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.vote != nil && x == m.exchanges.findOldestExchange(x.channel) })
}

// acceptDelta stores the primary's next delta, unless that has to wait.
func (m *Machine) acceptDelta(next queuedDelta) (isAccepted bool) {
	d, isWrite := &m.log, next.output.Has(protocol.Persistent)
	delta, _ := protocol.DecodeDelta(next.output.Data) // handleDelta has checked it.
	expected := protocol.NewExpectedDelta(delta.Operations)
	expected.Flags |= next.output.Flags & protocol.Persistent
	switch {
	case !m.options.Retention || next.output.IsTransientDelta() || d.repeatCount == 0 && m.visit.isStale && !isWrite:
		expected.Flags |= protocol.Immediate // It is no entry of the log.
	case d.repeatCount > 0:
		d.repeatCount--
	case m.visit.isStale:
		m.resolveStaleWrite()
		return false
	case !m.acquireToken() || !d.isCurrent(m.visit.status.Version):
		return false
	case next.isOutdatedWrite():
		m.closeForVisit("a running command has written at the same time as another connection")
		return false
	default:
		d.version++
		d.quota.usedSize += uint64(len(delta.Operations) + len(delta.Payload))
		m.visit.status.QueuedSize += len(next.output.Data)
		m.options.Visit.AppendDelta(d.version, delta, isWrite)
	}
	d.accepted.addDelta(next.output)
	if isWrite {
		m.visit.hasWritten = true
		m.primary.deltas.writeLead--
	}
	m.appendStateEntry(expected)
	return true
}

// escalateBeforeLimit hands a session off while its visit's quota and its transcript still permit that.
func (m *Machine) escalateBeforeLimit() {
	switch h := &m.handoff; {
	case !m.options.Retention || h.isNearLimit || m.pinCause != "":
	case m.log.quota.isHalfUsed():
		h.isNearLimit = true
		m.yieldToSlot(quotaTrigger)
	case m.options.Transcript.IsHalfFull():
		h.isNearLimit = true
		m.yieldToSlot(transcriptTrigger)
	}
}
