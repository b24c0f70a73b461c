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
	// partial is the start of the message that is being read.
	partial []byte
}

// NewFrameReader returns a reader of the frames in source.
func NewFrameReader(source io.Reader) *FrameReader {
	return &FrameReader{Reader: bufio.NewReader(source)}
}

// PeekHeader returns the next size bytes without consuming them.
func (r *FrameReader) PeekHeader(size int) ([]byte, error) {
	if len(r.partial) >= size {
		return r.partial[:size], nil
	}
	header, err := r.Peek(size)
	return header, normalizeEOF(err)
}

// ReadFrame returns the next frame, which has size bytes with its header, as a
// message of kind. If size exceeds MaxFrameSize, it returns the first fragment.
func (r *FrameReader) ReadFrame(kind protocol.Kind, size int) (protocol.Message, error) {
	if size > MaxFrameSize {
		kind = KindFirstFragment
	}
	return r.readMessage(kind, size)
}

// HasFragment reports whether ReadFragment must be called before ReadFrame.
func (r *FrameReader) HasFragment() bool { return r.remainingSize > 0 }

// ReadFragment returns the next fragment of the current frame.
func (r *FrameReader) ReadFragment() (protocol.Message, error) {
	if r.remainingSize > MaxFrameSize {
		return r.readMessage(KindFragment, r.remainingSize)
	}
	return r.readMessage(KindLastFragment, r.remainingSize)
}

// readMessage allocates as bytes arrive, so that a header alone reserves little.
func (r *FrameReader) readMessage(kind protocol.Kind, remainingSize int) (protocol.Message, error) {
	const initialSize = 16 << 10
	size := min(remainingSize, MaxFrameSize)
	for offset := len(r.partial); offset < size; offset = len(r.partial) {
		if offset == cap(r.partial) {
			r.partial = slices.Grow(r.partial, min(size-offset, max(offset, initialSize)))
		}
		length, err := io.ReadAtLeast(r, r.partial[offset:min(cap(r.partial), size)], 1)
		if err != nil {
			return protocol.Message{}, normalizeEOF(err)
		}
		r.partial = r.partial[:offset+length]
	}
	message := protocol.Message{Kind: kind, Data: r.partial}
	r.partial, r.remainingSize = nil, remainingSize-size
	return message, nil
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
