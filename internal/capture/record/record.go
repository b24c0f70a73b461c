// Package record defines the units of the capture log: the record, which
// belongs to a session, and the batch, which is checksummed and replicated.
//
// An encoded record has this layout, in little-endian order. Segments and the
// transport embed it and carry the format version.
//
//	session 16 bytes | sequence u64 | Unix nanoseconds i64 | type u8 | payload length u32 | payload
package record

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// HeaderSize is the length of an encoded record without its payload.
	HeaderSize = 37
	// MaxPayloadSize is the limit on the length of Record.Payload. It exceeds
	// protocol.MaxEncodedSize.
	MaxPayloadSize = 16 << 20
)

// ErrMalformed reports bytes that are not a valid record, batch or batch set.
var ErrMalformed = errors.New("malformed capture data")

// SessionID identifies a session: 48 bits of Unix milliseconds, so that
// identifiers sort by start time, and 80 random bits.
type SessionID [16]byte

// NewSessionID returns a unique identifier.
func NewSessionID() SessionID {
	id := GetFirstSessionID(time.Now())
	_, _ = rand.Read(id[6:]) // crypto/rand.Read never fails.
	return id
}

// CellTag is the config.ComputeCellTag of the cell that logs a session.
type CellTag uint16

const cellTagOffset = 13

// WithCellTag replaces 16 of the random bits of id.
func (id SessionID) WithCellTag(tag CellTag) SessionID {
	binary.BigEndian.PutUint16(id[cellTagOffset:], uint16(tag))
	return id
}

// GetCellTag returns random bits unless id is a result of WithCellTag.
func (id SessionID) GetCellTag() CellTag { return CellTag(binary.BigEndian.Uint16(id[cellTagOffset:])) }

// GetFirstSessionID returns the lowest identifier of the millisecond of startTime.
func GetFirstSessionID(startTime time.Time) (id SessionID) {
	binary.BigEndian.PutUint64(id[:], uint64(max(startTime.UnixMilli(), 0))<<16)
	return id
}

// GetStartTime returns the time at which id was created.
func (id SessionID) GetStartTime() time.Time {
	return time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16)).UTC()
}

// Parse is the inverse of SessionID.String.
func Parse(text string) (SessionID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(SessionID{}) {
		return SessionID{}, fmt.Errorf("session id %q is not 32 hexadecimal digits", text)
	}
	return SessionID(decoded), nil
}

// String returns the identifier in hexadecimal.
func (id SessionID) String() string { return hex.EncodeToString(id[:]) }

// Compare orders identifiers by start time.
func (id SessionID) Compare(other SessionID) int { return bytes.Compare(id[:], other[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id SessionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SessionID) UnmarshalText(text []byte) (err error) {
	*id, err = Parse(string(text))
	return err
}

// Type determines the contents of a payload. Types are stored: never renumber one.
type Type uint8

const (
	// Wire holds the attacker's bytes as received.
	Wire Type = 1 + iota
	// Input holds a message from the attacker, encoded by protocol.AppendMessage.
	Input
	// Output holds a message to the attacker, encoded by protocol.AppendMessage.
	Output
	// Event holds an event, encoded by EncodeEvent.
	Event
	// InputReference replaces an Input whose data is in the Wire records. It
	// holds a Reference.
	InputReference
	// Segment holds bytes from the attacker that arrived out of order, after the result
	// of EncodeSegmentPrefix. A Wire record repeats them once the earlier ones have arrived.
	Segment
)

// Record is one entry of a session's log.
type Record struct {
	Session SessionID
	// Sequence numbers the records of a session consecutively from 1.
	Sequence uint64
	// Epoch is that of the session's owner, and is stored in the high bits of
	// Sequence. From the first record of an epoch on, those of lower ones are void:
	// a proxy that has lost a session may still write them.
	Epoch uint16
	// Time is when the record was appended, by the writer's clock.
	Time    time.Time
	Type    Type
	Payload []byte
}

const sequenceBitCount = 48

// PackPosition returns a number that orders the records of all owners of a session.
func PackPosition(epoch uint16, sequence uint64) uint64 {
	return uint64(epoch)<<sequenceBitCount | sequence
}

// DecodeMessage decodes an Input or Output record. The result aliases Payload.
func (r Record) DecodeMessage() (protocol.Message, error) {
	return protocol.DecodeMessage(r.Payload)
}

// Append appends the encoding of entry to buffer. The encoded payload is
// entry.Payload followed by suffix, which saves a caller from joining the two.
func Append(buffer []byte, entry Record, suffix ...byte) []byte {
	buffer = append(buffer, entry.Session[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, PackPosition(entry.Epoch, entry.Sequence))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(entry.Time.UnixNano()))
	buffer = append(buffer, byte(entry.Type))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(entry.Payload)+len(suffix)))
	return append(append(buffer, entry.Payload...), suffix...)
}

// Decode decodes the first record of encoded and returns the bytes after it.
// The payload aliases encoded.
func Decode(encoded []byte) (entry Record, rest []byte, err error) {
	if len(encoded) < HeaderSize {
		return Record{}, nil, fmt.Errorf("%w: %d bytes are fewer than a record header", ErrMalformed, len(encoded))
	}
	end := HeaderSize + int(binary.LittleEndian.Uint32(encoded[33:]))
	if end > len(encoded) {
		return Record{}, nil, fmt.Errorf("%w: record length %d exceeds the remaining %d bytes", ErrMalformed, end, len(encoded))
	}
	return Record{
		Session:  SessionID(encoded),
		Sequence: binary.LittleEndian.Uint64(encoded[16:]) & (1<<sequenceBitCount - 1),
		Epoch:    binary.LittleEndian.Uint16(encoded[22:]),
		Time:     time.Unix(0, int64(binary.LittleEndian.Uint64(encoded[24:]))),
		Type:     Type(encoded[32]),
		Payload:  encoded[HeaderSize:end:end],
	}, encoded[end:], nil
}
