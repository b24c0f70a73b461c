// Package sqlwire holds what the PostgreSQL and MySQL adapters have in common:
// fragmentation of large frames, payload parsing and editing, and the routing
// of a query cancel from one connection to another.
package sqlwire

import (
	"bufio"
	"errors"
	"io"
	"slices"

	"decoysplice/internal/protocol"
)

// Message kinds of both protocols.
const (
	// KindFirstFragment starts a frame above MaxFrameSize and has its header.
	// Fragments have no values, so they are compared exactly and not translated.
	KindFirstFragment = protocol.FirstKind + iota
	KindFragment
	KindLastFragment
	// KindCancel is the OutOfBand input that interrupts the running query.
	KindCancel
	// FirstKind is the lowest kind that one protocol defines for itself.
	FirstKind
)

// MaxFrameSize is the size of the largest frame that is one message. It leaves
// room for column classes and for growth by translation.
const MaxFrameSize = protocol.MaxDataSize - 64<<10

// FrameReader reads frames of any size in bounded memory. A truncated frame
// gives io.EOF, because both servers treat it as a disconnect.
type FrameReader struct {
	*bufio.Reader
	remainingSize int
}

// NewFrameReader returns a reader of the frames in source.
func NewFrameReader(source io.Reader) *FrameReader {
	return &FrameReader{Reader: bufio.NewReader(source)}
}

// PeekHeader returns the next size bytes without consuming them.
func (r *FrameReader) PeekHeader(size int) ([]byte, error) {
	header, err := r.Peek(size)
	return header, normalizeEOF(err)
}

// ReadFrame returns the next frame, which has size bytes with its header, as a
// message of kind. If size exceeds MaxFrameSize, it returns the first fragment.
func (r *FrameReader) ReadFrame(kind protocol.Kind, size int) (protocol.Message, error) {
	if r.remainingSize = size; size > MaxFrameSize {
		kind = KindFirstFragment
	}
	return r.readMessage(kind)
}

// HasFragment reports whether ReadFragment must be called before ReadFrame.
func (r *FrameReader) HasFragment() bool { return r.remainingSize > 0 }

// ReadFragment returns the next fragment of the current frame.
func (r *FrameReader) ReadFragment() (protocol.Message, error) {
	if r.remainingSize > MaxFrameSize {
		return r.readMessage(KindFragment)
	}
	return r.readMessage(KindLastFragment)
}

// readMessage allocates as bytes arrive, so that a header alone reserves little.
func (r *FrameReader) readMessage(kind protocol.Kind) (protocol.Message, error) {
	const initialSize = 16 << 10
	size := min(r.remainingSize, MaxFrameSize)
	var data []byte
	for offset := 0; offset < size; offset = len(data) {
		count := min(size-offset, max(offset, initialSize))
		data = slices.Grow(data, count)[:offset+count]
		if _, err := io.ReadFull(r, data[offset:]); err != nil {
			return protocol.Message{}, normalizeEOF(err)
		}
	}
	r.remainingSize -= size
	return protocol.Message{Kind: kind, Data: data}, nil
}

// DiscardRest consumes the stream and returns the error that ends it.
func (r *FrameReader) DiscardRest() error {
	for {
		if _, err := r.Discard(MaxFrameSize); err != nil {
			return normalizeEOF(err)
		}
	}
}

func normalizeEOF(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return io.EOF
	}
	return err
}
