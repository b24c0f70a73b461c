package egress

import (
	"slices"
	"sync/atomic"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// Leg follows the inputs of one connection to a decoy. It is safe for concurrent use.
type Leg struct {
	sessionID    string
	number       int
	commandCount atomic.Int64
	isReplaying  atomic.Bool
}

// NewLeg returns the Leg of the connection that has binding.
func NewLeg(binding protocol.Binding) *Leg {
	return &Leg{sessionID: binding.SessionID, number: binding.Leg}
}

// GetSessionID returns that of the leg's binding.
func (l *Leg) GetSessionID() string { return l.sessionID }

// ObserveInputs must precede the write of inputs to the decoy.
func (l *Leg) ObserveInputs(inputs []protocol.Message) {
	for _, input := range inputs {
		if input.Has(protocol.Submit) {
			l.commandCount.Add(1)
		}
		if !input.IsFlowControl() && !input.IsStateMessage() {
			l.isReplaying.Store(input.Has(protocol.Repeated))
		}
	}
}

// AttributeAttempt returns attempt as a result of the leg's latest command.
func (l *Leg) AttributeAttempt(attempt event.Egress) event.Egress {
	attempt.SessionID, attempt.Replay = l.sessionID, l.isReplaying.Load()
	attempt.Cause = event.Cause{Leg: l.number, Input: int(l.commandCount.Load())}
	return attempt
}

// HasCommand reports whether inputs can start a program, and so cause egress.
func HasCommand(inputs []protocol.Message) bool {
	return slices.ContainsFunc(inputs, func(input protocol.Message) bool { return input.Has(protocol.Submit) })
}
