package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// extendRiskyTransfer has the file accesses that follow a risky command judged too. x may be nil.
func (q *inputQueue) extendRiskyTransfer(x *exchange, input protocol.Message, isRisky bool) {
	channels := &q.riskyTransfers
	switch {
	case input.Has(protocol.Submit):
		*channels = slices.DeleteFunc(*channels, func(number uint32) bool { return number == input.Channel || !slices.Contains(q.liveChannels, number) })
		if isRisky {
			*channels = append(*channels, input.Channel)
		}
	case x != nil && isFileAccess(input):
		x.hasRiskyRest = slices.Contains(*channels, input.Channel)
	}
}

// omitEcho returns the part of reply that the giveaway rules see.
func (x *exchange) omitEcho(reply []protocol.Message) []protocol.Message {
	if !x.interactive {
		return reply
	}
	return slices.DeleteFunc(slices.Clone(reply), x.isEcho)
}
