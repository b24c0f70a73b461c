// Package transcript stores the conversation of one session for replay. Only
// its tail is in memory; the rest spills to an unlinked file. It is a cache of
// the capture log and does not outlive the proxy.
package transcript

import (
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"decoysplice/internal/protocol"
)

// An entry is: message length u32 | direction u8 | isolated u8 | time i64 | debt i64 | message.
const (
	headerSize = 22
	tailLimit  = 64 << 10
)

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
	directory   string
	sizeLimit   int64
	file        *os.File
	spilledSize int64
	tail        []byte
}

// New returns a transcript that spills to directory and holds at most
// sizeLimit bytes.
func New(directory string, sizeLimit int64) *Transcript {
	return &Transcript{directory: directory, sizeLimit: sizeLimit}
}

// Size returns the offset after the last entry.
func (t *Transcript) Size() int64 { return t.spilledSize + int64(len(t.tail)) }

// Append adds entry. After an error the transcript is incomplete.
func (t *Transcript) Append(entry Entry) error {
	if t.Size()+int64(entry.Message.Size()) > t.sizeLimit {
		return fmt.Errorf("transcript exceeds the limit of %d bytes", t.sizeLimit)
	}
	var header [headerSize]byte
	header[4] = byte(entry.Direction)
	if entry.Isolated {
		header[5] = 1
	}
	binary.LittleEndian.PutUint64(header[6:], uint64(entry.Time))
	binary.LittleEndian.PutUint64(header[14:], uint64(entry.Debt))
	start := len(t.tail)
	t.tail = protocol.AppendMessage(append(t.tail, header[:]...), entry.Message)
	binary.LittleEndian.PutUint32(t.tail[start:], uint32(len(t.tail)-start-headerSize))
	if len(t.tail) < tailLimit {
		return nil
	}
	if err := t.spillTail(); err != nil {
		return fmt.Errorf("spill transcript: %w", err)
	}
	return nil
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
	if _, err := t.file.Write(t.tail); err != nil {
		return err
	}
	t.spilledSize += int64(len(t.tail))
	t.tail = t.tail[:0]
	return nil
}

// Read returns the entry at offset and the offset of the next one.
func (t *Transcript) Read(offset int64) (Entry, int64, error) {
	var header [headerSize]byte
	if err := t.readAt(header[:], offset); err != nil {
		return Entry{}, 0, err
	}
	encoded := make([]byte, binary.LittleEndian.Uint32(header[:]))
	if err := t.readAt(encoded, offset+headerSize); err != nil {
		return Entry{}, 0, err
	}
	message, err := protocol.DecodeMessage(encoded)
	return Entry{
		Direction: protocol.Direction(header[4]),
		Isolated:  header[5] == 1,
		Time:      time.Duration(binary.LittleEndian.Uint64(header[6:])),
		Debt:      time.Duration(binary.LittleEndian.Uint64(header[14:])),
		Message:   message,
	}, offset + headerSize + int64(len(encoded)), err
}

// readAt relies on entries never spanning the file and the tail.
func (t *Transcript) readAt(buffer []byte, offset int64) error {
	if offset >= t.spilledSize {
		copy(buffer, t.tail[offset-t.spilledSize:])
		return nil
	}
	if _, err := t.file.ReadAt(buffer, offset); err != nil {
		return fmt.Errorf("read transcript at offset %d: %w", offset, err)
	}
	return nil
}

// Close releases the spill file.
func (t *Transcript) Close() error {
	if t.file == nil {
		return nil
	}
	return t.file.Close()
}
