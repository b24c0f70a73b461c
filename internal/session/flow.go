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
		m.failLeg(l, fmt.Errorf("the decoy has %d credit requests and paused channels", count))
	}
	return isHandled
}

// grantCredits stops those channels of the primary whose output waits for the attacker, and
// those of a follower that are ahead of its replay. IsOutputQueueFull bounds all other output.
func (m *Machine) grantCredits() {
	const unsentSizeLimit = 4 * protocol.MaxDataSize // Other inputs alone cannot reach it.
	for _, l := range m.legs {
		l.flow.creditRequests = slices.DeleteFunc(l.flow.creditRequests, func(number uint32) (isGranted bool) {
			isBlocked := l == m.primary && m.closeReason == "" && m.isOutputBlocked(number) || l.isFollower() && m.isAheadOfReplay(l, number)
			if isGranted = l.role != roleRetired && l.unsentSize < unsentSizeLimit && !isBlocked; isGranted {
				l.sendMessage(protocol.NewCredit(number))
			}
			return isGranted
		})
	}
}

func (m *Machine) isOutputBlocked(channelNumber uint32) bool {
	return m.undeliveredSize >= sendWindow && !m.primary.ensureChannel(channelNumber).actual.isEmpty() || m.effects.HasBacklog(channelNumber)
}

// isAheadOfReplay reports whether a program of follower l has printed more than the
// primary had at its offset, and nothing waits for the rest.
func (m *Machine) isAheadOfReplay(l *leg, channelNumber uint32) bool {
	c, x := l.ensureChannel(channelNumber), m.exchanges.findOldestExchange(channelNumber)
	isAwaited := slices.ContainsFunc(l.replay.awaited, func(reply awaitedReply) bool { return reply.channel == c })
	if isAwaited || l.isCaughtUp() && l.isVoter() && x != nil && x.vote != nil {
		return false
	}
	leadSize := c.actual.dataSize - c.expected.dataSize
	if m.hasDiverged() {
		return leadSize > emulatorBufferSize // The primary's program may have run that far ahead.
	}
	return leadSize > 0
}

// racesWithBlockedProgram reports whether the result of the command input may depend on how far
// a program with unread output has run. That differs between an emulator and a full machine.
func (m *Machine) racesWithBlockedProgram(input protocol.Message) bool {
	return slices.ContainsFunc(m.primary.flow.creditRequests, func(number uint32) bool {
		x := m.exchanges.findOldestExchange(number)
		return number != input.Channel && x != nil && m.effects.HasBacklog(number) && (!m.semantics.IsReadOnly(x.pacedInput) || !m.semantics.IsReadOnly(input))
	})
}

// takeUnblockedInput is takeInput for the channels on which the primary can take input.
func (m *Machine) takeUnblockedInput() (input protocol.Message, found bool) {
	queue := &m.inputs
	for index, blocked := range queue.blockedChannels {
		// A close must reach a program that never reads. The window bounds the input before it.
		isClosed := blocked.inputs[len(blocked.inputs)-1].Kind == m.semantics.GetChannelKinds().Close
		if next := blocked.inputs[0]; !m.exchanges.isPipelineFull(next) && !m.overtakesRequest(next) && (isClosed || !m.isInputPaused(next)) {
			if len(blocked.inputs) == 1 {
				queue.blockedChannels = slices.Delete(queue.blockedChannels, index, index+1)
			}
			return popMessage(&blocked.inputs), true
		}
	}
	for {
		if input, found = m.takeInput(); !found || !m.blockInput(input) {
			return input, found
		}
	}
}

// blockInput adds input to blockedChannels if it has to wait.
func (m *Machine) blockInput(input protocol.Message) (isBlocked bool) {
	queue := &m.inputs
	index := slices.IndexFunc(queue.blockedChannels, func(blocked *blockedChannel) bool { return blocked.number == input.Channel })
	if index < 0 && !m.exchanges.isPipelineFull(input) && !m.overtakesRequest(input) && !m.isInputPaused(input) {
		return false
	}
	// A signal or a resize is not ordered with stdin.
	if kinds := m.semantics.GetChannelKinds(); input.Flags == protocol.Continue && input.Kind != kinds.EOF && input.Kind != kinds.Close {
		return false
	}
	if index < 0 {
		index, queue.blockedChannels = len(queue.blockedChannels), append(queue.blockedChannels, &blockedChannel{number: input.Channel})
	}
	queue.blockedChannels[index].inputs = append(queue.blockedChannels[index].inputs, input)
	m.changed = true
	return true
}

// isInputPaused ignores the pause of a script that is sent one line at a time.
func (m *Machine) isInputPaused(input protocol.Message) bool {
	if input.Channel == 0 || !slices.Contains(m.primary.flow.pausedChannels, input.Channel) {
		return false
	}
	s := m.inputs.findScript(input.Channel)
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
