package protocol

import (
	"encoding/binary"
	"errors"
	"strconv"
)

// A bundled emulator describes each change that a later connection could read as a Delta.
// The proxy stores the deltas of the delivering leg in the visit's log, and never
// interprets them. None of the messages in this file belongs to an exchange, reaches
// the attacker, or is stored in the capture log.

// ErrMalformedDelta reports a message whose Data is not an encoded Delta.
var ErrMalformedDelta = errors.New("the length of the delta's operations exceeds its message")

// Delta is one atomic change of a visit's state. Its encoding has at most MaxDataSize
// bytes, so a large write is a sequence of deltas.
type Delta struct {
	// Operations has a protocol-specific format, with concrete bytes and times. An
	// emulator needs nothing else to apply the delta.
	Operations []byte
	// Payload has the contents of large files, to which Operations refers. Only a full machine needs it.
	Payload []byte
}

// NewDelta returns the message of delta.
//
// As an output, it precedes every output that confirms or shows the change. As an input, it
// is a change by another connection, which the decoy applies before any later input. It has
// no reply. A decoy that cannot apply it closes the connection.
func NewDelta(delta Delta) Message {
	data := make([]byte, 0, binary.MaxVarintLen32+len(delta.Operations)+len(delta.Payload))
	data = binary.AppendUvarint(data, uint64(len(delta.Operations)))
	return Message{Kind: KindDelta, Data: append(append(data, delta.Operations...), delta.Payload...)}
}

// SetFingerprint marks an emulator's delta with a hash of the change, without its times and volatile
// contents. An emulator can replace another only if their deltas so far have equal fingerprints.
// It must therefore split its changes into deltas by its inputs alone, and not by their timing.
func SetFingerprint(output *Message, fingerprint uint64) {
	output.Command = strconv.FormatUint(fingerprint, 36)
}

// IsTransientDelta reports whether the output m describes only its own connection, such as a shell's
// directory. Followers are checked against such a delta, but the visit does not store it.
func (m Message) IsTransientDelta() bool { return m.Kind == KindDelta && m.Has(Immediate) }

// NewExpectedDelta returns the input that tells a follower the operations which the delivering
// emulator has reported for earlier inputs. The follower does not apply them, since it runs those
// inputs itself. It has no reply.
func NewExpectedDelta(operations []byte) Message {
	message := NewDelta(Delta{Operations: operations})
	message.Flags = Repeated
	return message
}

// IsExpectedDelta reports whether m is a result of NewExpectedDelta.
func (m Message) IsExpectedDelta() bool { return m.Kind == KindDelta && m.Has(Repeated) }

// NewStateCheck returns the input that makes a follower finish the earlier inputs, take the
// times and volatile contents of the expected deltas, and compare its state with them. It does so
// before any later input, and answers with one NewStateVerdict.
func NewStateCheck() Message { return Message{Kind: KindStateCheck} }

// NewStateVerdict returns the reply to NewStateCheck. difference is empty if the states match.
func NewStateVerdict(difference string) Message {
	return Message{Kind: KindStateCheck, Data: []byte(difference)}
}

// NewQuota returns the input that limits the total size of an emulator's further deltas to
// remainingBytes. The emulator refuses a write beyond that as a full disk does. It has no reply.
func NewQuota(remainingBytes uint64) Message {
	return Message{Kind: KindQuota, Data: binary.AppendUvarint(nil, remainingBytes)}
}

// GetQuota returns the argument of NewQuota, or 0 for a malformed input.
func GetQuota(input Message) (remainingBytes uint64) {
	remainingBytes, _ = binary.Uvarint(input.Data)
	return remainingBytes
}

// DecodeDelta reverses NewDelta and NewExpectedDelta. The result shares the memory of data.
func DecodeDelta(data []byte) (Delta, error) {
	length, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || length > uint64(len(data)-prefixSize) {
		return Delta{}, ErrMalformedDelta
	}
	data = data[prefixSize:]
	return Delta{Operations: data[:length:length], Payload: data[length:]}, nil
}
