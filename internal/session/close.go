package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

const (
	// closeTimeout bounds the wait for further output after the attacker's half-close,
	// and for the token that the primary's last deltas need.
	closeTimeout = 10 * time.Second
	// replyTimeout replaces it while a reply is known to be outstanding.
	replyTimeout = 30 * time.Minute
	// hangUpTimeout is how long an emulator may take to save its shells' histories.
	hangUpTimeout = 2 * time.Second
	// orphanTimeout replaces it if a command that may write has outlived the connection.
	orphanTimeout = 10 * time.Minute
)

// CloseCause classifies the end of a session.
type CloseCause uint8

const (
	// CloseOther includes each regular end.
	CloseOther CloseCause = iota
	// CloseNoDecoy means that the session never had a primary.
	CloseNoDecoy
	// CloseVisit means that the primary could not keep its visit's state.
	CloseVisit
)

// IsClosed reports whether the conversation is over. Effects.Finish follows the primary's last delta.
func (m *Machine) IsClosed() bool { return m.closeReason != "" }

// jobTrigger hands off a session that leaves a background job. A delta would lack its directory and environment.
var jobTrigger = &rules.Trigger{Rule: rules.CauseBackgroundJob, HoldTimeout: rules.DefaultHoldTimeout}

// requestClose is beginClose after an attempt to move running jobs to a slot, where later connections see them.
func (m *Machine) requestClose(reason string) {
	switch hasJob := m.options.Retention && m.now < m.voters.jobEndTime && !m.visit.isStale; {
	case m.requestedClose != "" || m.closeReason != "":
	case hasJob && m.tier == protocol.Cheap && m.isReplayable() && m.isLeaderOfVisit():
		m.requestedClose, m.visit.isYielding = reason, true
		m.beginHold(phaseHoldingTrigger, jobTrigger, "", m.options.UnsupportedTimeout)
	default:
		m.beginClose(reason)
	}
}

func (m *Machine) beginClose(reason string) {
	if m.closeReason != "" {
		return
	}
	m.closeReason, m.closeDeadline, m.changed = reason, m.now, true
	m.debt.observeClose(m.isAnswered())
	if m.handoff.phase.isHolding() {
		m.abortHandoff(reason)
	}
	m.releaseFollowers((*leg).isFollower)
	m.abandonHiddenWrites()
	m.hangUp()
}

// closeForVisit also discards the primary's changes that the log lacks. None was confirmed.
func (m *Machine) closeForVisit(detail string) {
	if m.primary = nil; m.closeReason == "" {
		m.closeCause = CloseVisit
	}
	m.beginClose("visit: " + detail)
	m.closeLegs(func(*leg) bool { return true })
}

// hangUp lets an emulator end its terminals and finish its commands, as a server does.
func (m *Machine) hangUp() {
	l, kind := m.primary, m.semantics.GetChannelKinds().HangUp
	if l == nil || !l.hasInput || l.ended || kind == protocol.KindNone || !m.options.Retention || m.visit.isStale || !l.isEmulator() {
		return
	}
	m.visit.mayWriteLater = m.MayWriteLater() || slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.submitted && !m.isReadOnly(x) })
	switch {
	case m.visit.mayWriteLater:
		m.closeDeadline = m.now + orphanTimeout
	case len(m.inputs.liveChannels) > 0 || m.visit.hasWritten:
		m.closeDeadline = m.now + hangUpTimeout
	default:
		return
	}
	l.sendMessage(protocol.Message{Kind: kind, Flags: protocol.Continue})
}

// observeOrphan is given each delivered output. A sleeping command outlives its channel.
func (m *Machine) observeOrphan(x *exchange, output protocol.Message) {
	if x.maySleep && m.isChannelEnd(output) && !m.visit.mayWriteLater {
		m.visit.mayWriteLater = !m.isReadOnly(x)
	}
}

// isReadOnly reports whether x and the later exchanges of its channel are known to be.
func (m *Machine) isReadOnly(x *exchange) bool {
	return m.pinCause == "" && m.scanTranscript(x.inputOffset, m.options.Transcript.Size(), func(_ int64, direction protocol.Direction, message protocol.Message) bool {
		return direction != protocol.Input || message.Channel != x.channel || m.semantics.IsReadOnly(message)
	})
}

func (m *Machine) advanceClose() {
	switch {
	case m.requestedClose != "":
		if !m.handoff.phase.isHolding() && m.durableEpoch == m.epoch {
			m.beginClose(m.requestedClose)
		}
	case m.primary != nil && m.primary.ended && m.primary.getQueuedSize() == 0 && m.undeliveredSize == 0:
		m.requestClose("decoy closed")
	case m.inputs.halfClosed && (m.isAnswered() && m.inputs.size+m.undeliveredSize == 0 && !m.inputs.hasTypeAhead || m.now >= m.getHalfCloseDeadline()):
		m.requestClose("attacker closed")
	case m.inputs.halfClosed:
		m.scheduleWakeup(m.getHalfCloseDeadline())
	}
	if m.closeReason == "" {
		return
	}
	if deadline := m.getFinishTime(); m.now < deadline {
		m.scheduleWakeup(deadline)
		return
	}
	m.closeLegs(func(*leg) bool { return true })
	m.finished = true
	m.effects.Finish(m.closeCause, m.closeReason)
}

// getFinishTime returns until when a closed session waits for its primary's deltas.
func (m *Machine) getFinishTime() time.Duration {
	switch l := m.primary; {
	case l == nil:
		return 0
	case !l.deltas.isEmpty():
		return m.closeDeadline + closeTimeout
	case l.ended:
		return 0
	default:
		return m.closeDeadline
	}
}

// getHalfCloseDeadline does not wait for the commands of channels, since sshd ends a connection at its half-close.
func (m *Machine) getHalfCloseDeadline() time.Duration {
	awaitsReply := m.inputs.size > 0 || slices.ContainsFunc(m.exchanges, func(x *exchange) bool { return x.submitted && x.channel == 0 })
	if m.undeliveredSize > 0 || awaitsReply && len(m.inputs.liveChannels) == 0 {
		return m.inputs.activityTime + replyTimeout
	}
	return m.inputs.activityTime + closeTimeout
}

// recordHalfClose gives followers the effect that a half-close has had on a channel.
// The half-close itself would end their leases.
func (m *Machine) recordHalfClose(channelNumber uint32) {
	queue := &m.inputs
	if !queue.hasSentHalfClose || slices.Contains(queue.closedChannels, channelNumber) {
		return
	}
	if kind := m.semantics.GetChannelKinds().EOF; kind != protocol.KindNone {
		queue.closedChannels = append(queue.closedChannels, channelNumber)
		m.appendEntry(protocol.Input, protocol.Message{Channel: channelNumber, Kind: kind, Flags: protocol.Continue})
	}
}
