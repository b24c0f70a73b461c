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
	// uploadSize is that of the data of an opaque request, such as a write of SFTP.
	uploadSize int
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
	// lineDeadline is 0 unless output waits for the rest of its line.
	lineDeadline time.Duration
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
func (dp *dispatcher) joinExchange(input protocol.Message) *exchange {
	x := dp.exchanges.findNewestExchange(input.Channel)
	continued := input.Has(protocol.Continue)
	if continued && (x == nil || !input.Has(protocol.Submit)) {
		return x
	}
	if !continued && (x == nil || !x.unsolicited && !input.Has(protocol.Interactive)) {
		x = &exchange{channel: input.Channel}
		dp.exchanges = append(dp.exchanges, x)
	}
	if !continued && input.Has(protocol.Opaque) {
		x.uploadSize = len(input.Data)
	}
	x.unsolicited, x.interactive = false, input.Has(protocol.Interactive)
	x.readsTerminal = x.interactive && x.submitted
	if !isKeystroke(input) {
		dp.inputs.hasTypeAhead = dp.inputs.hasTypeAhead || x.interactive && x.submitted
		x.submitted, x.submitTime, x.answered = true, dp.now, false
		x.command, x.commandStored, x.submitOffset = input.Command, false, dp.options.Transcript.Size()
	}
	return x
}

// scheduleRelease paces the output for input.
func (dp *dispatcher) scheduleRelease(x *exchange, input protocol.Message, latency time.Duration) {
	if !dp.options.Pacing {
		latency = 0
	}
	if isKeystroke(input) {
		x.echoTime = dp.now + latency
	} else {
		// The time for which a failed handoff held the input counts as latency.
		if x.pacedInput = input; input.Has(protocol.Opaque) {
			x.pacedInput.Data = nil // Its class does not depend on it, and each checkpoint would carry it.
		}
		x.endTime = dp.now + max(latency-dp.handoff.heldDuration, 0)
		x.releaseTime = max(x.endTime-dp.latency.DrawLead(input), dp.now)
		x.heldDuration, dp.handoff.heldDuration = dp.handoff.heldDuration, 0
	}
}

// deliverOutputs passes the primary's output to the attacker.
func (dl *deliverer) deliverOutputs() {
	if dl.primary == nil {
		return
	}
	// Channels take turns, or bulk output on one would starve the others.
	channels := dl.primary.channels
	for blockedCount := 0; blockedCount < len(channels) && dl.undeliveredSize < sendWindow && dl.closeReason == ""; dl.deliveryIndex++ {
		dl.deliveryIndex %= len(channels)
		blockedCount++
		if c := channels[dl.deliveryIndex]; !c.actual.isEmpty() && dl.deliverNextOutput(c) {
			blockedCount = 0
		}
	}
	if dl.undeliveredSize < sendWindow {
		dl.deliveryIndex = 0
	}
}

// deliverNextOutput delivers the oldest output of c, unless that has to wait.
func (dl *deliverer) deliverNextOutput(c *channel) (isDelivered bool) {
	x := dl.exchanges.findOldestExchange(c.number)
	if x == nil {
		if len(dl.exchanges) >= pipelineLimit+channelLimit {
			dl.closer.beginClose("the decoy has output on too many channels")
			return false
		}
		x = &exchange{channel: c.number, unsolicited: true}
		dl.exchanges = append(dl.exchanges, x)
	}
	output, lineTime := c.actual.messages[0], time.Duration(0)
	if dl.tier == protocol.Cheap {
		var extended protocol.Message
		if extended, lineTime = dl.completeLine(x, c); dl.now >= lineTime {
			dl.voting.judgeRest(x, extended)
		}
		dl.inspectOutput(x, extended)
	}
	if !dl.keeper.admitOutput(x, output) {
		return false
	}
	if releaseTime := max(dl.getReleaseTime(x, output), lineTime); dl.now < releaseTime {
		dl.scheduleWakeup(releaseTime)
		return false
	}
	c.actual.dropMessages(1)
	x.elected, x.isHeadJudged = x.elected && !c.actual.isEmpty(), false
	if c.actual.isEmpty() || lineTime == 0 {
		x.lineDeadline = 0
	}
	dl.deliverOutput(x, output)
	return true
}

func (x *exchange) isEcho(output protocol.Message) bool {
	return x.interactive && output.Has(protocol.Opaque)
}

// inspectOutput times a cheap decoy's output and applies the escalation rules to it.
func (dl *deliverer) inspectOutput(x *exchange, output protocol.Message) {
	if !x.isEcho(output) && x.submitted && !x.answered {
		x.answered = true
		dl.voters.addVoterReplayTime(dl.now - x.submitTime)
		if x.submitTime < x.endTime && x.endTime < dl.now {
			dl.effects.ObserveOverrun(x.pacedInput, x.endTime-x.submitTime, dl.now-x.submitTime)
		}
	}
	isUnsupported := output.Has(protocol.Unsupported)
	x.maySleep = x.submitted && isSleep(output) || x.maySleep && !output.IsRefusal()
	if x.unsupported && (x.isRefused || !output.IsRefusal()) || !isUnsupported && (x.escalated || x.vote != nil || x.isEcho(output)) {
		return
	}
	if output.Has(protocol.Approximate) && !dl.isLeaderOfVisit() {
		return // The reply is true, and a handoff would close another connection of the visit.
	}
	trigger := dl.rules.InspectOutput(output)
	if trigger == nil && isUnsupported && dl.handoff.phase.isPending() {
		// The rules do not escalate for it, but a target is already on its way.
		trigger = &rules.Trigger{Rule: rules.CauseUnsupported}
	}
	if trigger == nil {
		return
	}
	x.escalated, x.unsupported, x.isRefused = true, isUnsupported, output.IsRefusal()
	phase, timeout := phaseHoldingTrigger, time.Duration(0)
	if isUnsupported {
		phase, timeout = phaseHoldingFailure, dl.options.UnsupportedTimeout-x.heldDuration
	}
	dl.debt.observeTrigger()
	dl.beginHold(phase, trigger, x.command, timeout)
}

// getReleaseTime returns the paced time of output, or Never while it waits for a
// vote or a handoff.
func (dl *deliverer) getReleaseTime(x *exchange, output protocol.Message) time.Duration {
	switch {
	case dl.tier == protocol.Full:
		return 0
	case x.escalated && dl.handoff.phase.isHolding():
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

func (dl *deliverer) deliverOutput(x *exchange, output protocol.Message) {
	if dl.primary.verifier != nil {
		output = dl.primary.verifier.TranslateOutput(output)
	}
	dl.undeliveredSize += output.Size()
	dl.inputs.activityTime, dl.failures.failureCount, dl.changed = dl.now, 0, true
	dl.effects.Deliver(restoreBoundary(output))

	dl.visit.hasWritten = dl.visit.hasWritten || output.Has(protocol.Persistent)
	dl.closer.observeOrphan(x, output)
	dl.inputs.observeScriptOutput(output)
	dl.inputs.observeTerminalOutput(x, output)
	if output.IsRefusal() {
		dl.observeRefusal(x, output)
	}
	if output.Has(protocol.End) && len(x.ambiguousCommands) > 0 {
		dl.markUnrepeatable()
	}
	dl.recordHalfClose(output.Channel)
	// Verification needs the command of a whole reply and of a partial one.
	output.Command = ""
	if x.submitted && (!x.commandStored || output.Has(protocol.End)) {
		output.Command, x.commandStored = x.command, true
	}
	dl.appendEntry(protocol.Output, output)
	dl.keeper.logHiddenWrite(x, output)
	if !x.isEcho(output) {
		dl.debt.observeReply(output)
		dl.repliedOffset = dl.options.Transcript.Size()
	}
	if output.Has(protocol.End) {
		index := slices.Index(dl.exchanges, x)
		dl.exchanges = slices.Delete(dl.exchanges, index, index+1)
	}
	dl.observeChannelEnd(output)
}
