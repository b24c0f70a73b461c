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
func (dp *dispatcher) dispatchInputs() {
	if dp.inputs.isOutOfBandFirst {
		dp.dispatchOutOfBandInputs()
	}
	head := &dp.inputs.head
	for dp.isAcceptingInput() && dp.primary.unsentSize < sendWindow {
		if !head.isSet {
			head.message, head.isSet = dp.takeUnblockedInput()
		}
		if dispatchTime := dp.getDispatchTime(head); dp.now < dispatchTime {
			dp.scheduleWakeup(dispatchTime)
			return
		}
		if !dp.keeper.admitInput(head.message) {
			return
		}
		dp.changed = true
		if dp.tier == protocol.Cheap && !head.isClassified {
			dp.classifyInput(head)
			continue
		}
		dp.dispatchInput(head)
		dp.inputs.size -= head.message.Size()
		dp.effects.Consume(head.message)
		*head = headInput{}
	}
}

func (dp *dispatcher) isAcceptingInput() bool {
	return dp.primary != nil && dp.primary.isOpen() && !dp.handoff.phase.isHolding()
}

func (e *environment) isRisky(input protocol.Message) bool {
	return input.Has(protocol.Submit) && e.rules.IsRisky(input.Command)
}

func (dp *dispatcher) classifyInput(head *headInput) {
	var trigger *rules.Trigger
	if head.message.Has(protocol.Submit) {
		trigger = dp.rules.ClassifyCommand(head.message.Command)
	}
	if trigger == nil && dp.exchanges.findInterrupted(head.message) != nil {
		trigger = dp.rules.GetTypeAheadTrigger()
	}
	if trigger == nil && head.message.Has(protocol.Submit) && dp.racesWithBlockedProgram(head.message) {
		trigger = dp.rules.InspectOutput(protocol.Message{Flags: protocol.Unsupported | protocol.Approximate})
	}
	head.isClassified, head.isTrigger, head.isRisky = true, trigger != nil, dp.isRisky(head.message)
	dp.debt.observeInput(head.message, dp.isAnswered(), dp.inputs.hasRequests[head.message.Channel] || isFileAccess(head.message))
	if trigger != nil {
		dp.debt.observeTrigger()
		dp.beginHold(phaseHoldingTrigger, trigger, head.message.Command, 0)
	}
}

func (dp *dispatcher) dispatchOutOfBandInputs() {
	if !dp.isAcceptingInput() || len(dp.inputs.outOfBand) == 0 {
		return
	}
	// An emulator has nothing to cancel, but its reply may yet move the query to a full machine.
	if dp.tier == protocol.Cheap && dp.primary.isSynchronous && !dp.isAnswered() && !dp.inputs.isOutOfBandFirst {
		return
	}
	for _, input := range dp.inputs.outOfBand {
		dp.primary.sendMessage(input)
	}
	dp.inputs.outOfBand, dp.inputs.isOutOfBandFirst, dp.inputs.hasSentOutOfBand = nil, false, true
}

// getDispatchTime returns when the primary may be sent head, or Never if that
// depends on an event.
func (dp *dispatcher) getDispatchTime(head *headInput) time.Duration {
	input := head.message
	switch {
	case !head.isSet, len(dp.exchanges) >= pipelineLimit && !input.Has(protocol.Continue):
		return Never
	case dp.tier == protocol.Full || head.isClassified:
		return 0
	case input.Has(protocol.Script) && !dp.primary.hasGreeted:
		return Never
	}
	dispatchTime := dp.getThrottleTime(input)
	if x := dp.exchanges.findInterrupted(input); x != nil {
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

func (dp *dispatcher) dispatchInput(head *headInput) {
	if head.message.Has(protocol.Script) {
		dp.beginScriptLine(head)
	}
	input := head.message
	dp.inputs.trackChannel(&input)
	dp.inputs.activityTime = dp.now
	dp.inputs.hasRaw = dp.inputs.hasRaw || input.Kind == protocol.KindRaw
	if input.Kind == protocol.KindCloseWrite {
		dp.sendHalfClose()
		dp.inputs.halfClosed, dp.inputs.hasSentHalfClose = true, true
		for _, x := range dp.exchanges {
			dp.recordHalfClose(x.channel)
		}
		return
	}
	dp.observeIdleInput(input)
	x := dp.joinExchange(input)
	if x != nil && !x.hasInput {
		x.inputOffset, x.hasInput = dp.options.Transcript.Size(), true
	}
	dp.sendInput(dp.primary, input, len(dp.exchanges) == 1)
	dp.appendEntry(protocol.Input, input)
	if dp.tier == protocol.Full {
		dp.replayer.speculation.executedEnd = dp.options.Transcript.Size()
		return
	}
	dp.keeper.observeHiddenWrite(x, input)
	var latency time.Duration
	if x != nil && isTimed(input) {
		latency = dp.latency.DrawLatency(input)
		dp.scheduleRelease(x, input, latency)
	}
	dp.addReplayTime(input, latency)
	dp.voters.bulkSize += len(input.Data)
	if dp.voters.followJobs(input); dp.now < dp.voters.jobEndTime || input.Has(protocol.Submit) && input.Has(protocol.Continue) && input.Has(protocol.Stream) {
		dp.debt.phase = debtUnknown
	}
	if x != nil {
		x.isFlushed = input.Has(protocol.Flush)
	}
	if x != nil && x.hasRiskyRest {
		dp.voters.extendHorizon()
	}
	dp.inputs.extendRiskyTransfer(x, input, head.isRisky)
	if dp.inputs.extendRiskyCommand(input, head.isRisky) && x != nil {
		dp.voting.beginVote(x)
	}
}
