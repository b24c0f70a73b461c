package link

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/protocol"
)

const (
	headerSize     = 5
	maxPayloadSize = channelHeaderSize + protocol.MaxEncodedSize
	// readBufferSize holds a usual batch. Longer payloads bypass the buffer.
	readBufferSize = 2 << 10
	// batchSizeLimit is the number of queued bytes at which a writer flushes.
	batchSizeLimit = 256 << 10
)

// writeBuffers lets an idle stream hold no write buffer.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// stream frames a connection. One goroutine reads; any number may queue and
// flush. Frames are sent in the order in which they were queued.
type stream struct {
	conn   net.Conn
	reader *bufio.Reader

	writeMutex sync.Mutex // held during conn.Write; taken before queueMutex
	writeError error

	queueMutex sync.Mutex // never held during I/O
	queued     *[]byte
}

func newStream(conn net.Conn) *stream {
	conn = netio.Wrap(conn)
	return &stream{conn: conn, reader: bufio.NewReaderSize(conn, readBufferSize)}
}

// Close skips the TLS close_notify alert, which would block on a paused peer.
// The end frame already distinguishes an orderly close from truncation.
func (s *stream) Close() error { return s.getTransport().Close() }

func (s *stream) getTransport() net.Conn { return netio.Unwrap(s.conn) }

func (s *stream) readHeader() (_ FrameType, payloadSize int, _ error) {
	header, err := s.readBuffered(headerSize)
	if err != nil {
		return 0, 0, err
	}
	length := binary.LittleEndian.Uint32(header)
	if length > maxPayloadSize {
		return 0, 0, fmt.Errorf("link frame length %d exceeds %d", length, maxPayloadSize)
	}
	return FrameType(header[4]), int(length), nil
}

// readBuffered returns size bytes that are valid until the next read.
func (s *stream) readBuffered(size int) ([]byte, error) {
	data, err := s.reader.Peek(size)
	if len(data) > 0 {
		err = rejectEOF(err)
	}
	_, _ = s.reader.Discard(len(data)) // cannot fail after Peek
	return data, err
}

func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// queueEncoded queues the frame whose payload appendPayload produces, and
// returns the number of queued bytes.
func (s *stream) queueEncoded(frameType FrameType, appendPayload func([]byte) []byte) int {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if s.queued == nil {
		s.queued = writeBuffers.Get().(*[]byte)
	}
	start := len(*s.queued)
	buffer := appendPayload(append(*s.queued, 0, 0, 0, 0, byte(frameType)))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerSize))
	*s.queued = buffer
	return len(buffer)
}

// flush sends all queued frames in one write. Its first error is permanent.
func (s *stream) flush() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writeQueued(math.MaxInt)
	s.writeError = cmp.Or(s.writeError, netio.Uncork(s.conn))
	return s.writeError
}

// tryFlush sends what needs no waiting. If it returns false, flush must follow.
func (s *stream) tryFlush() bool {
	if !s.writeMutex.TryLock() {
		return false
	}
	defer s.writeMutex.Unlock()
	return netio.TryCork(s.conn, netio.CorkCapacity) && s.writeQueued(netio.CorkCapacity) && s.writeError == nil && netio.TryUncork(s.conn)
}

// writeQueued writes the queued frames, unless they exceed sizeLimit. The caller
// holds writeMutex, and must uncork the connection.
func (s *stream) writeQueued(sizeLimit int) bool {
	s.queueMutex.Lock()
	buffer := s.queued
	if buffer != nil && len(*buffer) > sizeLimit {
		s.queueMutex.Unlock()
		return false
	}
	s.queued = nil
	s.queueMutex.Unlock()
	if buffer != nil {
		if s.writeError == nil {
			if _, isCleartext := s.conn.(*netio.Conn); !isCleartext {
				netio.Cork(s.conn) // It joins TLS records, and would otherwise only add a copy.
			}
			_, s.writeError = s.conn.Write(*buffer)
		}
		*buffer = (*buffer)[:0]
		writeBuffers.Put(buffer)
	}
	return true
}

// readJSON reads a frame that has no channel header. It returns io.EOF only at
// a frame boundary.
func (s *stream) readJSON(expected FrameType, value any) error {
	frameType, length, err := s.readHeader()
	if err != nil {
		return err
	}
	frame := Frame{Type: frameType, Payload: make([]byte, length)}
	if _, err := io.ReadFull(s.reader, frame.Payload); err != nil {
		return rejectEOF(err)
	}
	return frame.Decode(expected, value)
}

func (s *stream) writeJSON(frameType FrameType, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode link frame of type %d: %w", frameType, err)
	}
	s.queueEncoded(frameType, func(buffer []byte) []byte { return append(buffer, payload...) })
	return s.flush()
}
