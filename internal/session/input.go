package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

const (
	// pipelineLimit bounds the open exchanges of a session.
	pipelineLimit = 512
	// typeAheadTimeout is how long terminal input waits for the prompt. After
	// it, the session escalates, and the input goes to the running command.
	typeAheadTimeout = 500 * time.Millisecond
)

// inputQueue holds the inputs that the primary has not been sent.
type inputQueue struct {
	*environment
	liveChannels []uint32
	messages     []protocol.Message
	size         int
	head         headInput
	scripts      []*script
	// blockedChannels holds inputs that precede the others of their channels.
	blockedChannels []*blockedChannel
	// hasRequests has each channel whose program has started. It is true once
	// a framed request, as in SFTP, has followed that start.
	hasRequests map[uint32]bool
	// outOfBand holds at most one input of each kind. They wait while the query
	// that they cancel is held, or is being replayed after a failure.
	outOfBand []protocol.Message
	// isOutOfBandFirst is set if all queued inputs arrived after those of outOfBand.
	isOutOfBandFirst bool
	hasSentOutOfBand bool
	// riskyTerminals lists the channels whose unfinished command has a risky line.
	riskyTerminals []uint32
	// riskyTransfers lists the channels whose last command was risky, and may have opened a file.
	riskyTransfers []uint32
	// activityTime is the time of the last dispatched input or delivered output.
	activityTime time.Duration
	halfClosed   bool
	hasRaw       bool
	// closedChannels lists those whose EOF is in the transcript because of hasSentHalfClose.
	hasSentHalfClose bool
	closedChannels   []uint32
	// hasTypeAhead is set once a line was sent before its prompt or boundary.
	// The reply to such a line has no exchange.
	hasTypeAhead bool
}

// headInput is the input that the primary is sent next.
type headInput struct {
	message                                 protocol.Message
	isSet, isClassified, isTrigger, isRisky bool
}

func isKeystroke(input protocol.Message) bool {
	return input.Has(protocol.Interactive) && !input.Has(protocol.Submit)
}

// isTimed reports whether the latency of a reply counts from input.
func isTimed(input protocol.Message) bool {
	return !input.Has(protocol.Continue) || input.Has(protocol.Submit)
}

// HandleInput reports input from the attacker, which the caller has appended to
// the capture log.
func (m *Machine) HandleInput(input protocol.Message) {
	switch {
	case m.closeReason != "":
	case !input.Has(protocol.OutOfBand):
		m.inputs.isOutOfBandFirst = len(m.inputs.outOfBand) > 0 && (m.inputs.isOutOfBandFirst || m.inputs.size == 0)
		m.inputs.messages = append(m.inputs.messages, input)
		m.inputs.size += input.Size()
	case !slices.ContainsFunc(m.inputs.outOfBand, func(queued protocol.Message) bool { return queued.Kind == input.Kind }):
		m.inputs.outOfBand = append(m.inputs.outOfBand, input)
	}
}

// GetQueuedInputSize returns the total Size of the inputs that wait for the
// primary. The caller bounds it by not reading.
func (m *Machine) GetQueuedInputSize() int { return m.inputs.size }

// dispatchInputs sends queued inputs to the primary, in the order of each channel.
func (m *Machine) dispatchInputs() {
	if m.inputs.isOutOfBandFirst {
		m.dispatchOutOfBandInputs()
	}
	head := &m.inputs.head
	for m.isAcceptingInput() && m.primary.unsentSize < sendWindow {
		if !head.isSet {
			head.message, head.isSet = m.takeUnblockedInput()
		}
		if dispatchTime := m.getDispatchTime(head); m.now < dispatchTime {
			m.scheduleWakeup(dispatchTime)
			return
		}
		if !m.admitInput(head.message) {
			return
		}
		m.changed = true
		if m.tier == protocol.Cheap && !head.isClassified {
			m.classifyInput(head)
			continue
		}
		m.dispatchInput(head)
		m.inputs.size -= head.message.Size()
		m.effects.Consume(head.message)
		*head = headInput{}
	}
}

func (m *Machine) isAcceptingInput() bool {
	return m.primary != nil && m.primary.isOpen() && !m.handoff.phase.isHolding()
}

func (e *environment) isRisky(input protocol.Message) bool {
	return input.Has(protocol.Submit) && e.rules.IsRisky(input.Command)
}

func (m *Machine) classifyInput(head *headInput) {
	var trigger *rules.Trigger
	if head.message.Has(protocol.Submit) {
		trigger = m.rules.ClassifyCommand(head.message.Command)
	}
	if trigger == nil && m.exchanges.findInterrupted(head.message) != nil {
		trigger = m.rules.GetTypeAheadTrigger()
	}
	if trigger == nil && head.message.Has(protocol.Submit) && m.racesWithBlockedProgram(head.message) {
		trigger = m.rules.InspectOutput(protocol.Message{Flags: protocol.Unsupported | protocol.Approximate})
	}
	head.isClassified, head.isTrigger, head.isRisky = true, trigger != nil, m.isRisky(head.message)
	m.debt.observeInput(head.message, m.isAnswered(), m.inputs.hasRequests[head.message.Channel] || isFileAccess(head.message))
	if trigger != nil {
		m.debt.observeTrigger()
		m.beginHold(phaseHoldingTrigger, trigger, head.message.Command, 0)
	}
}

func (m *Machine) dispatchOutOfBandInputs() {
	if !m.isAcceptingInput() || len(m.inputs.outOfBand) == 0 {
		return
	}
	// An emulator has nothing to cancel, but its reply may yet move the query to a full machine.
	if m.tier == protocol.Cheap && m.primary.isSynchronous && !m.isAnswered() && !m.inputs.isOutOfBandFirst {
		return
	}
	for _, input := range m.inputs.outOfBand {
		m.primary.sendMessage(input)
	}
	m.inputs.outOfBand, m.inputs.isOutOfBandFirst, m.inputs.hasSentOutOfBand = nil, false, true
}

// getDispatchTime returns when the primary may be sent head, or Never if that
// depends on an event.
func (m *Machine) getDispatchTime(head *headInput) time.Duration {
	input := head.message
	switch {
	case !head.isSet, len(m.exchanges) >= pipelineLimit && !input.Has(protocol.Continue):
		return Never
	case m.tier == protocol.Full || head.isClassified:
		return 0
	case input.Has(protocol.Script) && !m.primary.hasGreeted:
		return Never
	}
	dispatchTime := m.getThrottleTime(input)
	if x := m.exchanges.findInterrupted(input); x != nil {
		dispatchTime = max(dispatchTime, x.releaseTime+typeAheadTimeout)
	}
	return dispatchTime
}

// findInterrupted returns the running command for which input is the first
// type-ahead, or nil. That is echoed at a position which no replay reproduces,
// and its reply has no exchange for a vote to judge.
func (list exchangeList) findInterrupted(input protocol.Message) *exchange {
	if x := list.findNewestExchange(input.Channel); x != nil && x.submitted && !x.readsTerminal && input.Has(protocol.Interactive) {
		return x
	}
	return nil
}

func (m *Machine) dispatchInput(head *headInput) {
	if head.message.Has(protocol.Script) {
		m.beginScriptLine(head)
	}
	input := head.message
	m.inputs.trackChannel(&input)
	m.inputs.activityTime = m.now
	m.inputs.hasRaw = m.inputs.hasRaw || input.Kind == protocol.KindRaw
	if input.Kind == protocol.KindCloseWrite {
		m.sendHalfClose()
		m.inputs.halfClosed, m.inputs.hasSentHalfClose = true, true
		for _, x := range m.exchanges {
			m.recordHalfClose(x.channel)
		}
		return
	}
	m.observeIdleInput(input)
	x := m.joinExchange(input)
	if x != nil && !x.hasInput {
		x.inputOffset, x.hasInput = m.options.Transcript.Size(), true
	}
	m.sendInput(m.primary, input, len(m.exchanges) == 1)
	m.appendEntry(protocol.Input, input)
	if m.tier == protocol.Full {
		m.speculation.executedEnd = m.options.Transcript.Size()
		return
	}
	if x != nil && m.options.Retention && m.pool.IsExternal(m.primary.decoy) && !m.inputs.hasRaw && !m.semantics.IsReadOnly(input) {
		x.hasHiddenWrite = true
	}
	var latency time.Duration
	if x != nil && isTimed(input) {
		latency = m.latency.DrawLatency(input)
		m.scheduleRelease(x, input, latency)
	}
	m.addReplayTime(input, latency)
	m.voters.bulkSize += len(input.Data)
	if m.voters.followJobs(input); m.now < m.voters.jobEndTime || input.Has(protocol.Submit) && input.Has(protocol.Continue) && input.Has(protocol.Stream) {
		m.debt.phase = debtUnknown
	}
	if x != nil {
		x.isFlushed = input.Has(protocol.Flush)
	}
	if x != nil && x.hasRiskyRest {
		m.voters.extendHorizon()
	}
	m.inputs.extendRiskyTransfer(x, input, head.isRisky)
	if m.inputs.extendRiskyCommand(input, head.isRisky) && x != nil {
		m.beginVote(x)
	}
}

func (m *Machine) sendHalfClose() {
	m.primary.hasHalfClose = true
	m.primary.sendMessage(protocol.Message{Kind: protocol.KindCloseWrite, Flags: protocol.Continue})
}
