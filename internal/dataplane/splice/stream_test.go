package splice

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"decoysplice/internal/dataplane/rawtcp"
)

// checkForwardedBytesAreLogged sends overlapping segments with conflicting contents.
func checkForwardedBytesAreLogged(t *rapid.T) {
	const capacity = 64
	first := sequences.Draw(t, "first sequence")
	s, forwarded, finOffset := newStream(first, capacity), map[int]byte{}, -1
	var logged []byte
	for range rapid.IntRange(1, 200).Draw(t, "count") {
		offset := len(logged) + rapid.IntRange(-capacity, capacity).Draw(t, "distance")
		segment := rawtcp.Segment{Sequence: first + uint32(offset), Flags: rawtcp.ACK, Payload: rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "payload")}
		if rapid.IntRange(0, 40).Draw(t, "flag choice") == 20 {
			segment.Flags |= rawtcp.Flags(rapid.Byte().Draw(t, "flags"))
		}
		logged = append(logged, slices.Concat(s.addSegment(&segment)...)...)
		for index, value := range segment.Payload {
			position := offset + index
			if position < int(s.acknowledgedCount) {
				continue // The receiver discards it.
			}
			if previous, ok := forwarded[position]; ok && previous != value || finOffset >= 0 && position >= finOffset || position >= int(s.acknowledgedCount)+capacity {
				t.Fatalf("the byte at offset %d must not be forwarded with the value %d", position, value)
			}
			forwarded[position] = value
		}
		if segment.Has(rawtcp.FIN) {
			finOffset = offset + len(segment.Payload)
		}
		s.applyAck(first + uint32(len(logged)+rapid.IntRange(-capacity, 4).Draw(t, "ACK distance")))
	}
	var expected []byte
	for value, ok := forwarded[0]; ok; value, ok = forwarded[len(expected)] {
		expected = append(expected, value)
	}
	if !bytes.Equal(logged, expected) {
		t.Fatalf("logged %x, but the receiver can read %x", logged, expected)
	}
}

func TestForwardedBytesAreLogged(t *testing.T) { rapid.Check(t, checkForwardedBytesAreLogged) }

func FuzzStream(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkForwardedBytesAreLogged)) }

func TestScatteredBytesAreBounded(t *testing.T) {
	s := newStream(0, windowSizeLimit)
	for index := range uint32(3 * chunkLimit) {
		s.addSegment(&rawtcp.Segment{Sequence: 2*index + 1, Flags: rawtcp.ACK, Payload: []byte{1}})
	}
	if len(s.chunks) != chunkLimit {
		t.Errorf("the stream has %d chunks, expected %d", len(s.chunks), chunkLimit)
	}
	if contiguous := s.addSegment(&rawtcp.Segment{Flags: rawtcp.ACK, Payload: []byte{0}}); len(contiguous) != 2 {
		t.Errorf("filling the first gap yields %v, expected two chunks", contiguous)
	}
}
