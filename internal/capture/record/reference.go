package record

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	referenceSize = 16
	// MaxReadAhead bounds the wire bytes that were logged but not yet read, at any
	// time before an InputReference. It therefore bounds a reader's memory.
	MaxReadAhead = 6 << 20
	// MaxReferenceAge bounds the age of a session at an InputReference. A reader resolves one
	// from the session's start, so a retention keeps records that much longer.
	MaxReferenceAge = 5 * time.Minute
)

// Reference locates the Data of an input in its session's data stream. For SSH
// that stream is the channel data in the decrypted Wire records, and for other
// protocols it is the Wire records themselves.
//
//	offset u64 | length u32 | CRC-32C of the data u32 | the message without its data
type Reference struct {
	Offset           uint64
	Length, Checksum uint32
}

// AppendReference appends a reference to data, which begins at offset, to buffer.
func AppendReference(buffer []byte, offset uint64, data []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, offset)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(data)))
	return binary.LittleEndian.AppendUint32(buffer, ComputeChecksum(data))
}

// ResolveReference returns the Input record that an InputReference record
// replaces. readData returns a range of the session's data stream. The payload
// reuses the capacity of buffer.
func (r Record) ResolveReference(buffer []byte, readData func(Reference) ([]byte, error)) (Record, error) {
	if len(r.Payload) < referenceSize {
		return r, fmt.Errorf("%w: %d bytes are fewer than a reference", ErrMalformed, len(r.Payload))
	}
	reference := Reference{
		Offset:   binary.LittleEndian.Uint64(r.Payload),
		Length:   binary.LittleEndian.Uint32(r.Payload[8:]),
		Checksum: binary.LittleEndian.Uint32(r.Payload[12:]),
	}
	data, err := readData(reference)
	if err != nil {
		return r, err
	}
	if actual := ComputeChecksum(data); actual != reference.Checksum {
		return r, fmt.Errorf("%w: the data at offset %d has checksum %08x, expected %08x", ErrMalformed, reference.Offset, actual, reference.Checksum)
	}
	r.Type, r.Payload = Input, append(append(buffer[:0], r.Payload[referenceSize:]...), data...)
	return r, nil
}
