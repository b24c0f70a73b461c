// Package s7comm is the adapter of Siemens' S7 protocol over ISO-on-TCP (RFC
// 1006). An exchange is a connection request, or the data TPDUs of one S7 PDU.
//
// Its Command is in lowercase hexadecimal: the parameters and data of the PDU,
// so that it starts with the function code, or else the TPDU from its type on.
package s7comm

import (
	"bufio"
	"context"
	"encoding/hex"
	"net"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// Name is the protocol's name in configuration and personas.
const Name = "s7comm"

// KindPacket carries one TPKT packet with its header.
const KindPacket = protocol.FirstKind

// Adapter implements protocol.Adapter.
type Adapter struct{}

// Accept implements protocol.Adapter. The connection setup holds no secret, so
// it is relayed and replayed like any other exchange.
func (Adapter) Accept(_ context.Context, socket net.Conn, _ protocol.Host) (protocol.Conn, protocol.Login, error) {
	return wire.NewConn(socket, protocol.Input, maxPacketSize, &requestParser{}), protocol.Login{}, nil
}

func init() { snapshot.Register(&requestParser{}) }

type requestParser struct {
	assembler Assembler
	// flags is that of the next packet.
	flags protocol.Flags
}

func (p *requestParser) ParseMessage(reader *bufio.Reader) (protocol.Message, error) {
	input, err := readPacket(reader)
	if err != nil {
		return input, err
	}
	input.Flags, p.flags = p.flags, protocol.Continue
	tpdu := GetTPDU(input)
	payload, isComplete := p.assembler.AddTPDU(tpdu)
	if isComplete {
		input.Flags, p.flags = input.Flags|protocol.Submit, 0
		input.Command = formatCommand(tpdu, payload)
	}
	return input, nil
}

// Connect implements protocol.Adapter.
func (Adapter) Connect(_ context.Context, socket net.Conn, _ protocol.Server) (protocol.Conn, error) {
	return wire.AddEmptyGreeting(wire.NewConn(socket, protocol.Output, maxPacketSize, wire.ParserFunc(func(reader *bufio.Reader) (protocol.Message, error) {
		output, err := readPacket(reader)
		if err == nil && !isFragment(GetTPDU(output)) {
			output.Flags = protocol.End
		}
		return output, err
	}))), nil
}

// Rewrite implements protocol.Codec. The one value is the TPDU in hexadecimal.
func (Adapter) Rewrite(_ protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	if tpdu := GetTPDU(message); tpdu != nil {
		message.Data = encodePacket(wire.ReplaceHex(tpdu, replace))
	}
	return message
}

// NewRequest returns the input for a TPDU that is not a fragment.
func NewRequest(tpdu []byte) protocol.Message {
	payload, _ := new(Assembler).AddTPDU(tpdu)
	return protocol.Message{Kind: KindPacket, Flags: protocol.Submit, Data: encodePacket(tpdu), Command: formatCommand(tpdu, payload)}
}

// NewReply returns the output for a TPDU that ends an exchange.
func NewReply(tpdu []byte) protocol.Message {
	return protocol.Message{Kind: KindPacket, Flags: protocol.End, Data: encodePacket(tpdu)}
}

func formatCommand(tpdu, payload []byte) string {
	if pdu, ok := DecodePDU(payload); ok {
		return hex.EncodeToString(pdu.Parameters) + hex.EncodeToString(pdu.Data)
	}
	return hex.EncodeToString(tpdu[1:])
}

// CanResumeAfter reports whether a new Accept can continue the session after
// an exchange. The adapter keeps no state between requests.
func (Adapter) CanResumeAfter(protocol.Message) bool { return true }
