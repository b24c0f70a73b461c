package splice

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"decoysplice/internal/dataplane/rawtcp"
)

// sequences favors the values at which unsigned and signed arithmetic wrap.
var sequences = rapid.OneOf(rapid.Uint32(), rapid.Uint32Min(math.MaxUint32-300), rapid.Uint32Range(math.MaxInt32-300, math.MaxInt32+300))

func drawMapping(t *rapid.T) Mapping {
	return Mapping{
		SequenceOffset: sequences.Draw(t, "sequence offset"), AckOffset: sequences.Draw(t, "ACK offset"),
		HasTimestamps: true, TimestampOffset: sequences.Draw(t, "timestamp offset"), EchoOffset: sequences.Draw(t, "echo offset"),
		MaxWindowSize: 1 << 30,
	}
}

func drawSegment(t *rapid.T) rawtcp.Segment {
	segment := rawtcp.Segment{
		Sequence: sequences.Draw(t, "sequence"), Ack: sequences.Draw(t, "ACK"), Window: rapid.Uint16().Draw(t, "window"),
		Flags:        rawtcp.Flags(rapid.Byte().Draw(t, "flags"))&(rawtcp.FIN|rawtcp.PSH) | rawtcp.ACK,
		HasTimestamp: true, Timestamp: sequences.Draw(t, "timestamp"), TimestampEcho: sequences.Draw(t, "echo"),
		Payload: rapid.SliceOfN(rapid.Byte(), 0, 300).Draw(t, "payload"),
	}
	for _, distance := range rapid.SliceOfN(rapid.Uint32Max(1000), 0, 3).Draw(t, "blocks") {
		segment.Blocks = append(segment.Blocks, rawtcp.Block{Start: segment.Ack + distance, End: segment.Ack + 2*distance})
	}
	return segment
}

func TestInverseMappingRestoresSegment(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		forward, input := drawMapping(t), drawSegment(t)
		forward.WindowEdge = input.Ack + forward.AckOffset
		inverse := Mapping{
			SequenceOffset: -forward.SequenceOffset, AckOffset: -forward.AckOffset, HasTimestamps: true,
			TimestampOffset: -forward.TimestampOffset, EchoOffset: -forward.EchoOffset, MaxWindowSize: forward.MaxWindowSize, WindowEdge: input.Ack,
		}
		if restored := inverse.Rewrite(forward.Rewrite(input)); !reflect.DeepEqual(restored, input) {
			t.Fatalf("restored %+v, expected %+v", restored, input)
		}
	})
}

func TestRewritePreservesStreamPositions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mapping, input := drawMapping(t), drawSegment(t)
		inputBlocks := slices.Clone(input.Blocks)
		output := mapping.Rewrite(input)
		requireSum := func(name string, actual, value, offset uint32) {
			if expected := (uint64(value) + uint64(offset)) % (1 << 32); uint64(actual) != expected {
				t.Fatalf("%s is %d, expected %d", name, actual, expected)
			}
		}
		requireSum("end", output.GetEnd(), input.GetEnd(), mapping.SequenceOffset)
		requireSum("ACK", output.Ack, input.Ack, mapping.AckOffset)
		requireSum("timestamp", output.Timestamp, input.Timestamp, mapping.TimestampOffset)
		requireSum("echo", output.TimestampEcho, input.TimestampEcho, mapping.EchoOffset)
		for index, block := range inputBlocks {
			requireSum("block start", output.Blocks[index].Start, output.Ack, block.Start-input.Ack)
			requireSum("block end", output.Blocks[index].End, output.Ack, block.End-input.Ack)
		}
		if !slices.Equal(input.Blocks, inputBlocks) {
			t.Fatal("Rewrite has modified its input")
		}
	})
}

func TestRewriteKeepsWindowEdge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		mapping, input := drawMapping(t), drawSegment(t)
		mapping.InputScale, mapping.OutputScale = rapid.ByteMax(14).Draw(t, "input scale"), rapid.ByteMax(14).Draw(t, "output scale")
		mapping.MaxWindowSize = rapid.Uint32Max(1<<30).Draw(t, "limit")
		promisedSize := rapid.Int64Range(-1<<20, 1<<20).Draw(t, "promised size")
		mapping.WindowEdge = input.Ack + mapping.AckOffset + uint32(promisedSize)
		expected := max(min(int64(input.Window)<<mapping.InputScale, int64(mapping.MaxWindowSize)), promisedSize)
		expected = min(expected, math.MaxUint16<<mapping.OutputScale)
		if size := int64(mapping.Rewrite(input).Window) << mapping.OutputScale; size < expected || size-expected >= 1<<mapping.OutputScale {
			t.Fatalf("the window has %d bytes, expected %d rounded up", size, expected)
		}
	})
}

func TestRewriteRemovesSenderHeaders(t *testing.T) {
	const urgentAndECN = 0xe0
	mapping := Mapping{Network: rawtcp.Network{HopLimit: 64}, AckOffset: 5}
	input := rawtcp.Segment{
		Network: rawtcp.Network{HopLimit: 3, TrafficClass: 4, FlowLabel: 5, ID: 6},
		Flags:   rawtcp.RST | urgentAndECN, Ack: 7, Window: 8, HasTimestamp: true, Timestamp: 9, Blocks: []rawtcp.Block{{End: 1}},
	}
	if output, expected := mapping.Rewrite(input), (rawtcp.Segment{Network: mapping.Network, Flags: rawtcp.RST}); !reflect.DeepEqual(output, expected) {
		t.Errorf("the output is %+v, expected %+v", output, expected)
	}
}

func TestSplitSegmentCoversPayload(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		input, maxSize := drawSegment(t), rapid.IntRange(29, 60).Draw(t, "size")
		var joined []byte
		next := input.Sequence
		for piece := range splitSegment(input, maxSize) {
			if piece.Sequence != next || len(piece.Payload)+piece.GetSACKSize() > maxSize {
				t.Fatalf("piece %+v, expected sequence %d and at most %d bytes", piece, next, maxSize)
			}
			joined, next = append(joined, piece.Payload...), piece.GetEnd()
		}
		if !bytes.Equal(joined, input.Payload) || next != input.GetEnd() {
			t.Fatalf("the pieces hold %x and end at %d", joined, next)
		}
	})
}
