// Package postgres is the adapter for version 3 of the PostgreSQL protocol.
//
// A message is one frame. An exchange is a Query, or the extended-query
// messages up to a Sync, with the output up to ReadyForQuery. The greeting is
// what a server sends after AuthenticationOk.
package postgres

import (
	"slices"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/sqlwire"
)

// Name is the protocol's name in configuration and personas.
const Name = "postgres"

// Message kinds, besides those of package sqlwire.
const (
	// KindFrame is one frame with its header.
	KindFrame = sqlwire.FirstKind + iota
	// KindClassifiedRow is a DataRow frame followed by one columnClass for each
	// column, which lets the stateless codec find identifiers.
	KindClassifiedRow
	// KindInvalidType is a type byte that a frontend may not send.
	KindInvalidType
	// KindInvalidLength is a frontend header whose length the server refuses.
	KindInvalidLength
)

// Types of frontend frames.
const (
	TypeBind         = 'B'
	TypeClose        = 'C'
	TypeCopyData     = 'd'
	TypeCopyDone     = 'c'
	TypeCopyFail     = 'f'
	TypeDescribe     = 'D'
	TypeExecute      = 'E'
	TypeFlush        = 'H'
	TypeFunctionCall = 'F'
	TypeParse        = 'P'
	TypePassword     = 'p'
	TypeQuery        = 'Q'
	TypeSync         = 'S'
	TypeTerminate    = 'X'
)

// Types of backend frames.
const (
	TypeAuthentication       = 'R'
	TypeBackendKeyData       = 'K'
	TypeBindComplete         = '2'
	TypeCloseComplete        = '3'
	TypeCommandComplete      = 'C'
	TypeCopyInResponse       = 'G'
	TypeDataRow              = 'D'
	TypeEmptyQueryResponse   = 'I'
	TypeError                = 'E'
	TypeNegotiateVersion     = 'v'
	TypeNoData               = 'n'
	TypeNotice               = 'N'
	TypeNotification         = 'A'
	TypeParameterDescription = 't'
	TypeParameterStatus      = 'S'
	TypeParseComplete        = '1'
	TypePortalSuspended      = 's'
	TypeReadyForQuery        = 'Z'
	TypeRowDescription       = 'T'
)

// The objects that Describe and Close can name.
const (
	ObjectPortal    = 'P'
	ObjectStatement = 'S'
)

// MaxNameSize is the length to which the server truncates identifiers.
const MaxNameSize = 63

const (
	headerSize = 5
	lengthSize = 4
	byteOrder  = sqlwire.BigEndian
)

// Adapter implements protocol.Adapter.
type Adapter struct{}

// EncodeFrame returns the frame whose payload is the concatenation of parts.
func EncodeFrame(frameType byte, parts ...[]byte) []byte {
	payload := slices.Concat(parts...)
	return slices.Concat([]byte{frameType}, EncodeInt(lengthSize+len(payload), lengthSize), payload)
}

// EncodeInt returns value as an integer of size bytes.
func EncodeInt(value, size int) []byte { return byteOrder.AppendUint(nil, uint64(value), size) }

// EncodeStrings returns texts as NUL-terminated strings.
func EncodeStrings(texts ...string) []byte {
	var data []byte
	for _, text := range texts {
		data = append(append(data, text...), 0)
	}
	return data
}

// OpenFrame returns the type of frame and a cursor at the start of its payload.
func OpenFrame(frame []byte) (byte, *sqlwire.Cursor) {
	cursor := &sqlwire.Cursor{Data: frame, Order: byteOrder}
	frameType := byte(cursor.ReadUint(1))
	cursor.ReadBytes(lengthSize)
	return frameType, cursor
}

// NewQuery returns the input for a simple query.
func NewQuery(text string) protocol.Message {
	return protocol.Message{Kind: KindFrame, Flags: protocol.Submit, Data: EncodeFrame(TypeQuery, EncodeStrings(text)), Command: text}
}

// getLength returns the length field of header, which counts itself.
func getLength(header []byte) int { return int(int32(byteOrder.DecodeUint(header[1:headerSize]))) }

// splitClasses separates the wire bytes of message from its column classes.
func splitClasses(message protocol.Message) (frame, classes []byte) {
	size := len(message.Data)
	if message.Kind == KindClassifiedRow && size >= headerSize {
		size = min(size, max(1+getLength(message.Data), headerSize))
	}
	return message.Data[:size], message.Data[size:]
}

// endsBatch reports whether the server answers frameType with ReadyForQuery.
func endsBatch(frameType byte) bool {
	return frameType == TypeQuery || frameType == TypeSync || frameType == TypeFunctionCall
}

func endsCopy(frameType byte) bool { return frameType == TypeCopyDone || frameType == TypeCopyFail }
