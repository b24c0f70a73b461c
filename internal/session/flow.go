package session

import (
	"fmt"
	"slices"

	"decoysplice/internal/protocol"
)

// channelPipelineLimit bounds the open exchanges of one of several channels.
const channelPipelineLimit = 64

// emulatorBufferSize is about the output that an emulator's program can write without a credit.
const emulatorBufferSize = 2 << 20

// flowState is the flow control of one leg's channels.
type flowState struct {
	// creditRequests has the channel of each request that is not granted yet.
	creditRequests []uint32
	pausedChannels []uint32
	barriers       barrierState
}

// blockedChannel holds the inputs that the primary cannot take, so that they delay no other channel.
type blockedChannel struct {
	number uint32
	inputs []protocol.Message
}

// handleFlowControl reports whether output is for flow control only.
func (m *Machine) handleFlowControl(l *leg, output protocol.Message) (isHandled bool) {
	f := &l.flow
	switch isHandled = output.IsFlowControl(); {
	case output.Kind == protocol.KindCredit:
		f.creditRequests = append(f.creditRequests, output.Channel)
	case output.Kind == protocol.KindBarrier:
		f.barriers.answeredCount++
	case isHandled && !output.Has(protocol.Continue):
		f.pausedChannels = append(f.pausedChannels, output.Channel)
	case isHandled || len(f.pausedChannels) > 0 && m.isChannelEnd(output):
		f.pausedChannels = slices.DeleteFunc(f.pausedChannels, func(number uint32) bool { return number == output.Channel })
	}
	if count := len(f.creditRequests) + len(f.pausedChannels); count > 3*channelLimit {
		m.failures.failLeg(l, fmt.Errorf("the decoy has %d credit requests and paused channels", count))
	}
	return isHandled
}

// grantCredits stops those channels of the primary whose output waits for the attacker, and
// those of a follower that are ahead of its replay. IsOutputQueueFull bounds all other output.
func (dl *deliverer) grantCredits() {
	const unsentSizeLimit = 4 * protocol.MaxDataSize // Other inputs alone cannot reach it.
	for _, l := range dl.legs {
		l.flow.creditRequests = slices.DeleteFunc(l.flow.creditRequests, func(number uint32) (isGranted bool) {
			isBlocked := l == dl.primary && dl.closeReason == "" && dl.isOutputBlocked(number) || l.isFollower() && dl.isAheadOfReplay(l, number)
			if isGranted = l.role != roleRetired && l.unsentSize < unsentSizeLimit && !isBlocked; isGranted {
				l.sendMessage(protocol.NewCredit(number))
			}
			return isGranted
		})
	}
}

func (dl *deliverer) isOutputBlocked(channelNumber uint32) bool {
	return dl.undeliveredSize >= sendWindow && !dl.primary.ensureChannel(channelNumber).actual.isEmpty() || dl.effects.HasBacklog(channelNumber)
}

// isAheadOfReplay reports whether a program of follower l has printed more than the
// primary had at its offset, and nothing waits for the rest.
func (dl *deliverer) isAheadOfReplay(l *leg, channelNumber uint32) bool {
	c, x := l.ensureChannel(channelNumber), dl.exchanges.findOldestExchange(channelNumber)
	isAwaited := slices.ContainsFunc(l.replay.awaited, func(reply awaitedReply) bool { return reply.channel == c })
	if isAwaited || l.isCaughtUp() && l.isVoter() && x != nil && x.vote != nil {
		return false
	}
	leadSize := c.actual.dataSize - c.expected.dataSize
	if dl.hasDiverged() {
		return leadSize > emulatorBufferSize // The primary's program may have run that far ahead.
	}
	return leadSize > 0
}

// racesWithBlockedProgram reports whether the result of the command input may depend on how far
// a program with unread output has run. That differs between an emulator and a full machine.
func (dp *dispatcher) racesWithBlockedProgram(input protocol.Message) bool {
	return slices.ContainsFunc(dp.primary.flow.creditRequests, func(number uint32) bool {
		x := dp.exchanges.findOldestExchange(number)
		return number != input.Channel && x != nil && dp.effects.HasBacklog(number) && (!dp.semantics.IsReadOnly(input) || !dp.isReadOnly(x))
	})
}

// takeUnblockedInput is takeInput for the channels on which the primary can take input.
func (dp *dispatcher) takeUnblockedInput() (input protocol.Message, found bool) {
	queue := &dp.inputs
	for index, blocked := range queue.blockedChannels {
		// A close must reach a program that never reads. The window bounds the input before it.
		isClosed := blocked.inputs[len(blocked.inputs)-1].Kind == dp.semantics.GetChannelKinds().Close
		if next := blocked.inputs[0]; !dp.exchanges.isPipelineFull(next) && !dp.overtakesRequest(next) && (isClosed || !dp.isInputPaused(next)) {
			if len(blocked.inputs) == 1 {
				queue.blockedChannels = slices.Delete(queue.blockedChannels, index, index+1)
			}
			return popMessage(&blocked.inputs), true
		}
	}
	for {
		if input, found = dp.takeInput(); !found || !dp.blockInput(input) {
			return input, found
		}
	}
}

// blockInput adds input to blockedChannels if it has to wait.
func (dp *dispatcher) blockInput(input protocol.Message) (isBlocked bool) {
	queue := &dp.inputs
	index := slices.IndexFunc(queue.blockedChannels, func(blocked *blockedChannel) bool { return blocked.number == input.Channel })
	if index < 0 && !dp.exchanges.isPipelineFull(input) && !dp.overtakesRequest(input) && !dp.isInputPaused(input) {
		return false
	}
	// A signal or a resize is not ordered with stdin.
	if kinds := dp.semantics.GetChannelKinds(); input.Flags == protocol.Continue && input.Kind != kinds.EOF && input.Kind != kinds.Close {
		return false
	}
	if index < 0 {
		index, queue.blockedChannels = len(queue.blockedChannels), append(queue.blockedChannels, &blockedChannel{number: input.Channel})
	}
	queue.blockedChannels[index].inputs = append(queue.blockedChannels[index].inputs, input)
	dp.changed = true
	return true
}

// isInputPaused ignores the pause of a script that is sent one line at a time.
func (dp *dispatcher) isInputPaused(input protocol.Message) bool {
	if input.Channel == 0 || !slices.Contains(dp.primary.flow.pausedChannels, input.Channel) {
		return false
	}
	s := dp.inputs.findScript(input.Channel)
	return s == nil || s.phase == scriptUndelimited
}

// isPipelineFull keeps half of pipelineLimit for the channels that have no open exchange.
func (list exchangeList) isPipelineFull(input protocol.Message) bool {
	if input.Channel == 0 || input.Has(protocol.Continue|protocol.Interactive) || len(list) < channelPipelineLimit {
		return false
	}
	openCount := 0
	for _, x := range list {
		if x.channel == input.Channel && !x.unsolicited {
			openCount++
		}
	}
	return openCount >= channelPipelineLimit || openCount > 0 && len(list) >= pipelineLimit/2
}
