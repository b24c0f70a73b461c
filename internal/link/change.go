package link

import (
	"encoding/binary"
	"fmt"

	"decoysplice/internal/protocol"
)

// A session that records its slot's changes has ChangeMessages among its outputs. They precede each
// output that may confirm or show a write, and a takeover repeats them as it does any other.

// ChangeFlags describe a ChangeMessage. One with neither piece flag nor Data is a position.
type ChangeFlags uint8

const (
	// ChangeFirst marks the first piece of a record.
	ChangeFirst ChangeFlags = 1 << iota
	// ChangeLast marks its last piece.
	ChangeLast
	// ChangeBase marks the pieces of a record that has the whole slot.
	ChangeBase
	// ChangeUnrecorded marks a position that the slot keeps, whatever it writes, until its next snapshot.
	ChangeUnrecorded
)

// ChangeMessage is a piece of a record, or a position: the sequence of changes that the session does not get.
type ChangeMessage struct {
	Sequence uint64
	Flags    ChangeFlags
	// Data is empty only in a position.
	Data []byte
	// Cause is why a position has no record.
	Cause string
}

// The causes of a position. The first three are those of decoy.RecordError.
const (
	CauseBudget   = "budget"
	CauseVolatile = "volatile"
	CauseError    = "error"
	// CauseUnsupported is that of a slot which records nothing.
	CauseUnsupported = "unsupported"
	// CauseSnapshot means that only a snapshot has the slot's state.
	CauseSnapshot = "snapshot"
	// CauseEvicted means that other sessions have got the records, and the host no longer has them.
	CauseEvicted = "evicted"
)

// Encode returns the output of m.
func (m ChangeMessage) Encode() protocol.Message {
	data := append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+1+len(m.Data)), m.Sequence), byte(m.Flags))
	return protocol.Message{Kind: protocol.KindDelta, Flags: protocol.Stream, Data: append(data, m.Data...), Command: m.Cause}
}

// IsChangeMessage reports whether output is a result of ChangeMessage.Encode.
func IsChangeMessage(output protocol.Message) bool {
	return output.Kind == protocol.KindDelta && output.Has(protocol.Stream)
}

// DecodeChangeMessage reverses ChangeMessage.Encode. The result shares the memory of output.
func DecodeChangeMessage(output protocol.Message) (ChangeMessage, error) {
	sequence, size := binary.Uvarint(output.Data)
	if !IsChangeMessage(output) || size <= 0 || size == len(output.Data) {
		return ChangeMessage{}, fmt.Errorf("the output of kind %d and %d bytes is no change message", output.Kind, len(output.Data))
	}
	return ChangeMessage{Sequence: sequence, Flags: ChangeFlags(output.Data[size]), Data: output.Data[size+1:], Cause: output.Command}, nil
}

// RecordingConn is implemented by a session that handles Leg.RecordChanges. The method must not block.
type RecordingConn interface {
	RecordChanges()
}

// RecordChanges has the effect of OpenRequest.RecordsChanges from now on. The first ChangeMessage needs no
// further output, and covers all earlier ones. It does not block.
func (l *Leg) RecordChanges() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestFlagsLocked(leaseRecorded)
}
