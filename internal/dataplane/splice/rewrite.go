package splice

import (
	"iter"
	"math"

	"decoysplice/internal/dataplane/rawtcp"
)

// forwardedFlags omits the urgent and ECN bits.
const forwardedFlags = rawtcp.FIN | rawtcp.SYN | rawtcp.RST | rawtcp.PSH | rawtcp.ACK

// Mapping translates the segments of one connection into segments of another.
// Offsets are added modulo 2^32.
type Mapping struct {
	// Tuple and Network replace those of the sender.
	Tuple   rawtcp.Tuple
	Network rawtcp.Network

	SequenceOffset, AckOffset uint32
	// HasTimestamps is false if the receiver did not negotiate timestamps.
	HasTimestamps               bool
	TimestampOffset, EchoOffset uint32

	// InputScale and OutputScale are the window shifts of the two connections.
	InputScale, OutputScale uint8
	MaxWindowSize           uint32
	// WindowEdge is a right edge that the receiver was promised earlier. It has
	// no effect on a segment that acknowledges it.
	WindowEdge uint32
}

// Rewrite returns the segment that the receiver gets for input. It is a pure
// function, and the result shares only its payload with input.
func (m Mapping) Rewrite(input rawtcp.Segment) rawtcp.Segment {
	output := rawtcp.Segment{
		Tuple: m.Tuple, Network: m.Network,
		Sequence: input.Sequence + m.SequenceOffset, Flags: input.Flags & forwardedFlags, Payload: input.Payload,
	}
	if input.HasTimestamp && m.HasTimestamps {
		output.HasTimestamp, output.Timestamp, output.TimestampEcho = true, input.Timestamp+m.TimestampOffset, input.TimestampEcho+m.EchoOffset
	}
	if !input.Has(rawtcp.ACK) {
		return output
	}
	output.Ack = input.Ack + m.AckOffset
	for _, block := range input.Blocks {
		output.Blocks = append(output.Blocks, rawtcp.Block{Start: block.Start + m.AckOffset, End: block.End + m.AckOffset})
	}
	size := min(uint32(input.Window)<<m.InputScale, m.MaxWindowSize)
	if rawtcp.IsAfter(m.WindowEdge, output.Ack+size) {
		size = m.WindowEdge - output.Ack
	}
	// Rounding down could move the right edge to the left.
	output.Window = uint16(min((size+1<<m.OutputScale-1)>>m.OutputScale, math.MaxUint16))
	return output
}

// splitSegment divides segment so that payload and SACK option take at most
// maxSize bytes, which must exceed the size of that option.
func splitSegment(segment rawtcp.Segment, maxSize int) iter.Seq[rawtcp.Segment] {
	return func(yield func(rawtcp.Segment) bool) {
		for size := maxSize - segment.GetSACKSize(); len(segment.Payload) > size; {
			piece := segment
			piece.Payload, piece.Flags = segment.Payload[:size], segment.Flags&^(rawtcp.FIN|rawtcp.PSH)
			if !yield(piece) {
				return
			}
			segment.Payload, segment.Sequence = segment.Payload[size:], segment.Sequence+uint32(size)
		}
		yield(segment)
	}
}
