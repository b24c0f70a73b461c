package session

import (
	"slices"

	"decoysplice/internal/protocol"
)

// ChannelKinds are the input that opens a channel, the one that ends its stdin, and
// the output that closes it. They are KindNone in a protocol with one channel.
// HangUp is the input that tells an emulator that the attacker has gone.
type ChannelKinds struct{ Open, EOF, Close, CloseOutput, HangUp protocol.Kind }

// overtakesRequest reports whether input would end a stdin that has an unanswered request.
// sftp-server exits at the end of its input, and discards the requests that it has buffered.
func (m *Machine) overtakesRequest(input protocol.Message) bool {
	kinds := m.semantics.GetChannelKinds()
	endsAll := input.Kind == protocol.KindCloseWrite
	return (endsAll || input.Kind == kinds.EOF || input.Kind == kinds.Close) &&
		slices.ContainsFunc(m.exchanges, func(x *exchange) bool {
			return !x.unsolicited && (endsAll || x.channel == input.Channel) && m.inputs.hasRequests[x.channel]
		})
}

// trackChannel is given each input before its dispatch. A decoy ignores input for a
// channel that it has closed, so that input must open no exchange.
func (m *Machine) trackChannel(input *protocol.Message) {
	switch kinds := m.semantics.GetChannelKinds(); {
	case kinds.Open == protocol.KindNone || input.Channel == 0:
	case input.Kind == kinds.Open:
		m.liveChannels = append(m.liveChannels, input.Channel)
	case !slices.Contains(m.liveChannels, input.Channel):
		input.Flags |= protocol.Continue
	case !input.Has(protocol.Continue | protocol.Stream):
		if m.inputs.hasRequests == nil {
			m.inputs.hasRequests = map[uint32]bool{}
		}
		_, isStarted := m.inputs.hasRequests[input.Channel]
		m.inputs.hasRequests[input.Channel] = isStarted
	}
}

// observeChannelEnd is given each delivered output. A close also ends the pipelined exchanges of its channel.
func (m *Machine) observeChannelEnd(output protocol.Message) {
	if m.isChannelEnd(output) {
		delete(m.inputs.hasRequests, output.Channel)
		m.liveChannels = slices.DeleteFunc(m.liveChannels, func(number uint32) bool { return number == output.Channel })
		m.exchanges = slices.DeleteFunc(m.exchanges, func(x *exchange) bool { return x.channel == output.Channel })
	}
}

func (m *Machine) isChannelEnd(output protocol.Message) bool {
	return output.Has(protocol.End) && output.Kind != protocol.KindNone && output.Kind == m.semantics.GetChannelKinds().Close
}
