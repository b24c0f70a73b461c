package commit

import (
	"encoding/binary"
	"errors"
)

// A batch is the owner's takeover timeout followed by records, each of which starts with its kind.
// Batches are numbered from 1 by their position in the channel. All integers are uvarints, and
// byte strings have their length in front.
const (
	// recordTerm: ballot, voter count, and each voter's name, incarnation and IsSwitch.
	recordTerm = iota + 1
	// recordStart: replica index, epoch, session id.
	recordStart
	// recordLog: replica index, data.
	recordLog
	// recordState: replica index, difference from the previous state, attachments.
	recordState
	// recordEnd: replica index.
	recordEnd
	// recordOffer: replica index, ballot.
	recordOffer
	// recordPayloadStream: the id of the channel's PayloadStore.
	recordPayloadStream
	// recordPayload: the id of a payload, whose records take its place.
	recordPayload
)

// A chunk is the id and size of a payload, followed by its next bytes. The size 0 cancels the payload.

// Availability is what a standby accepts.
type Availability uint8

const (
	// AcceptsNothing is that of a proxy that stops. Sessions that it took over would end with it.
	AcceptsNothing Availability = iota
	// AcceptsTransfers includes takeovers.
	AcceptsTransfers
	// AcceptsTakeovers is that of a proxy that is drained or not ready.
	AcceptsTakeovers
)

// An acknowledgement is the number of the last applied batch and the standby's Availability,
// followed by final votes: ballot, side, batch.

var errMalformed = errors.New("the message is truncated or malformed")

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(appendNumbers(buffer, uint64(len(data))), data...)
}

func encodeBoolean(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// reader returns zero values after its first error.
type reader struct {
	data []byte
	err  error
}

func (r *reader) hasData() bool { return len(r.data) > 0 }

func (r *reader) fail() { r.data, r.err = nil, errMalformed }

func (r *reader) readNumber() uint64 {
	number, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.data = r.data[size:]
	return number
}

func (r *reader) readBytes() (data []byte) {
	size := r.readNumber()
	if size > uint64(len(r.data)) {
		r.fail()
		return nil
	}
	data, r.data = r.data[:size], r.data[size:]
	return data
}
