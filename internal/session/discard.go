package session

import (
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// closedLegLimit bounds refusalState.closedCommands.
const closedLegLimit = 16

// latestCommand describes the last protocol.Submit input that a full follower was sent.
type latestCommand struct {
	id      event.CommandID
	channel uint32
	// offset is its position in the transcript, and previousOffset that of the command before it, or -1.
	offset, previousOffset int64
	// isIsolated is set if no input on another channel overlaps it.
	isIsolated bool
	// followsSleep is set once an earlier command may have outlived its channel.
	followsSleep bool
}

// trackCommand precedes each sendInput to l.
func (l *leg) trackCommand(input protocol.Message, isIsolated bool) {
	switch c := l.latestCommand; {
	case c == nil:
	case !input.Has(protocol.Submit):
		c.isIsolated = c.isIsolated && input.Channel == c.channel
	case l.hasHeadInput:
		c.offset = l.replay.offset
	default:
		c.id.Number++
		c.channel, c.offset, c.previousOffset, c.isIsolated = input.Channel, l.replay.offset, c.offset, isIsolated
	}
}

// keepLatestCommand precedes the close of l, whose host may still run that command and report it.
func (m *Machine) keepLatestCommand(l *leg) {
	if r := &m.refusals; l.latestCommand != nil && l.latestCommand.isIsolated && l.lease != leaseSpeculative {
		r.closedCommands = append(r.closedCommands[max(len(r.closedCommands)+1-closedLegLimit, 0):], *l.latestCommand)
	}
}

// discardRefusedCommand tells readers to ignore what closed followers report about the wholly refused
// command of x at offset. It omits a follower on which another input can have caused those reports.
func (m *Machine) discardRefusedCommand(x *exchange, offset int64) {
	if m.visit.isShared || !x.hasInput || offset < x.inputOffset {
		return
	}
	for _, c := range m.refusals.closedCommands {
		if c.offset == offset && c.previousOffset < x.inputOffset && !c.followsSleep {
			m.effects.Record(event.Discard{RefusedCommand: c.id})
		}
	}
}
