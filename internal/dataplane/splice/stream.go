package splice

import (
	"bytes"
	"slices"

	"decoysplice/internal/dataplane/rawtcp"
)

// chunkLimit bounds the separate ranges of a stream. Only a segment that extends
// the contiguous prefix may exceed it, up to twice as many.
const chunkLimit = 4096

// stream reassembles one direction, in its sender's sequence space.
//
// It keeps each byte until the receiver has acknowledged it, and overwrites
// retransmissions with the first version. The receiver therefore gets exactly
// the logged bytes, whichever overlapping segments it drops or prefers.
type stream struct {
	// capacity bounds the distance from acknowledged to the last stored byte.
	capacity uint32
	// next follows the contiguous prefix, and end follows the last known byte.
	acknowledged, next, end uint32
	acknowledgedCount       uint64
	// chunks are disjoint and in order.
	chunks []chunk
	// hasFIN is set once a FIN has made end final.
	hasFIN, isFINAcknowledged bool
}

type chunk struct {
	start uint32
	data  []byte
}

func (c chunk) getEnd() uint32 { return c.start + uint32(len(c.data)) }

func newStream(firstSequence, capacity uint32) stream {
	return stream{capacity: capacity, acknowledged: firstSequence, next: firstSequence, end: firstSequence}
}

// isComplete reports whether all bytes up to a FIN have arrived.
func (s *stream) isComplete() bool { return s.hasFIN && s.next == s.end }

func (s *stream) isAcceptable(added chunk, hasFIN bool) bool {
	end := added.getEnd()
	switch {
	case end-(s.acknowledged-s.capacity) > 2*s.capacity:
		return false
	case s.hasFIN && rawtcp.IsAfter(end, s.end), hasFIN && rawtcp.IsAfter(s.end, end):
		return false
	case rawtcp.IsAfter(s.acknowledged, added.start) && uint64(s.acknowledged-added.start) > s.acknowledgedCount+1:
		return false // It predates the splice by more than the byte of a keepalive.
	case rawtcp.IsAfter(added.start, s.next):
		return len(s.chunks) < chunkLimit
	default:
		return len(s.chunks) < 2*chunkLimit || !rawtcp.IsAfter(end, s.next)
	}
}

// addSegment stores the payload of segment and returns the bytes that have
// become contiguous. It makes segment safe to forward: known bytes are
// overwritten, and an unacceptable payload and FIN are removed.
func (s *stream) addSegment(segment *rawtcp.Segment) (contiguous [][]byte) {
	added := chunk{start: segment.Sequence, data: segment.Payload}
	if segment.Has(rawtcp.SYN|rawtcp.RST) || !segment.Has(rawtcp.ACK) || !s.isAcceptable(added, segment.Has(rawtcp.FIN)) {
		segment.Payload, segment.Flags = nil, segment.Flags&^rawtcp.FIN
	}
	if len(segment.Payload) == 0 && !segment.Has(rawtcp.FIN) {
		return nil
	}
	if s.hasFIN = s.hasFIN || segment.Has(rawtcp.FIN); rawtcp.IsAfter(added.getEnd(), s.end) {
		s.end = added.getEnd()
	}
	s.mergeChunk(added)
	for index := s.findChunk(s.next); index < len(s.chunks) && s.chunks[index].start == s.next; index++ {
		contiguous, s.next = append(contiguous, s.chunks[index].data), s.chunks[index].getEnd()
	}
	return contiguous
}

// findChunk returns the index of the first chunk that ends after sequence.
func (s *stream) findChunk(sequence uint32) int {
	index, _ := slices.BinarySearchFunc(s.chunks, sequence+1, func(stored chunk, end uint32) int { return int(int32(stored.getEnd() - end)) })
	return index
}

func (s *stream) mergeChunk(added chunk) {
	for len(added.data) > 0 {
		size, index := len(added.data), s.findChunk(added.start)
		switch {
		case rawtcp.IsAfter(s.acknowledged, added.start):
			size = min(size, int(s.acknowledged-added.start))
		case index < len(s.chunks) && !rawtcp.IsAfter(s.chunks[index].start, added.start):
			size = copy(added.data, s.chunks[index].data[added.start-s.chunks[index].start:])
		default:
			if index < len(s.chunks) {
				size = min(size, int(s.chunks[index].start-added.start))
			}
			s.chunks = slices.Insert(s.chunks, index, chunk{start: added.start, data: bytes.Clone(added.data[:size])})
		}
		added = chunk{start: added.start + uint32(size), data: added.data[size:]}
	}
}

// applyAck frees the bytes that the receiver has. It ignores an impossible ack.
func (s *stream) applyAck(ack uint32) {
	if s.isComplete() && ack == s.end+1 {
		s.isFINAcknowledged, ack = true, s.end
	}
	if count := ack - s.acknowledged; count <= s.next-s.acknowledged {
		s.acknowledged, s.acknowledgedCount = ack, s.acknowledgedCount+uint64(count)
		freedCount := s.findChunk(ack)
		clear(s.chunks[:freedCount])
		s.chunks = s.chunks[freedCount:]
	}
}

// isValidReset reports whether the sender's own stack could have sent a reset
// with sequence.
func (s *stream) isValidReset(sequence uint32) bool {
	limit := s.end
	if s.hasFIN {
		limit++
	}
	return sequence-s.acknowledged <= limit-s.acknowledged
}
