package verify

import (
	"bytes"
	"slices"
	"unsafe"

	"decoysplice/internal/protocol"
)

// part is the unit of comparison: one framed message, or all the Stream
// messages of one kind.
type part []protocol.Message

// splitReply returns the framed messages of reply and adds the kinds of its
// streams to streamKinds.
func splitReply(reply []protocol.Message, streamKinds []protocol.Kind) (part, []protocol.Kind) {
	var frames part
	for _, message := range reply {
		switch {
		case message.Kind == protocol.KindNone:
		case !message.Has(protocol.Stream):
			frames = append(frames, message)
		case !slices.Contains(streamKinds, message.Kind):
			streamKinds = append(streamKinds, message.Kind)
		}
	}
	return frames, streamKinds
}

func selectStream(reply []protocol.Message, kind protocol.Kind) part {
	var stream part
	for _, message := range reply {
		if message.Kind == kind && message.Has(protocol.Stream) {
			stream = append(stream, message)
		}
	}
	return stream
}

// hasEqualData compares the concatenations of two parts without copying them.
func (p part) hasEqualData(other part) bool {
	var left, right []byte
	for {
		for len(left) == 0 && len(p) > 0 {
			left, p = p[0].Data, p[1:]
		}
		for len(right) == 0 && len(other) > 0 {
			right, other = other[0].Data, other[1:]
		}
		length := min(len(left), len(right))
		if length == 0 {
			return len(left) == len(right)
		}
		if !bytes.Equal(left[:length], right[:length]) {
			return false
		}
		left, right = left[length:], right[length:]
	}
}

func (p part) hasFields() bool {
	return slices.ContainsFunc(p, func(message protocol.Message) bool { return len(message.Fields) > 0 })
}

func (p part) joinData() []byte {
	if len(p) == 1 {
		return p[0].Data
	}
	var data []byte
	for _, message := range p {
		data = append(data, message.Data...)
	}
	return data
}

// annotatedText is a range of an expected part, with what its decoy reported
// about the part. Span offsets count from the start of the part.
type annotatedText struct {
	data   []byte
	offset int
	// reported and opaque are each sorted and free of overlaps.
	reported []span
	opaque   []span
}

// annotate joins the part. It omits a Field with an unknown type or an invalid
// range, whose bytes are then compared exactly.
func (p part) annotate(types map[string]*fieldType) annotatedText {
	text := annotatedText{data: p.joinData()}
	offset := 0
	for _, message := range p {
		if message.Has(protocol.Opaque) && len(message.Data) > 0 {
			text.opaque = append(text.opaque, span{start: offset, end: offset + len(message.Data)})
		}
		for _, field := range message.Fields {
			valueType := types[field.Type]
			if valueType == nil || field.Offset < 0 || field.Length <= 0 || field.Length > len(message.Data)-field.Offset {
				continue
			}
			if start, end, ok := valueType.locateValue(message.Data[field.Offset:][:field.Length]); ok {
				base := offset + field.Offset
				text.reported = insertSpan(text.reported, span{start: base + start, end: base + end, valueType: valueType})
			}
		}
		offset += len(message.Data)
	}
	return text
}

// selectRange returns the annotated form of inner. Unless inner is a subslice
// of the text (a decoded integer is not), it has no annotations.
func (t annotatedText) selectRange(inner []byte) annotatedText {
	distance := uintptr(unsafe.Pointer(unsafe.SliceData(inner))) - uintptr(unsafe.Pointer(unsafe.SliceData(t.data)))
	if len(inner) == 0 || distance >= uintptr(len(t.data)) {
		return annotatedText{data: inner}
	}
	start := t.offset + int(distance)
	return annotatedText{
		data:     inner,
		offset:   start,
		reported: selectOverlapping(t.reported, start, start+len(inner)),
		opaque:   selectOverlapping(t.opaque, start, start+len(inner)),
	}
}
