package s7comm

import (
	"bufio"
	"encoding/binary"
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

const (
	packetVersion    = 3
	packetHeaderSize = 4
	// maxPacketSize allows the largest TPDU of transport class 0.
	maxPacketSize = packetHeaderSize + 2048
	// maxPayloadSize is far above 960, the largest PDU that a CPU negotiates.
	maxPayloadSize = 4096
)

// A TPDU starts with its header length and its type. A data TPDU continues with
// a byte that holds endOfTransmission.
const (
	TypeConnectionRequest = 0xe0
	TypeConnectionConfirm = 0xd0
	TypeData              = 0xf0

	dataHeaderSize    = 3
	endOfTransmission = 0x80
)

func getPacketSize(header []byte) int { return int(binary.BigEndian.Uint16(header[2:])) }

func readPacket(reader *bufio.Reader) (protocol.Message, error) {
	header, err := reader.Peek(packetHeaderSize)
	if err != nil {
		return protocol.Message{}, err
	}
	size := getPacketSize(header)
	if header[0] != packetVersion || header[1] != 0 || size < packetHeaderSize+dataHeaderSize || size > maxPacketSize {
		return protocol.Message{}, wire.ErrUnparsable
	}
	if _, err := reader.Peek(size); err != nil {
		return protocol.Message{}, err
	}
	return protocol.Message{Kind: KindPacket, Data: wire.TakeBuffered(reader, size)}, nil
}

func encodePacket(tpdu []byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{packetVersion, 0}, uint16(packetHeaderSize+len(tpdu))), tpdu...)
}

// GetTPDU returns the TPDU of message, which has at least three bytes, or nil
// if message is not a packet.
func GetTPDU(message protocol.Message) []byte {
	data := message.Data
	if message.Kind != KindPacket || len(data) < packetHeaderSize+dataHeaderSize || data[0] != packetVersion || data[1] != 0 || getPacketSize(data) != len(data) {
		return nil
	}
	return data[packetHeaderSize:]
}

func isFragment(tpdu []byte) bool { return tpdu[1] == TypeData && tpdu[2]&endOfTransmission == 0 }

// Assembler joins the payloads of data TPDUs.
type Assembler struct{ payload []byte }

// AddTPDU reports whether tpdu completes a request, and then returns the joined
// payload, truncated to maxPayloadSize. Only data TPDUs have a payload.
func (a *Assembler) AddTPDU(tpdu []byte) (payload []byte, complete bool) {
	if tpdu[1] != TypeData {
		return nil, true
	}
	piece := tpdu[dataHeaderSize:]
	a.payload = append(a.payload, piece[:min(len(piece), maxPayloadSize-len(a.payload))]...)
	if isFragment(tpdu) {
		return nil, false
	}
	payload, a.payload = a.payload, nil
	return payload, true
}

// PDUType is the ROSCTR field of an S7 header.
type PDUType byte

// PDU types.
const (
	Job      PDUType = 1
	Ack      PDUType = 2
	AckData  PDUType = 3
	UserData PDUType = 7
)

const protocolID = 0x32

// PDU is an S7 request or reply.
type PDU struct {
	Type      PDUType
	Reference uint16
	// Error is the error class and code of an Ack or AckData.
	Error            uint16
	Parameters, Data []byte
}

func (t PDUType) hasError() bool { return t == Ack || t == AckData }

// DecodePDU reports whether payload is exactly one PDU.
func DecodePDU(payload []byte) (PDU, bool) {
	const headerSize = 10
	if len(payload) < headerSize || payload[0] != protocolID {
		return PDU{}, false
	}
	pdu := PDU{Type: PDUType(payload[1]), Reference: binary.BigEndian.Uint16(payload[4:])}
	parameterSize, dataSize := int(binary.BigEndian.Uint16(payload[6:])), int(binary.BigEndian.Uint16(payload[8:]))
	rest := payload[headerSize:]
	if pdu.Type.hasError() && len(rest) >= 2 {
		pdu.Error, rest = binary.BigEndian.Uint16(rest), rest[2:]
	}
	if len(rest) != parameterSize+dataSize {
		return PDU{}, false
	}
	pdu.Parameters, pdu.Data = rest[:parameterSize], rest[parameterSize:]
	return pdu, true
}

// EncodeTPDU returns the PDU in one data TPDU.
func (p PDU) EncodeTPDU() []byte {
	header := []byte{dataHeaderSize - 1, TypeData, endOfTransmission, protocolID, byte(p.Type), 0, 0}
	for _, word := range []uint16{p.Reference, uint16(len(p.Parameters)), uint16(len(p.Data))} {
		header = binary.BigEndian.AppendUint16(header, word)
	}
	if p.Type.hasError() {
		header = binary.BigEndian.AppendUint16(header, p.Error)
	}
	return slices.Concat(header, p.Parameters, p.Data)
}
