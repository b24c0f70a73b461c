package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// ChannelKinds are the input that opens a channel, the one that ends its stdin, and
// the output that closes it. They are KindNone in a protocol with one channel.
// HangUp is the input that tells an emulator that the attacker has gone.
type ChannelKinds struct{ Open, EOF, Close, CloseOutput, HangUp, Forward protocol.Kind }

// overtakesRequest reports whether input would end a stdin that has an unanswered request.
// sftp-server exits at the end of its input, and discards the requests that it has buffered.
func (dp *dispatcher) overtakesRequest(input protocol.Message) bool {
	kinds := dp.semantics.GetChannelKinds()
	endsAll := input.Kind == protocol.KindCloseWrite
	return (endsAll || input.Kind == kinds.EOF || input.Kind == kinds.Close) &&
		slices.ContainsFunc(dp.exchanges, func(x *exchange) bool {
			return !x.unsolicited && (endsAll || x.channel == input.Channel) && dp.inputs.hasRequests[x.channel]
		})
}

// trackChannel is given each input before its dispatch. A decoy ignores input for a
// channel that it has closed, so that input must open no exchange.
func (q *inputQueue) trackChannel(input *protocol.Message) {
	switch kinds := q.semantics.GetChannelKinds(); {
	case kinds.Open == protocol.KindNone || input.Channel == 0:
	case input.Kind == kinds.Open:
		q.liveChannels = append(q.liveChannels, input.Channel)
	case !slices.Contains(q.liveChannels, input.Channel):
		input.Flags |= protocol.Continue
	case !input.Has(protocol.Continue | protocol.Stream):
		if q.hasRequests == nil {
			q.hasRequests = map[uint32]bool{}
		}
		_, isStarted := q.hasRequests[input.Channel]
		q.hasRequests[input.Channel] = isStarted
	}
}

// observeChannelEnd is given each delivered output. A close also ends the pipelined exchanges of its channel.
func (dl *deliverer) observeChannelEnd(output protocol.Message) {
	if dl.isChannelEnd(output) {
		delete(dl.inputs.hasRequests, output.Channel)
		dl.inputs.liveChannels = slices.DeleteFunc(dl.inputs.liveChannels, func(number uint32) bool { return number == output.Channel })
		dl.exchanges = slices.DeleteFunc(dl.exchanges, func(x *exchange) bool { return x.channel == output.Channel })
	}
}

func (e *environment) isChannelEnd(output protocol.Message) bool {
	return output.Has(protocol.End) && output.Kind != protocol.KindNone && output.Kind == e.semantics.GetChannelKinds().Close
}
