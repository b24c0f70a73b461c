package segment

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"syscall"
	"time"

	"decoysplice/internal/capture/record"
)

const (
	readSize  = 1 << 20
	blockSize = 4096
	// minSkippedSize is that of a batch whose copy costs more than a read of its own.
	minSkippedSize = 64 << 10
	// maxUndatedSize bounds the batches that are held until their sync frame
	// is read. It exceeds the size of any group commit.
	maxUndatedSize = 2 * record.MaxBatchSize
)

var readBuffers = sync.Pool{New: func() any { return new([readSize]byte) }}

type frame struct {
	kind       frameKind
	time       time.Time
	body       []byte
	start, end int64
}

// decoder reads the valid frames of one segment.
type decoder struct {
	id   ID
	file *io.SectionReader
	// offset and limit delimit the unread bytes, of which window is a prefix.
	offset, limit int64
	window        []byte
	// buffers holds the pooled memory of the windows, oldest first. A frame stays valid
	// until its buffer is released.
	buffers      []*[readSize]byte
	isCompressed bool
	// skipBatch, unless nil, is called for large batches, and reports whether one need not be read.
	skipBatch func(record.BatchID) bool
	// isAmongLargeBatches ends a read after the headers of the next batch, since that may be skipped.
	isAmongLargeBatches bool
}

// readEntries calls visit for each intact batch between the offsets start and end.
func (d *decoder) readEntries(start, end int64, visit func(entry Entry, start, end int64) error) error {
	d.offset, d.limit, d.window = start, min(end, d.file.Size()), nil
	defer d.releaseBuffers(0)
	var undated []frame
	visitUndated := func(sync *frame) error {
		for _, current := range undated {
			if current.body == nil {
				continue // It was skipped.
			}
			entry := Entry{Batch: current.body, SyncTime: current.time, Estimated: sync == nil}
			if sync != nil {
				entry.SyncTime, current.end = sync.time, sync.end
			}
			if err := visit(entry, current.start, current.end); err != nil {
				return err
			}
		}
		undated = undated[:0]
		d.releaseBuffers(1)
		return nil
	}
	for {
		current, err := d.readFrame()
		if errors.Is(err, io.EOF) {
			return visitUndated(nil)
		}
		if err != nil {
			return fmt.Errorf("segment %s, offset %d: %w", d.id.FileName(), d.offset, err)
		}
		// Skipped bytes may have held the sync frame of the batches before them.
		if len(undated) > 0 && (current.start != undated[len(undated)-1].end || current.end-undated[0].start > maxUndatedSize) {
			if err := visitUndated(nil); err != nil {
				return err
			}
		}
		switch current.kind {
		case kindBatch:
			undated = append(undated, current)
		case kindSync:
			if err := visitUndated(&current); err != nil {
				return err
			}
		}
	}
}

// readFrame returns the next intact frame, or io.EOF.
func (d *decoder) readFrame() (frame, error) {
	for {
		if err := d.fillWindow(FrameHeaderSize); err != nil {
			return frame{}, err
		}
		header := d.window[:FrameHeaderSize]
		if binary.LittleEndian.Uint64(header) != d.id.Marker ||
			binary.LittleEndian.Uint32(header[22:]) != record.ComputeChecksum(header[:22]) {
			d.skipToMarker()
			continue
		}
		if header[8] != Version {
			return frame{}, fmt.Errorf("format version is %d, expected %d", header[8], Version)
		}
		// Only a batch has a checksum of its body. Any other body is searched
		// for a marker, so that a truncated one cannot hide a frame.
		size := FrameHeaderSize
		if frameKind(header[9]) == kindBatch {
			size += int(binary.LittleEndian.Uint32(header[18:]))
		}
		if size > FrameHeaderSize+record.MaxBatchSize || d.offset+int64(size) > d.limit {
			d.skipToMarker()
			continue
		}
		if frameKind(header[9]) == kindBatch {
			d.isAmongLargeBatches = d.skipBatch != nil && size >= minSkippedSize && !d.isCompressed
		}
		if d.isAmongLargeBatches && size >= minSkippedSize {
			if err := d.fillWindow(FrameHeaderSize + record.BatchHeaderSize); err != nil {
				return frame{}, err
			}
			if d.skipBatch(record.Batch(d.window[FrameHeaderSize:]).ID()) {
				start := d.offset
				d.window, d.offset = d.window[min(size, len(d.window)):], start+int64(size)
				return frame{kind: kindBatch, start: start, end: d.offset}, nil
			}
		}
		if err := d.fillWindow(size); err != nil {
			return frame{}, err
		}
		current := frame{frameKind(header[9]), decodeTime(header[10:]), d.window[FrameHeaderSize:size:size], d.offset, d.offset + int64(size)}
		if current.kind == kindBatch {
			if _, err := record.ParseBatch(current.body); err != nil {
				d.skipToMarker()
				continue
			}
		}
		d.skipBytes(size)
		return current, nil
	}
}

func (d *decoder) skipBytes(count int) {
	d.window = d.window[count:]
	d.offset += int64(count)
}

// skipToMarker advances to the next offset at which a marker can begin.
func (d *decoder) skipToMarker() {
	d.isAmongLargeBatches = false
	index := bytes.Index(d.window[1:], binary.LittleEndian.AppendUint64(nil, d.id.Marker))
	if index < 0 {
		index = len(d.window) - markerSize
	}
	d.skipBytes(1 + index)
}

// fillWindow extends the window to at least size bytes, or returns io.EOF.
func (d *decoder) fillWindow(size int) error {
	if len(d.window) >= size {
		return nil
	}
	if d.offset+int64(size) > d.limit {
		return io.EOF
	}
	fillSize := max(size, readSize)
	if d.isAmongLargeBatches {
		fillSize = size + 2*FrameHeaderSize + record.BatchHeaderSize
	}
	window := d.allocateWindow(min(int64(fillSize), d.limit-d.offset))
	retained := copy(window, d.window)
	d.window = window
	return ReadBlocks(d.file, window[retained:], d.offset+int64(retained))
}

func (d *decoder) allocateWindow(size int64) []byte {
	// A long run of zeros or damage has no frame at which buffers are released.
	if size > readSize || len(d.buffers) > maxUndatedSize/readSize {
		return make([]byte, size)
	}
	buffer := readBuffers.Get().(*[readSize]byte)
	d.buffers = append(d.buffers, buffer)
	return buffer[:size]
}

// releaseBuffers keeps only the newest retainedCount buffers.
func (d *decoder) releaseBuffers(retainedCount int) {
	for ; len(d.buffers) > retainedCount; d.buffers = d.buffers[1:] {
		readBuffers.Put(d.buffers[0])
	}
}

// ReadBlocks fills buffer from offset. A block that the disk cannot read
// yields zeros, and so counts as any other damage.
func ReadBlocks(file io.ReaderAt, buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		count, err := file.ReadAt(buffer, offset)
		if count == len(buffer) {
			break
		}
		if !errors.Is(err, syscall.EIO) {
			return err
		}
		blockEnd := min(count+blockSize-int((offset+int64(count))%blockSize), len(buffer))
		clear(buffer[count:blockEnd])
		buffer, offset = buffer[blockEnd:], offset+int64(blockEnd)
	}
	return nil
}
