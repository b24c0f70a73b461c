// Package modbus is the Modbus TCP adapter. Each request is an exchange, and
// its Command is the PDU in lowercase hexadecimal.
package modbus

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/hex"
	"net"
	"slices"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// Name is the protocol's name in configuration and personas.
const Name = "modbus"

// KindFrame carries one request or reply with its MBAP header.
const KindFrame = protocol.FirstKind

// The MBAP header is: transaction id u16, protocol id u16, length u16, unit u8.
const (
	lengthOffset = 4
	unitOffset   = 6
	headerSize   = 7
	maxFrameSize = 260
	bufferSize   = 1024
)

// Adapter implements protocol.Adapter.
type Adapter struct{}

// Accept implements protocol.Adapter. Modbus has no handshake.
func (Adapter) Accept(_ context.Context, socket net.Conn, _ protocol.Host) (protocol.Conn, protocol.Login, error) {
	return wire.NewConn(socket, protocol.Input, bufferSize, requestParser{}), protocol.Login{}, nil
}

func init() { snapshot.Register(requestParser{}) }

type requestParser struct{}

func (requestParser) ParseMessage(reader *bufio.Reader) (protocol.Message, error) {
	frame, err := readFrame(reader)
	return newInput(frame), err
}

// Connect implements protocol.Adapter.
func (Adapter) Connect(_ context.Context, socket net.Conn, _ protocol.Server) (protocol.Conn, error) {
	conn := wire.NewConn(socket, protocol.Output, bufferSize, wire.ParserFunc(func(reader *bufio.Reader) (protocol.Message, error) {
		frame, err := readFrame(reader)
		return protocol.Message{Kind: KindFrame, Flags: protocol.End, Data: frame}, err
	}))
	return wire.AddEmptyGreeting(wire.Correlate(conn, getTransactionID)), nil
}

// Rewrite implements protocol.Codec. The one value is the PDU in hexadecimal.
func (Adapter) Rewrite(_ protocol.Direction, message protocol.Message, replace func(protocol.Value) []byte) protocol.Message {
	if pdu := GetPDU(message); pdu != nil {
		message.Data = encodeFrame(message.Data, wire.ReplaceHex(pdu, replace))
	}
	return message
}

// GetPDU returns the function code and data of message, or nil if it is not a frame.
func GetPDU(message protocol.Message) []byte {
	if message.Kind != KindFrame || len(message.Data) <= headerSize || getFrameSize(message.Data) != len(message.Data) {
		return nil
	}
	return message.Data[headerSize:]
}

// NewRequest returns the input that sends pdu to unit.
func NewRequest(transactionID uint16, unit byte, pdu []byte) protocol.Message {
	header := [headerSize]byte{unitOffset: unit}
	binary.BigEndian.PutUint16(header[:], transactionID)
	return newInput(encodeFrame(header[:], pdu))
}

// NewReply returns the output that answers the frame request with pdu.
func NewReply(request protocol.Message, pdu []byte) protocol.Message {
	return protocol.Message{Kind: KindFrame, Flags: protocol.End, Data: encodeFrame(request.Data, pdu)}
}

func newInput(frame []byte) protocol.Message {
	input := protocol.Message{Kind: KindFrame, Flags: protocol.Submit, Data: frame}
	input.Command = hex.EncodeToString(GetPDU(input))
	return input
}

func getTransactionID(message protocol.Message) int {
	if GetPDU(message) == nil {
		return -1
	}
	return int(binary.BigEndian.Uint16(message.Data))
}

func getFrameSize(header []byte) int {
	return unitOffset + int(binary.BigEndian.Uint16(header[lengthOffset:]))
}

func encodeFrame(header, pdu []byte) []byte {
	frame := slices.Concat(header[:headerSize], pdu)
	binary.BigEndian.PutUint16(frame[lengthOffset:], uint16(len(frame)-unitOffset))
	return frame
}

func readFrame(reader *bufio.Reader) ([]byte, error) {
	header, err := reader.Peek(unitOffset)
	if err != nil {
		return nil, err
	}
	size := getFrameSize(header)
	if protocolID := binary.BigEndian.Uint16(header[2:]); protocolID != 0 || size <= headerSize || size > maxFrameSize {
		return nil, wire.ErrUnparsable
	}
	if _, err := reader.Peek(size); err != nil {
		return nil, err
	}
	return wire.TakeBuffered(reader, size), nil
}

// CanResumeAfter reports whether a new Accept can continue the session after
// an exchange. The adapter keeps no state between frames.
func (Adapter) CanResumeAfter(protocol.Message) bool { return true }
