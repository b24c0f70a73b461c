package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// This file keeps the visit's slot equal to the state of a cheap primary.

// transcriptTrigger hands off a session before it is pinned, after which no slot could get its writes.
var transcriptTrigger = &rules.Trigger{Rule: "transcript limit", HoldTimeout: rules.DefaultHoldTimeout}

func (m *Machine) escalateBeforePin() {
	if m.options.Retention && !m.handoff.isTranscriptFull && m.pinCause == "" && m.options.Transcript.IsHalfFull() {
		m.handoff.isTranscriptFull, m.visit.isYielding = true, true
		m.beginHold(phaseHoldingTrigger, transcriptTrigger, "", 0)
	}
}

// mayReplaceSlot reports whether a replay of the session has all writes of its visit.
func (m *Machine) mayReplaceSlot() bool {
	v := &m.visit
	return m.options.Retention && m.tier == protocol.Cheap && m.pinCause == "" && !v.lacksToken && !v.isStale && !v.isOutdated
}

// flagHiddenWrite sets Persistent on the next output of c if the decoy cannot report a
// write: it is a third party's, or a sleeping command outlives its channel.
func (m *Machine) flagHiddenWrite(x *exchange, c *channel) {
	output := &c.actual.messages[0]
	if !m.options.Retention || m.tier == protocol.Full || output.Has(protocol.Persistent) || x.isEcho(*output) || x.vote != nil {
		return
	}
	// Unparsed data can reach no slot, so its visit stays with the third party.
	isExempt := m.inputs.hasRaw || m.visit.presumesWrites && m.pinCause != ""
	if x.hasHiddenWrite && !isExempt || x.maySleep && m.isChannelEnd(*output) && !m.isReadOnly(x) {
		output.Flags, c.writeTime = output.Flags|protocol.Persistent, c.arrivalTime
	}
}

// mustRejectWrite reports whether a further write would reach no slot, and cost the
// visit the state that it has.
func (m *Machine) mustRejectWrite() bool {
	if m.refusals.lackedSlot && !m.visit.isUnsaved && m.mustSaveWrites() {
		return true
	}
	// A lost proxy may have retained a slot after the session's checkpoint.
	mayHaveSlot := m.visit.hasWritten && !m.visit.isUnsaved || m.pinCause == causeTranscriptLoss
	return m.options.Retention && m.tier == protocol.Cheap && m.pinCause != "" && mayHaveSlot
}

func (m *Machine) isInVisitSlot(l *leg) bool {
	return m.options.Retention && m.tier == protocol.Cheap && l.tier == protocol.Full && (l.id == m.visit.retainedLeg || m.visit.isStale)
}

// getSentOffset returns the offset before which l has been sent the transcript's inputs.
func (l *leg) getSentOffset() int64 {
	if l.hasHeadInput {
		return int64(Never)
	}
	return l.replay.offset
}

// getSlotOffset is getSentOffset for the visit's slot.
func (m *Machine) getSlotOffset() int64 {
	if index := slices.IndexFunc(m.legs, m.isInVisitSlot); index >= 0 {
		return m.legs[index].getSentOffset()
	}
	if m.pinCause != "" && m.visit.isUnsaved {
		return m.options.Transcript.Size() // A backup of the transcript may become the slot.
	}
	return m.slotOffset
}

// observeLegEnd precedes the close of l. Without its follower, a retained slot may be gone or expire.
func (m *Machine) observeLegEnd(l *leg) {
	if !m.isInVisitSlot(l) {
		return
	}
	m.slotOffset = min(l.getSentOffset(), m.options.Transcript.Size()+1)
	if m.closeReason == "" && !l.hasDiverged && !m.refusals.isUnrepeatable && m.mayReplaceSlot() {
		m.visit.isUnsaved = m.visit.isUnsaved || m.visit.hasWritten
	}
}

// hasUndeliveredWrite reports whether the primary has a write that the transcript will get.
func (m *Machine) hasUndeliveredWrite() bool {
	return m.closeReason == "" && m.primary != nil && slices.ContainsFunc(m.primary.channels, func(c *channel) bool {
		return !c.actual.isEmpty() && c.actual.messages[0].Has(protocol.Persistent|protocol.Unsupported)
	})
}

// saveRunningCommands runs at the close. A command outlives its connection, so one that may write needs a slot.
func (m *Machine) saveRunningCommands() {
	for _, x := range m.exchanges {
		if !x.submitted || x != m.findOldestExchange(x.channel) || !m.mayReplaceSlot() {
			continue
		}
		if !m.isReadOnly(x) {
			m.visit.isUnsaved, m.visit.hasWritten = true, true
			m.unfinishedWrites = append(m.unfinishedWrites, x.channel)
		}
	}
}

// waitUntilSaved reports whether l, which is caught up, can lose its lease without losing a write.
func (m *Machine) waitUntilSaved(l *leg) (isSaved bool) {
	for index := range l.replay.channels {
		if p := &l.replay.channels[index]; !p.write.isSet && slices.Contains(m.unfinishedWrites, p.number) {
			p.write = milestone{isSet: true, time: p.inputTime, lag: p.inputLag} // The command must have started.
		}
	}
	return m.waitForOpenExchanges(l) && !m.hasUndeliveredWrite() && l.flow.barriers.answeredCount >= l.flow.barriers.restoreNumber
}

// getCloseDeadline keeps a follower that still makes progress, since a copy would start over.
func (m *Machine) getCloseDeadline() time.Duration {
	if leader, _ := m.rankFollowers(roleTarget); leader != nil {
		return max(m.closeDeadline, leader.getReplayDeadline(closeTimeout))
	}
	return m.closeDeadline
}

// recordHalfClose gives followers the effect that a half-close has had on a channel.
// The half-close itself would end their leases before their slots are retained.
func (m *Machine) recordHalfClose(channelNumber uint32) {
	queue := &m.inputs
	if !queue.hasSentHalfClose || slices.Contains(queue.closedChannels, channelNumber) {
		return
	}
	if kind := m.policy.GetChannelKinds().EOF; kind != protocol.KindNone {
		queue.closedChannels = append(queue.closedChannels, channelNumber)
		m.appendEntry(protocol.Input, protocol.Message{Channel: channelNumber, Kind: kind, Flags: protocol.Continue})
	}
}

// mayReplay reports whether l may be sent input. An input that changed nothing on the
// emulator can do so in the slot of other connections, whose state is different.
func (m *Machine) mayReplay(l *leg, input protocol.Message) bool {
	if !m.visit.isStale || l.role != roleTarget || l.id == m.visit.retainedLeg {
		return true
	}
	executed, isWhollyRefused := m.removeRefusedPart(l.replay.offset, input)
	return isWhollyRefused || m.policy.IsReadOnly(executed)
}

// isReadOnly reports whether x and the later exchanges of its channel are.
func (m *Machine) isReadOnly(x *exchange) bool {
	return m.pinCause == "" && m.scanTranscript(x.inputOffset, m.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		return direction != protocol.Input || message.Channel != x.channel || m.policy.IsReadOnly(message)
	})
}
