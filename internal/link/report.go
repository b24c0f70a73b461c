package link

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// reportHeaderSize is that of: id u64 | frame type u8.
const reportHeaderSize = 9

// Report is a frame that a decoy host repeats to each incarnation of its agent, until
// one acknowledges it. The IDs of a process are consecutive, from a random one.
type Report struct {
	ID uint64
	Frame
}

// Encode returns the payload of a FrameReport.
func (r Report) Encode() RawPayload {
	return slices.Concat(binary.BigEndian.AppendUint64(nil, r.ID), []byte{byte(r.Type)}, r.Payload)
}

// DecodeReport is the inverse of Report.Encode.
func DecodeReport(payload []byte) (Report, error) {
	if len(payload) < reportHeaderSize {
		return Report{}, fmt.Errorf("a report has %d bytes, expected at least %d", len(payload), reportHeaderSize)
	}
	frame := Frame{Type: FrameType(payload[reportHeaderSize-1]), Payload: payload[reportHeaderSize:]}
	if !slices.Contains([]FrameType{FrameEgress, FrameActivity, FrameRelease}, frame.Type) {
		return Report{}, newTypeError(frame.Type)
	}
	return Report{ID: binary.BigEndian.Uint64(payload), Frame: frame}, nil
}
