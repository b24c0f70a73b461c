package record

import (
	"encoding/binary"
	"fmt"
)

const segmentPrefixSize = 4

// EncodeSegmentPrefix returns the start of a Segment's payload. offset is the position
// of its data relative to the end of the preceding Wire records.
func EncodeSegmentPrefix(offset int32) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(offset))
}

// DecodeSegment decodes a Segment record. data aliases Payload.
func (r Record) DecodeSegment() (offset int32, data []byte, err error) {
	if len(r.Payload) < segmentPrefixSize {
		return 0, nil, fmt.Errorf("%w: %d bytes are fewer than a segment's offset", ErrMalformed, len(r.Payload))
	}
	return int32(binary.LittleEndian.Uint32(r.Payload)), r.Payload[segmentPrefixSize:], nil
}
