package visit

import (
	"encoding/base64"
	"encoding/binary"
	"io"
	"slices"
	"strings"
)

const (
	// tailLimit is the size up to which the latest deltas are part of the record, where they commit in one round trip.
	tailLimit = 4 << 10
	// unmergedSegmentCount is the number of segments that are never merged.
	unmergedSegmentCount = 16
)

// Blob is a sequence of frames in a file on two owners. One writer appends to the file, so
// every copy of at least Size bytes has the same frames. The zero value is no blob.
type Blob struct {
	ID         uint64 `json:"id"`
	FirstFrame uint64 `json:"first_frame"`
	LastFrame  uint64 `json:"last_frame"`
	Size       int64  `json:"size"`
}

// binaryString is comparable, unlike []byte, and has the same JSON encoding.
type binaryString string

func (s binaryString) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(s)), nil
}

func (s *binaryString) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	*s = binaryString(decoded)
	return err
}

// deltaLog has one frame for each delta, numbered by its version.
type deltaLog struct {
	// Segments encodes the blobs with the earlier frames.
	Segments binaryString `json:"segments,omitempty"`
	// Tail has the later frames.
	Tail binaryString `json:"tail,omitempty"`
}

func (l deltaLog) listSegments() []Blob {
	if l.Segments == "" {
		return nil
	}
	segments := make([]Blob, len(l.Segments)/binary.Size(Blob{}))
	_, _ = binary.Decode([]byte(l.Segments), binary.LittleEndian, segments) // The lengths match.
	return segments
}

// withSegment returns the log that ends with last, which replaces the frames from its first one on.
func (l deltaLog) withSegment(last Blob) deltaLog {
	segments := slices.DeleteFunc(l.listSegments(), func(segment Blob) bool { return segment.FirstFrame >= last.FirstFrame })
	return deltaLog{Segments: encodeSegments(append(segments, last))}
}

func (l deltaLog) openTail() *io.SectionReader {
	return io.NewSectionReader(strings.NewReader(string(l.Tail)), 0, int64(len(l.Tail)))
}

// getFirstTailFrame returns 0 for an empty tail.
func (l deltaLog) getFirstTailFrame() uint64 {
	var first frameHeader
	_ = binary.Read(l.openTail(), binary.LittleEndian, &first) // A scan reports a damaged frame.
	return first.Number
}

// withoutFrames returns the log without the tail's frames up to last, and without the segments that have no later one.
func (l deltaLog) withoutFrames(last uint64) deltaLog {
	segments := slices.DeleteFunc(l.listSegments(), func(segment Blob) bool { return segment.LastFrame <= last })
	tail := l.openTail()
	_ = scanFrames(tail, l.getFirstTailFrame(), frameRange{Last: last, Payloads: WithoutPayloads}, func(Entry) error { return nil }) // It fails at the tail's end.
	offset, _ := tail.Seek(0, io.SeekCurrent)
	return deltaLog{Segments: encodeSegments(segments), Tail: l.Tail[min(offset, tail.Size()):]}
}

func encodeSegments(segments []Blob) binaryString {
	encoded, _ := binary.Append(nil, binary.LittleEndian, segments) // Blob has a fixed size.
	return binaryString(encoded)
}

// countKeptFrames returns the number of frames that a new segment leaves where they are. It takes
// over the others, so that each segment after unmergedSegmentCount exceeds all later ones together.
func (l deltaLog) countKeptFrames() (keptCount uint64) {
	segments, laterSize := l.listSegments(), int64(0)
	for index, segment := range slices.Backward(segments) {
		if laterSize == 0 {
			keptCount = segment.LastFrame
		}
		if index >= unmergedSegmentCount && segment.Size <= laterSize {
			keptCount = segment.FirstFrame - 1
		}
		laterSize += segment.Size
	}
	return keptCount
}

func (l deltaLog) getSize() int64 {
	size := int64(len(l.Tail))
	for _, segment := range l.listSegments() {
		size += segment.Size
	}
	return size
}

// author is a session and the version of its latest delta.
type author struct {
	SessionID string `json:"session_id,omitempty"`
	Version   uint64 `json:"version,omitempty"`
}

// getAppendedVersion returns 0 for a session that is not among the latest authors.
func (s State) getAppendedVersion(sessionID string) uint64 {
	for _, listed := range s.Authors {
		if listed.SessionID == sessionID {
			return listed.Version
		}
	}
	return 0
}

// isLogOpen reports whether the log is the visit's state, and not a slot or its archive.
func (s State) isLogOpen() bool { return !s.HasSlot() && !s.IsDirty() && !s.HasArchive() }

// HasLog reports whether the owners store deltas.
func (s State) HasLog() bool { return s.Log != deltaLog{} }

func (s State) listBlobs() []Blob {
	blobs := append(s.Log.listSegments(), s.Changes.Log.listSegments()...)
	if s.Archive != (Blob{}) {
		blobs = append(blobs, s.Archive)
	}
	return blobs
}

func (s State) hasBlobs() bool {
	return s.Archive != Blob{} || s.Log.Segments != "" || s.Changes.Log.Segments != ""
}

// moveToFront inserts latest at index 0, and drops the element that isReplaced selects, or else the last.
func moveToFront[T any](list []T, latest T, isReplaced func(T) bool) {
	index := slices.IndexFunc(list, isReplaced)
	if index < 0 {
		index = len(list) - 1
	}
	copy(list[1:], list[:index])
	list[0] = latest
}
