package upload

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	maxNameSize = 1024
	// maxReorderedBytes bounds Extractor.reorderedBytes. It is several SSH windows.
	maxReorderedBytes = 8 << 20
	// reorderOverhead approximates the memory of a waiting write without its data.
	reorderOverhead = 64
)

// content is a file that is being received.
type content struct {
	extractor *Extractor
	file      File
	// gapCount is that of the extractor when the upload began.
	gapCount int
	// digest and output are nil until the first byte.
	digest hash.Hash
	output io.Writer
	// head holds up to HeadSize leading bytes.
	head []byte
	// nextOffset is the end of the highest write that has been appended.
	nextOffset uint64
	// reordered holds, by offset, the writes beyond nextOffset.
	reordered map[uint64][]byte
}

func (e *Extractor) newContent(method, name string) *content {
	return &content{extractor: e, gapCount: e.gapCount, file: File{Method: method, Name: strings.Clone(name[:min(len(name), maxNameSize)])}}
}

func (e *Extractor) assignNumber(method string) int {
	if method == MethodAttachment {
		e.attachmentCount++
		return firstAttachmentNumber + e.attachmentCount - 1
	}
	e.fileCount++
	return e.fileCount - 1
}

func (c *content) appendData(data []byte) {
	if len(data) == 0 {
		return
	}
	if c.digest == nil {
		c.file.Number = c.extractor.assignNumber(c.file.Method)
		c.digest = sha256.New()
		c.output = c.digest
		if c.extractor.OpenContent != nil {
			c.output = io.MultiWriter(c.digest, c.extractor.OpenContent(c.file.Number))
		}
	}
	c.file.Size += int64(len(data))
	c.head = append(c.head, data[:min(len(data), HeadSize-len(c.head))]...)
	_, _ = c.output.Write(data) // See Extractor.OpenContent.
}

// writeAt restores the order of concurrent writes. A write that cannot be
// ordered is appended, so that no byte is lost, and makes the file partial.
func (c *content) writeAt(data []byte, offset uint64) {
	switch {
	case len(data) == 0:
	case offset > c.nextOffset && c.reordered[offset] == nil:
		if c.reordered == nil {
			c.reordered = make(map[uint64][]byte)
		}
		c.reordered[offset] = bytes.Clone(data)
		if c.extractor.reorderedBytes += len(data) + reorderOverhead; c.extractor.reorderedBytes > maxReorderedBytes {
			// The lowest hole will not be filled, as in a resumed upload.
			c.appendLowest(maxReorderedBytes / 2)
		}
	default:
		c.appendWrite(data, offset)
	}
	for c.reordered[c.nextOffset] != nil {
		c.appendReordered(c.nextOffset)
	}
}

func (c *content) appendWrite(data []byte, offset uint64) {
	c.file.Partial = c.file.Partial || offset != c.nextOffset
	c.nextOffset = max(c.nextOffset, offset+uint64(len(data)))
	c.appendData(data)
}

// appendLowest appends waiting writes in order, until those of all files have at most remainingBytes.
func (c *content) appendLowest(remainingBytes int) {
	for _, offset := range slices.Sorted(maps.Keys(c.reordered)) {
		if c.extractor.reorderedBytes > remainingBytes {
			c.appendReordered(offset)
		}
	}
}

func (c *content) appendReordered(offset uint64) {
	c.appendWrite(c.reordered[offset], offset)
	c.extractor.reorderedBytes -= len(c.reordered[offset]) + reorderOverhead
	delete(c.reordered, offset)
}

// finishUpload reports the file. It does nothing if c is nil.
func (c *content) finishUpload(isComplete bool) {
	if c == nil {
		return
	}
	c.file.Partial = c.file.Partial || !isComplete || len(c.reordered) > 0 || c.gapCount != c.extractor.gapCount
	c.appendLowest(0)
	if c.digest != nil {
		c.file.Session, c.file.Time = c.extractor.session, c.extractor.recordTime
		c.file.SHA256, c.file.Type = hex.EncodeToString(c.digest.Sum(nil)), DetectType(c.head)
		c.extractor.ReportFile(c.file)
	}
}
