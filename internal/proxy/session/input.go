package session

import (
	"slices"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// pipelineLimit bounds the open exchanges of a session.
	pipelineLimit = 512
	// typeAheadTimeout is how long terminal input waits for the prompt. After
	// it, the running command is assumed to be reading the terminal.
	typeAheadTimeout = 500 * time.Millisecond
)

// inputQueue holds the inputs that the primary has not been sent.
type inputQueue struct {
	messages []protocol.Message
	size     int
	head     headState
	// outOfBand holds at most one input of each kind. They wait while the query
	// that they cancel is held, or is being replayed after a failure.
	outOfBand []protocol.Message
	// activityTime is the time of the last dispatched input or delivered output.
	activityTime time.Duration
	halfClosed   bool
	hasRaw       bool
	// hasTypeAhead is set once a terminal line was sent before its prompt. The
	// reply to such a line has no exchange.
	hasTypeAhead bool
}

// headState is the classification of the first queued input.
type headState struct{ classified, risky bool }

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
		m.inputs.messages = append(m.inputs.messages, input)
		m.inputs.size += input.Size()
	case !slices.ContainsFunc(m.inputs.outOfBand, func(queued protocol.Message) bool { return queued.Kind == input.Kind }):
		m.inputs.outOfBand = append(m.inputs.outOfBand, input)
	}
}

// GetQueuedInputSize returns the total Size of the inputs that wait for the
// primary. The caller bounds it by not reading.
func (m *Machine) GetQueuedInputSize() int { return m.inputs.size }

// dispatchInputs sends queued inputs to the primary, in order.
func (m *Machine) dispatchInputs() {
	queue := &m.inputs
	for len(queue.messages) > 0 && m.canDispatch(queue.messages[0]) {
		input := queue.messages[0]
		m.changed = true
		if input.Has(protocol.Submit) && m.tier == protocol.Cheap && !queue.head.classified {
			trigger, risky := m.policy.ClassifyCommand(input.Command)
			queue.head = headState{classified: true, risky: risky}
			if trigger != nil {
				m.escalateSession(trigger, input.Command)
				return
			}
		}
		m.dispatchInput(input, queue.head.risky)
		queue.messages[0] = protocol.Message{}
		queue.messages, queue.head = queue.messages[1:], headState{}
		queue.size -= input.Size()
		m.effects.Consume(input)
	}
}

func (m *Machine) dispatchOutOfBandInputs() {
	if m.primary == nil || !m.primary.isOpen() || m.handoff.holding {
		return
	}
	for _, input := range m.inputs.outOfBand {
		m.sendToLeg(m.primary, input)
	}
	m.inputs.outOfBand = nil
}

func (m *Machine) canDispatch(input protocol.Message) bool {
	if m.primary == nil || !m.primary.isOpen() || m.primary.unsentSize >= sendWindow || m.handoff.holding ||
		len(m.exchanges) >= pipelineLimit && !input.Has(protocol.Continue) {
		return false
	}
	if m.tier == protocol.Full {
		return true
	}
	// Type-ahead is echoed inside the running command's output, at a position
	// that no replay reproduces.
	if x := m.findNewestExchange(input.Channel); x != nil && x.submitted && !x.readsTerminal && input.Has(protocol.Interactive) {
		if x.readsTerminal = m.isDue(x.releaseTime + typeAheadTimeout); !x.readsTerminal {
			return false
		}
	}
	return !m.isThrottled(input)
}

func (m *Machine) dispatchInput(input protocol.Message, risky bool) {
	m.inputs.activityTime = m.now
	m.standby.isUploading = len(input.Data) > 0 && !isTimed(input)
	m.inputs.hasRaw = m.inputs.hasRaw || input.Kind == protocol.KindRaw
	m.sendToLeg(m.primary, input)
	if input.Kind == protocol.KindCloseWrite {
		m.inputs.halfClosed = true
		return
	}
	x := m.joinExchange(input)
	m.appendEntry(protocol.Input, input)
	if m.tier == protocol.Full {
		m.startProbe(m.primary, input, len(m.exchanges) == 1)
		return
	}
	var latency time.Duration
	if x != nil && isTimed(input) {
		latency = m.policy.DrawLatency(input)
		m.scheduleRelease(x, input, latency)
	}
	m.addReplayDebt(input, latency)
	m.voters.bulkSize += len(input.Data)
	if risky && x != nil {
		m.beginVote(x)
	}
}
