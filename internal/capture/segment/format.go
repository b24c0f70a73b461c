// Package segment defines the files of a capture node and reads them.
//
// A segment is an append-only sequence of frames, in little-endian order:
//
//	marker u64 | version u8 | kind u8 | Unix nanoseconds i64 | body length u32 | header CRC-32C u32 | body
//
// The first frame describes the segment. Each group commit adds batch frames
// and, after its sync, a sync frame. The marker is random for each segment and
// is also in the file name. A reader that meets damage searches for the next
// marker, so damage costs only the frames that it touches. An attacker cannot
// know the marker, and so cannot plant a frame inside a payload.
package segment

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io/fs"
	"time"

	"decoysplice/internal/capture/record"
)

const (
	// Version is the version of the segment and index formats.
	Version = 1
	// FrameHeaderSize is the length of a frame without its body.
	FrameHeaderSize = 26

	markerSize  = 8
	namePattern = "%012d-%016x.segment"
)

type frameKind uint8

const (
	// kindDescription holds a JSON Description.
	kindDescription frameKind = 1 + iota
	// kindBatch holds a record.Batch. Its time is when the write began.
	kindBatch
	// kindSync is empty. Its time is when the sync of all earlier frames returned.
	kindSync
)

// ID identifies a segment within a node's directory.
type ID struct {
	// Number orders the segments of a node by creation.
	Number uint64
	Marker uint64
}

// FileName returns the name of the segment's file.
func (id ID) FileName() string { return fmt.Sprintf(namePattern, id.Number, id.Marker) }

// IndexFileName returns the name of the file that holds the segment's Index.
func (id ID) IndexFileName() string { return id.FileName() + ".index" }

// ParseID returns the ID at the start of a file's name. The caller compares name
// with the FileName or IndexFileName of the result.
func ParseID(name string) (id ID) {
	_, _ = fmt.Sscanf(name, namePattern, &id.Number, &id.Marker)
	return id
}

// List returns the segments in directory, oldest first, and those of which it has
// only the index.
func List(directory fs.FS) (ids, indexOnlyIDs []ID, err error) {
	entries, err := fs.ReadDir(directory, ".")
	if err != nil {
		return nil, nil, fmt.Errorf("list segments: %w", err)
	}
	for _, entry := range entries {
		switch id := ParseID(entry.Name()); {
		case id.FileName() == entry.Name():
			ids = append(ids, id)
		case id.IndexFileName() == entry.Name() && (len(ids) == 0 || ids[len(ids)-1] != id):
			indexOnlyIDs = append(indexOnlyIDs, id)
		}
	}
	return ids, indexOnlyIDs, nil
}

// Description says where a segment was written, for whoever finds the file.
// No other frame depends on it.
type Description struct {
	Node    string `json:"node"`
	Machine string `json:"machine"`
	Lane    string `json:"lane"`
}

// AppendDescription appends the first frame of the segment to buffer.
func (id ID) AppendDescription(buffer []byte, description Description, now time.Time) []byte {
	body, _ := json.Marshal(struct { // Strings always encode.
		Format string `json:"format"`
		Description
	}{"decoysplice capture segment", description})
	return id.appendFrame(buffer, kindDescription, now, body)
}

// AppendBatch appends a frame that holds batch to buffer.
func (id ID) AppendBatch(buffer []byte, batch record.Batch, now time.Time) []byte {
	return id.appendFrame(buffer, kindBatch, now, batch)
}

// AppendSync appends a frame that dates the sync of all earlier frames to buffer.
func (id ID) AppendSync(buffer []byte, syncTime time.Time) []byte {
	return id.appendFrame(buffer, kindSync, syncTime, nil)
}

func (id ID) appendFrame(buffer []byte, kind frameKind, now time.Time, body []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, id.Marker)
	buffer = append(buffer, Version, byte(kind))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(now.UnixNano()))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	buffer = binary.LittleEndian.AppendUint32(buffer, record.ComputeChecksum(buffer[start:]))
	return append(buffer, body...)
}

// Entry is one stored copy of a batch.
type Entry struct {
	Batch record.Batch
	// SyncTime is when the copy's sync returned, by its node's clock.
	SyncTime time.Time
	// Estimated is true if the sync frame is missing, as after a crash.
	// SyncTime is then the start of the write: a lower bound.
	Estimated bool
}

const entryHeaderSize = 9

// EncodeHeader returns the bytes that precede the batch in an encoded entry:
// Unix nanoseconds i64 | estimated u8.
func (e Entry) EncodeHeader() []byte {
	header := make([]byte, entryHeaderSize)
	binary.LittleEndian.PutUint64(header, uint64(e.SyncTime.UnixNano()))
	if e.Estimated {
		header[8] = 1
	}
	return header
}

// DecodeEntry decodes the result of EncodeHeader and the batch that follows it.
func DecodeEntry(encoded []byte) (Entry, error) {
	if len(encoded) < entryHeaderSize {
		return Entry{}, fmt.Errorf("%w: %d bytes are fewer than an entry header", record.ErrMalformed, len(encoded))
	}
	batch, err := record.ParseBatch(encoded[entryHeaderSize:])
	return Entry{Batch: batch, SyncTime: decodeTime(encoded), Estimated: encoded[8] != 0}, err
}

func decodeTime(encoded []byte) time.Time {
	return time.Unix(0, int64(binary.LittleEndian.Uint64(encoded)))
}
