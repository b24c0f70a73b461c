package session

import (
	"slices"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// exchange is an exchange whose end the attacker has not been sent.
type exchange struct {
	channel uint32
	// unsolicited exchanges were opened by output and have no input yet.
	unsolicited bool
	interactive bool
	// inputOffset is that of the first input in the transcript, if hasInput is set, and submitOffset that of the last command.
	inputOffset, submitOffset int64
	hasInput                  bool
	// maySleep is set from an Approximate output until a refusal.
	maySleep bool
	// hasHiddenWrite is set by an input that may write on a third-party decoy.
	hasHiddenWrite bool
	// ambiguousCommands lists the refused commands of which x has another, equal line.
	ambiguousCommands []string
	// submitted is false for a terminal line that is still being typed.
	submitted bool
	// readsTerminal is set once type-ahead has stopped waiting for the prompt.
	readsTerminal bool
	// isContinued is set while the output ends with a continuation prompt.
	isContinued bool
	command     string
	// commandStored is set once a transcript entry of the reply holds command.
	commandStored bool
	submitTime    time.Duration
	// answered is set by the first output that follows the submit.
	answered bool
	// escalated is set once the reply has triggered an escalation,
	// unsupported once its Unsupported flag has, and isRefused once a refusal has.
	escalated, unsupported, isRefused bool
	// heldDuration is how long an aborted handoff held the input.
	heldDuration time.Duration
	pacedInput   protocol.Message
	// The paced times of echo, of the reply's text and of its end.
	echoTime, releaseTime, endTime time.Duration
	vote                           *vote
	// elected is set while output that has won a vote is queued on the primary.
	elected bool
	// isFlushed is set while the last input has protocol.Flush, so that a vote cannot wait for the End.
	isFlushed bool
	// hasRiskyRest is set if a risky command's output may follow its vote. A giveaway in that
	// starts another vote. isHeadJudged is set once the next output has been inspected for one.
	hasRiskyRest, isHeadJudged bool
}

// exchangeList has the open exchanges of a session, oldest first.
type exchangeList []*exchange

func (list exchangeList) findOldestExchange(channelNumber uint32) *exchange {
	for _, x := range list {
		if x.channel == channelNumber {
			return x
		}
	}
	return nil
}

func (list exchangeList) findNewestExchange(channelNumber uint32) *exchange {
	for _, x := range slices.Backward(list) {
		if x.channel == channelNumber {
			return x
		}
	}
	return nil
}

// joinExchange returns the exchange of input, which is nil for a Continue input
// on an idle channel.
func (m *Machine) joinExchange(input protocol.Message) *exchange {
	x := m.exchanges.findNewestExchange(input.Channel)
	continued := input.Has(protocol.Continue)
	if continued && (x == nil || !input.Has(protocol.Submit)) {
		return x
	}
	if !continued && (x == nil || !x.unsolicited && !input.Has(protocol.Interactive)) {
		x = &exchange{channel: input.Channel}
		m.exchanges = append(m.exchanges, x)
	}
	x.unsolicited, x.interactive = false, input.Has(protocol.Interactive)
	x.readsTerminal = x.interactive && x.submitted
	if !isKeystroke(input) {
		m.inputs.hasTypeAhead = m.inputs.hasTypeAhead || x.interactive && x.submitted
		x.submitted, x.submitTime, x.answered = true, m.now, false
		x.command, x.commandStored, x.submitOffset = input.Command, false, m.options.Transcript.Size()
	}
	return x
}

// scheduleRelease paces the output for input.
func (m *Machine) scheduleRelease(x *exchange, input protocol.Message, latency time.Duration) {
	if !m.options.Pacing {
		latency = 0
	}
	if isKeystroke(input) {
		x.echoTime = m.now + latency
	} else {
		// The time for which a failed handoff held the input counts as latency.
		if x.pacedInput = input; input.Has(protocol.Opaque) {
			x.pacedInput.Data = nil // Its class does not depend on it, and each checkpoint would carry it.
		}
		x.endTime = m.now + max(latency-m.handoff.heldDuration, 0)
		x.releaseTime = max(x.endTime-m.latency.DrawLead(input), m.now)
		x.heldDuration, m.handoff.heldDuration = m.handoff.heldDuration, 0
	}
}

// deliverOutputs passes the primary's output to the attacker.
func (m *Machine) deliverOutputs() {
	if m.primary == nil || m.durableEpoch < m.epoch {
		return
	}
	// Channels take turns, or bulk output on one would starve the others.
	channels := m.primary.channels
	for blockedCount := 0; blockedCount < len(channels) && m.undeliveredSize < sendWindow && m.closeReason == ""; m.deliveryIndex++ {
		m.deliveryIndex %= len(channels)
		blockedCount++
		if c := channels[m.deliveryIndex]; !c.actual.isEmpty() && m.deliverNextOutput(c) {
			blockedCount = 0
		}
	}
	if m.undeliveredSize < sendWindow {
		m.deliveryIndex = 0
	}
}

// deliverNextOutput delivers the oldest output of c, unless that has to wait.
func (m *Machine) deliverNextOutput(c *channel) (isDelivered bool) {
	x := m.exchanges.findOldestExchange(c.number)
	if x == nil {
		if len(m.exchanges) >= pipelineLimit+channelLimit {
			m.beginClose("the decoy has output on too many channels")
			return false
		}
		x = &exchange{channel: c.number, unsolicited: true}
		m.exchanges = append(m.exchanges, x)
	}
	output := c.actual.messages[0]
	if m.tier == protocol.Cheap {
		m.judgeRest(x, output)
		m.inspectOutput(x, output)
	}
	if !m.admitOutput(x, output) {
		return false
	}
	if releaseTime := m.getReleaseTime(x, output); m.now < releaseTime {
		m.scheduleWakeup(releaseTime)
		return false
	}
	c.actual.dropMessages(1)
	x.elected, x.isHeadJudged = x.elected && !c.actual.isEmpty(), false
	m.deliverOutput(x, output)
	return true
}

func (x *exchange) isEcho(output protocol.Message) bool {
	return x.interactive && output.Has(protocol.Opaque)
}

// inspectOutput times a cheap decoy's output and applies the escalation rules to it.
func (m *Machine) inspectOutput(x *exchange, output protocol.Message) {
	if !x.isEcho(output) && x.submitted && !x.answered {
		x.answered = true
		m.voters.addVoterReplayTime(m.now - x.submitTime)
		if x.submitTime < x.endTime && x.endTime < m.now {
			m.effects.ObserveOverrun(x.pacedInput, x.endTime-x.submitTime, m.now-x.submitTime)
		}
	}
	isUnsupported := output.Has(protocol.Unsupported)
	x.maySleep = x.submitted && isSleep(output) || x.maySleep && !output.IsRefusal()
	if x.unsupported && (x.isRefused || !output.IsRefusal()) || !isUnsupported && (x.escalated || x.vote != nil || x.isEcho(output)) {
		return
	}
	if output.Has(protocol.Approximate) && !m.isLeaderOfVisit() {
		return // The reply is true, and a handoff would close another connection of the visit.
	}
	trigger := m.rules.InspectOutput(output)
	if trigger == nil && isUnsupported && m.handoff.phase.isPending() {
		// The rules do not escalate for it, but a target is already on its way.
		trigger = &rules.Trigger{Rule: rules.CauseUnsupported}
	}
	if trigger == nil {
		return
	}
	x.escalated, x.unsupported, x.isRefused = true, isUnsupported, output.IsRefusal()
	phase, timeout := phaseHoldingTrigger, time.Duration(0)
	if isUnsupported {
		phase, timeout = phaseHoldingFailure, m.options.UnsupportedTimeout-x.heldDuration
	}
	m.debt.observeTrigger()
	m.beginHold(phase, trigger, x.command, timeout)
}

// getReleaseTime returns the paced time of output, or Never while it waits for a
// vote or a handoff.
func (m *Machine) getReleaseTime(x *exchange, output protocol.Message) time.Duration {
	switch {
	case m.tier == protocol.Full:
		return 0
	case x.escalated && m.handoff.phase.isHolding():
		return Never
	case x.isEcho(output):
		return x.echoTime
	case x.vote != nil:
		return Never
	case output.Has(protocol.Script): // the attacker cannot see a boundary
		return 0
	case isLeadingText(output):
		return x.releaseTime
	default:
		return max(x.releaseTime, x.endTime)
	}
}

func (m *Machine) deliverOutput(x *exchange, output protocol.Message) {
	if m.primary.verifier != nil {
		output = m.primary.verifier.TranslateOutput(output)
	}
	m.undeliveredSize += output.Size()
	m.inputs.activityTime, m.failureCount, m.changed = m.now, 0, true
	m.effects.Deliver(restoreBoundary(output))

	m.visit.hasWritten = m.visit.hasWritten || output.Has(protocol.Persistent)
	m.observeOrphan(x, output)
	m.inputs.observeScriptOutput(output)
	m.inputs.observeTerminalOutput(x, output)
	if output.IsRefusal() {
		m.observeRefusal(x, output)
	}
	if output.Has(protocol.End) && len(x.ambiguousCommands) > 0 {
		m.markUnrepeatable()
	}
	m.recordHalfClose(output.Channel)
	// Verification needs the command of a whole reply and of a partial one.
	output.Command = ""
	if x.submitted && (!x.commandStored || output.Has(protocol.End)) {
		output.Command, x.commandStored = x.command, true
	}
	m.appendEntry(protocol.Output, output)
	m.logHiddenWrite(x, output)
	if !x.isEcho(output) {
		m.debt.observeReply(output)
		m.repliedOffset = m.options.Transcript.Size()
	}
	if output.Has(protocol.End) {
		index := slices.Index(m.exchanges, x)
		m.exchanges = slices.Delete(m.exchanges, index, index+1)
	}
	m.observeChannelEnd(output)
}
