// Package transcript stores the conversation of one session for replay. Only
// its tail is in memory; the rest spills to an unlinked file. It is a cache of
// the capture log and does not outlive the proxy.
package transcript

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/protocol"
)

// An entry is: message length u32 | direction u8 | isolated u8 | time i64 | debt i64 | message.
const (
	headerSize = 22
	// tailLimit is the total Message.Size, less what the file has, from which the tail spills.
	tailLimit       = 256 << 10
	minUncopiedSize = 4 << 10
)

var spillBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Entry is an input as the attacker sent it, or an output as it was delivered.
type Entry struct {
	Direction protocol.Direction
	// Isolated marks an input that did not overlap another exchange, so that its
	// latency contains no queueing.
	Isolated bool
	// Time counts from the start of the session.
	Time time.Duration
	// Debt is the estimated time to replay all entries before this one.
	Debt    time.Duration
	Message protocol.Message
}

// Transcript is an append-only list of entries, addressed by byte offset. It is
// not safe for concurrent use.
type Transcript struct {
	// HandleSpill, if not nil, is given each entry whose memory is no longer shared.
	HandleSpill func(Entry)

	directory          string
	sizeLimit          int64
	share, memoryShare budgetShare
	// spillErr keeps all further entries in memory.
	spillErr error
	file     *os.File
	// The file holds whole entries up to spilledSize, and the start of the tail up to fileSize.
	spilledSize, fileSize, size int64
	// tail shares the immutable data of its messages, so a follower that keeps up
	// costs no copy.
	tail     []tailEntry
	tailSize int
	copies   []pooledCopy
	// lastRead starts at lastReadOffset in the file. A follower that waits reads it repeatedly.
	lastRead       *tailEntry
	lastReadOffset int64
}

type tailEntry struct {
	Entry
	endOffset int64
}

// New returns a transcript that spills to directory and holds at most
// sizeLimit bytes.
func New(directory string, sizeLimit int64) *Transcript {
	return &Transcript{directory: directory, sizeLimit: sizeLimit}
}

// Size returns the offset after the last entry.
func (t *Transcript) Size() int64 { return t.size }

// IsHalfFull reports whether twice the current size would exceed a limit.
func (t *Transcript) IsHalfFull() bool {
	return 2*t.size > t.sizeLimit || t.size >= tailLimit/2 && !t.share.canGrowTo(2*t.size) ||
		t.spillErr != nil && !t.memoryShare.canGrowTo(2*int64(t.tailSize))
}

// StaysInMemory reports whether the entry at offset is in memory after the next Append.
func (t *Transcript) StaysInMemory(offset int64) bool {
	return offset >= t.spilledSize && !t.isTailFull()
}

func (t *Transcript) isTailFull() bool {
	return t.spillErr == nil && int64(t.tailSize) >= tailLimit+t.fileSize-t.spilledSize
}

// Append adds entry. After an error the transcript can only be closed.
func (t *Transcript) Append(entry Entry) error {
	if t.Size()+int64(entry.Message.Size()) > t.sizeLimit {
		return t.discardFile(fmt.Errorf("transcript exceeds the limit of %d bytes", t.sizeLimit))
	}
	if t.isTailFull() {
		if err := t.share.growTo(t.size); err != nil {
			return t.discardFile(fmt.Errorf("spill transcript: transcript_total_mib: %w", err))
		}
		t.spillErr = t.spillTail()
	}
	if t.spillErr != nil {
		if err := t.memoryShare.growTo(int64(t.tailSize + entry.Message.Size())); err != nil {
			return t.discardFile(fmt.Errorf("spill transcript: %w; in memory, %w", t.spillErr, err))
		}
	}
	t.size += int64(headerSize + protocol.ComputeEncodedSize(entry.Message))
	t.tail = append(t.tail, tailEntry{Entry: entry, endOffset: t.size})
	t.tailSize += entry.Message.Size()
	return nil
}

// appendEntryPrefix appends all of entry except the Data of its message.
func appendEntryPrefix(buffer []byte, entry Entry) []byte {
	var header [headerSize]byte
	binary.LittleEndian.PutUint32(header[:], uint32(protocol.ComputeEncodedSize(entry.Message)))
	header[4] = byte(entry.Direction)
	if entry.Isolated {
		header[5] = 1
	}
	binary.LittleEndian.PutUint64(header[6:], uint64(entry.Time))
	binary.LittleEndian.PutUint64(header[14:], uint64(entry.Debt))
	entry.Message.Data = nil
	return protocol.AppendMessage(append(buffer, header[:]...), entry.Message)
}

func (t *Transcript) spillTail() error {
	if t.file == nil {
		file, err := os.CreateTemp(t.directory, "transcript-")
		if err != nil {
			return err
		}
		t.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	buffer := spillBuffers.Get().(*[]byte)
	defer spillBuffers.Put(buffer)
	// Writes that end at a multiple of tailLimit get large pages in the page cache,
	// which saves a third of their cost. Short messages fill the tail before that.
	end := t.size - t.size%tailLimit
	if end <= t.fileSize {
		end = t.size
	}
	length, err := unix.Writev(int(t.file.Fd()), sliceParts(t.encodeTail(buffer), t.fileSize-t.spilledSize, end-t.spilledSize))
	if err != nil {
		return os.NewSyscallError("writev", err)
	}
	if t.fileSize += int64(length); t.fileSize != end {
		return fmt.Errorf("the file in %s has %d bytes, expected %d: %w", t.directory, t.fileSize, end, io.ErrShortWrite)
	}
	count := t.findInTail(end)
	for _, spilled := range t.tail[:count] {
		t.spilledSize = spilled.endOffset
		t.tailSize -= spilled.Message.Size()
		if t.HandleSpill != nil {
			t.HandleSpill(spilled.Entry)
		}
	}
	t.tail = slices.Delete(t.tail, 0, count)
	return nil
}

// encodeTail returns the encoded tail as ranges of buffer and of long messages.
func (t *Transcript) encodeTail(buffer *[]byte) (parts [][]byte) {
	*buffer = (*buffer)[:0]
	start := 0
	for _, entry := range t.tail {
		*buffer = appendEntryPrefix(*buffer, entry.Entry)
		if data := entry.Message.Data; len(data) < minUncopiedSize {
			*buffer = append(*buffer, data...)
		} else {
			parts, start = append(parts, (*buffer)[start:], data), len(*buffer)
		}
	}
	return append(parts, (*buffer)[start:])
}

// sliceParts shortens parts to the range from start to end of their concatenation.
func sliceParts(parts [][]byte, start, end int64) [][]byte {
	for index, part := range parts {
		length := int64(len(part))
		parts[index] = part[min(start, length):min(end, length)]
		start, end = max(start-length, 0), max(end-length, 0)
	}
	return parts
}

// findInTail returns the index of the first entry that ends after offset.
func (t *Transcript) findInTail(offset int64) int {
	return sort.Search(len(t.tail), func(index int) bool { return t.tail[index].endOffset > offset })
}

// Read returns the entry at offset and the offset of the next one.
func (t *Transcript) Read(offset int64) (Entry, int64, error) {
	if offset >= t.spilledSize {
		t.lastRead = nil
		found := &t.tail[t.findInTail(offset)]
		return found.Entry, found.endOffset, nil
	}
	if t.lastRead == nil || t.lastReadOffset != offset {
		found, err := t.readEntry(offset)
		if err != nil {
			return Entry{}, 0, err
		}
		t.lastRead, t.lastReadOffset = found, offset
	}
	return t.lastRead.Entry, t.lastRead.endOffset, nil
}

func (t *Transcript) readEntry(offset int64) (*tailEntry, error) {
	var header [headerSize]byte
	if err := t.readAt(header[:], offset); err != nil {
		return nil, err
	}
	encoded := make([]byte, binary.LittleEndian.Uint32(header[:]))
	if err := t.readAt(encoded, offset+headerSize); err != nil {
		return nil, err
	}
	entry, err := decodeEntry(header, encoded)
	return &tailEntry{Entry: entry, endOffset: offset + headerSize + int64(len(encoded))}, err
}

func decodeEntry(header [headerSize]byte, encoded []byte) (Entry, error) {
	message, err := protocol.DecodeMessage(encoded)
	return Entry{
		Direction: protocol.Direction(header[4]),
		Isolated:  header[5] == 1,
		Time:      time.Duration(binary.LittleEndian.Uint64(header[6:])),
		Debt:      time.Duration(binary.LittleEndian.Uint64(header[14:])),
		Message:   message,
	}, err
}

func (t *Transcript) readAt(buffer []byte, offset int64) error {
	if _, err := t.file.ReadAt(buffer, offset); err != nil {
		return fmt.Errorf("read transcript at offset %d: %w", offset, err)
	}
	return nil
}

// Close releases the spill file.
func (t *Transcript) Close() error {
	t.share.releaseAll()
	t.memoryShare.releaseAll()
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
