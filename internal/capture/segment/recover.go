package segment

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/klauspost/compress/zstd"

	"decoysplice/internal/capture/record"
)

// findFrames returns compressedFile.offsets without the table, or nil if file is not
// compressed. A run of damaged bytes counts as one frame.
func (id ID) findFrames(file *io.SectionReader) ([]int64, error) {
	content := make([]byte, file.Size())
	if err := ReadBlocks(file, content, 0); err != nil {
		return nil, err
	}
	magic, marker := binary.LittleEndian.AppendUint32(nil, frameMagic), binary.LittleEndian.AppendUint64(nil, id.Marker)
	offsets, hasMarker := []int64{0}, false
	for start := 0; ; {
		distance := bytes.Index(content[start:], magic)
		if distance < 0 {
			break
		}
		start += distance
		size := measureFrame(content[start:])
		chunk, err := getDecompressor().DecodeAll(content[start:start+size], nil)
		if err != nil || len(chunk) == 0 {
			start++
			continue
		}
		// An attacker's payload can hold a frame, but not the marker.
		containsMarker := bytes.Contains(chunk, marker)
		if hasMarker = hasMarker || containsMarker; offsets[len(offsets)-1] == int64(start) {
			offsets = append(offsets, int64(start+size))
		} else if containsMarker {
			offsets = append(offsets, int64(start), int64(start+size))
		}
		start += size
	}
	if !hasMarker {
		return nil, nil
	}
	return offsets, nil
}

// measureFrame returns the length of the Zstandard frame (RFC 8878, section 3.1.1) at
// the start of content, or 0.
func measureFrame(content []byte) int {
	const blockHeaderSize, checksumSize, runLengthType = 3, 4, 1
	var header zstd.Header
	if header.Decode(content) != nil {
		return 0
	}
	size, limit := header.HeaderSize, min(len(content), 2*chunkSize)
	for isLast := false; !isLast; {
		if size+blockHeaderSize > limit {
			return 0
		}
		fields := int(binary.LittleEndian.Uint16(content[size:])) | int(content[size+2])<<16
		blockLength := fields >> 3
		if fields>>1&3 == runLengthType {
			blockLength = 1
		}
		size, isLast = size+blockHeaderSize+blockLength, fields&1 != 0
	}
	if header.HasCheckSum {
		size += checksumSize
	}
	return min(size, limit)
}

// MergeBatches returns a compressed segment that has the frames of base at their offsets,
// followed by the members of added in other. Both are files of segment id.
func (id ID) MergeBatches(base, other []byte, added record.BatchSet) ([]byte, error) {
	var merged []byte
	err := NewMemorySource(base).decodeSegment(id, func(decoder *decoder) (err error) {
		merged, err = io.ReadAll(decoder.file)
		return err
	})
	if err != nil {
		return nil, err
	}
	err = NewMemorySource(other).decodeSegment(id, func(decoder *decoder) error {
		return decoder.readEntries(0, decoder.file.Size(), func(entry Entry, _, _ int64) error {
			if added.Contains(entry.Batch.ID()) {
				merged = id.AppendSync(id.AppendBatch(merged, entry.Batch, entry.SyncTime), entry.SyncTime)
			}
			return nil
		})
	})
	return Compress(merged), err
}
