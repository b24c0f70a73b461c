// Package mysql is the adapter for the MySQL and MariaDB protocol, version 10
// with 4.1 packets.
//
// A message is one uncompressed packet. An exchange is a command with all its
// result sets. The greeting exchange is a decoy's handshake packet, which the
// attacker is not sent, and the result of the login.
package mysql

import (
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Name is the protocol's name in configuration and personas.
const Name = "mysql"

// Message kinds, besides those of package sqlwire. Data is a packet with its
// header. A packet has no type of its own, so its position determines the kind.
const (
	KindCommand = sqlwire.FirstKind + iota
	// KindUpload is an input that does not start a command: a piece of the file
	// of LOAD DATA LOCAL, or a packet that is out of order.
	KindUpload
	// KindKill is the OutOfBand input that ends the session. It has no Data.
	KindKill
	KindGreeting
	// KindLoginOK always has the sequence id LoginSequenceID.
	KindLoginOK
	// KindControl is an output without values, such as OK, EOF or a column count.
	KindControl
	KindError
	KindFileRequest
	KindPrepared
	KindColumn
	// KindTextRow and KindBinaryRow are followed by a columnClass for each column.
	KindTextRow
	KindBinaryRow
)

// Command codes.
const (
	CommandQuit            = 0x01
	CommandInitDatabase    = 0x02
	CommandQuery           = 0x03
	CommandFieldList       = 0x04
	CommandProcessInfo     = 0x0a
	CommandProcessKill     = 0x0c
	CommandPing            = 0x0e
	CommandChangeUser      = 0x11
	CommandBinlogDump      = 0x12
	CommandPrepare         = 0x16
	CommandExecute         = 0x17
	CommandSendLongData    = 0x18
	CommandCloseStatement  = 0x19
	CommandResetStatement  = 0x1a
	CommandFetch           = 0x1c
	CommandResetConnection = 0x1f
	CommandBulkExecute     = 0xfa
)

// First bytes of server packets.
const (
	MarkerOK       = 0x00
	markerMoreData = 0x01
	// MarkerNull is NULL in a row, and a file request at the start of a reply.
	MarkerNull  = 0xfb
	MarkerEOF   = 0xfe
	MarkerError = 0xff
)

// Status flags of OK and EOF packets.
const (
	StatusInTransaction = 0x0001
	StatusAutocommit    = 0x0002
	StatusMoreResults   = 0x0008
	StatusNoIndexUsed   = 0x0020
	StatusCursorExists  = 0x0040
	StatusStateChanged  = 0x4000
)

// LoginSequenceID is the sequence id of a login's result when the login has no
// TLS and no further round trip.
const LoginSequenceID = 2

const (
	headerSize     = 4
	sequenceOffset = 3
	// maxPayloadSize is the size of a payload that continues in the next packet.
	maxPayloadSize = 1<<24 - 1
	byteOrder      = sqlwire.LittleEndian
)

// Adapter implements protocol.Adapter.
type Adapter struct{}

// EncodePacket returns the packet whose payload is the concatenation of parts.
func EncodePacket(sequenceID byte, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return slices.Concat(EncodeInt(len(payload), sequenceOffset), []byte{sequenceID}, payload)
}

// EncodeInt returns value as an integer of size bytes.
func EncodeInt(value, size int) []byte { return byteOrder.AppendUint(nil, uint64(value), size) }

// EncodeLength returns value as a length-encoded integer.
func EncodeLength(value int) []byte {
	switch {
	case value < MarkerNull:
		return []byte{byte(value)}
	case value < 1<<16:
		return append([]byte{0xfc}, EncodeInt(value, 2)...)
	case value < 1<<24:
		return append([]byte{0xfd}, EncodeInt(value, 3)...)
	default:
		return append([]byte{0xfe}, EncodeInt(value, 8)...)
	}
}

// EncodeStrings returns texts as length-encoded strings.
func EncodeStrings(texts ...string) []byte {
	var data []byte
	for _, text := range texts {
		data = append(append(data, EncodeLength(len(text))...), text...)
	}
	return data
}

func readLength(cursor *sqlwire.Cursor) int {
	switch first := cursor.ReadUint(1); first {
	case 0xfc:
		return int(cursor.ReadUint(2))
	case 0xfd:
		return int(cursor.ReadUint(3))
	case 0xfe:
		return int(cursor.ReadUint(8))
	default:
		return int(first)
	}
}

// ReadCell returns the next length-encoded string, which is nil for NULL.
func ReadCell(cursor *sqlwire.Cursor) []byte {
	if peekMarker(cursor) == MarkerNull {
		cursor.ReadBytes(1)
		return nil
	}
	return cursor.ReadBytes(readLength(cursor))
}

// peekMarker returns the next byte, or -1 at the end of the payload.
func peekMarker(cursor *sqlwire.Cursor) int {
	if !cursor.HasMore() {
		return -1
	}
	return int(cursor.PeekRest()[0])
}

// OpenPacket returns a cursor over the payload of the packet that starts data.
func OpenPacket(data []byte) *sqlwire.Cursor {
	if len(data) < headerSize {
		return &sqlwire.Cursor{Failed: true}
	}
	return &sqlwire.Cursor{Data: data[headerSize:min(len(data), headerSize+getPayloadSize(data))], Order: byteOrder}
}

// NewQuery returns the input for a text query.
func NewQuery(text string) protocol.Message {
	return protocol.Message{Kind: KindCommand, Flags: protocol.Submit, Data: EncodePacket(0, []byte{CommandQuery}, []byte(text)), Command: text}
}

// ParseHeader returns the sequence id of packet, and whether its payload
// continues in the next packet.
func ParseHeader(packet []byte) (sequenceID byte, isContinued bool) {
	if len(packet) < headerSize {
		return 0, false
	}
	return packet[sequenceOffset], getPayloadSize(packet) == maxPayloadSize
}

func getPayloadSize(header []byte) int { return int(byteOrder.DecodeUint(header[:sequenceOffset])) }

// splitClasses separates the wire bytes of message from its column classes.
func splitClasses(message protocol.Message) (packet, classes []byte) {
	size := len(message.Data)
	if (message.Kind == KindTextRow || message.Kind == KindBinaryRow) && size >= headerSize {
		size = min(size, headerSize+getPayloadSize(message.Data))
	}
	return message.Data[:size], message.Data[size:]
}

func readPacket(reader *sqlwire.FrameReader, kind protocol.Kind) (protocol.Message, error) {
	header, err := reader.PeekHeader(headerSize)
	if err != nil {
		return protocol.Message{}, err
	}
	return reader.ReadFrame(kind, headerSize+getPayloadSize(header))
}

// hasStatementID reports whether a statement id follows the command code.
func hasStatementID(code uint64) bool {
	return code >= CommandExecute && code <= CommandResetStatement || code == CommandFetch || code == CommandBulkExecute
}
