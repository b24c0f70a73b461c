package session

import (
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/verify"
)

// compareWithoutEcho compares a terminal's reply for a copy. Echo shows no stored state, and an emulator may approximate it.
func compareWithoutEcho(verifier Verifier, exchange verify.Exchange) *verify.Divergence {
	// A slot does not mark all echo of type-ahead as Opaque.
	if count, offset := shell.MeasureLineEcho(exchange.Expected); offset == 0 && len(joinStreams(exchange.Expected[:count], protocol.Opaque)) == 0 {
		exchange.Expected, exchange.Actual = removeLineEcho(exchange.Expected), removeLineEcho(exchange.Actual)
		if verifier.Compare(exchange) == nil {
			return nil
		}
	}
	exchange.Expected, exchange.Actual = removeOpaqueText(exchange.Expected), removeOpaqueText(exchange.Actual)
	return verifier.Compare(exchange)
}

func removeLineEcho(reply []protocol.Message) []protocol.Message {
	count, offset := shell.MeasureLineEcho(reply)
	if reply = slices.Clone(reply[count:]); offset > 0 {
		reply[0] = sliceMessage(reply[0], offset)
	}
	return reply
}

func removeOpaqueText(reply []protocol.Message) []protocol.Message {
	reply = slices.Clone(reply)
	for index, output := range reply {
		if output.Has(protocol.Opaque | protocol.Stream) {
			reply[index].Data, reply[index].Fields = nil, nil
		}
	}
	return reply
}
