package ssh

import (
	"io"
	"net"
	"sync"

	"decoysplice/internal/base/netio"
)

const (
	// idleReadSize is the only buffer that an idle connection holds.
	idleReadSize = 512
	// Packets up to maxAllocatedReadSize, such as those of a key exchange, do not
	// keep a pooled buffer while their reply is paced.
	maxAllocatedReadSize = 4 << 10
	// maxInlineWriteSize is the most that the reading goroutine writes itself.
	// A larger write could block on a peer that waits for us to read.
	maxInlineWriteSize = 4 << 10
	// maxUnwrittenSize stops the reading of a peer that does not read its replies.
	maxUnwrittenSize = 4 << 20
	// maxBatchSize is the size from which no channel data is added to a write. A
	// client can ask for one-byte packets, which are far larger than their data.
	maxBatchSize = 2 << 20
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket buffers a connection with memory that it borrows only while data is in
// transit. Its methods require the mutex, and release it during I/O.
type socket struct {
	conn net.Conn

	mutex sync.Mutex
	// changed is signalled when a write ends, a window opens, input is consumed
	// or err is set.
	changed sync.Cond
	err     error

	unread     []byte             // in one of the next two, or allocated
	bulkBuffer *netio.Buffer      `snapshot:"-"`
	idleBuffer [idleReadSize]byte `snapshot:"-"`

	unwritten        []byte
	writeBuffer      *[]byte `snapshot:"-"` // the pool entry of unwritten
	isWriting        bool
	isFlushScheduled bool `snapshot:"-"`
	// refillOutput adds the data that maxBatchSize held back.
	refillOutput func() `snapshot:"-"`
}

func (s *socket) setError(err error) {
	if s.err == nil {
		s.err = err
	}
	s.changed.Broadcast()
}

// fillInput reads until unread has size bytes. It first sends pending replies,
// for which the peer may be waiting.
func (s *socket) fillInput(size int) error {
	if pendingSize := len(s.unwritten); pendingSize > maxUnwrittenSize || pendingSize <= maxInlineWriteSize && !s.isWriting {
		if err := s.flushOutput(); err != nil {
			return err
		}
	} else {
		s.scheduleFlush()
	}
	if reader, ok := s.conn.(netio.BufferReader); ok && len(s.unread) == 0 {
		if err := s.awaitInput(reader); err != nil || len(s.unread) >= size {
			return err
		}
	}
	s.reserveInput(size)
	for len(s.unread) < size {
		free := s.unread[len(s.unread):cap(s.unread)]
		s.mutex.Unlock()
		count, err := io.ReadAtLeast(s.conn, free, 1)
		s.mutex.Lock()
		if err != nil {
			return err
		}
		s.unread = s.unread[:len(s.unread)+count]
	}
	return nil
}

// awaitInput fills the empty unread with all that has arrived, in one read.
func (s *socket) awaitInput(reader netio.BufferReader) error {
	s.reserveInput(0)
	s.mutex.Unlock()
	buffer, length, err := reader.ReadBuffer()
	s.mutex.Lock()
	switch {
	case err != nil:
	case length <= maxAllocatedReadSize:
		s.unread = append(s.unread, buffer[:length]...)
		buffer.Release()
	default:
		s.unread, s.bulkBuffer = buffer[:length], buffer
	}
	return err
}

// reserveInput gives unread a capacity of at least size.
func (s *socket) reserveInput(size int) {
	// Without leftover bytes the peer may be idle, so a bulk buffer is returned.
	if len(s.unread) > 0 && size <= cap(s.unread) {
		return
	}
	var buffer []byte
	released := s.bulkBuffer
	s.bulkBuffer = nil
	switch {
	case size <= idleReadSize:
		buffer = s.idleBuffer[:0]
	case size <= maxAllocatedReadSize && released == nil || size > netio.BufferSize:
		buffer = make([]byte, 0, size)
	case released != nil:
		s.bulkBuffer, released = released, nil
		buffer = s.bulkBuffer[:0]
	default:
		s.bulkBuffer = netio.GetBuffer()
		buffer = s.bulkBuffer[:0]
	}
	s.unread = buffer[:copy(buffer[:size], s.unread)]
	if released != nil {
		released.Release()
	}
}

// getWriteBuffer returns unwritten, for the caller to extend and store.
func (s *socket) getWriteBuffer() []byte {
	if s.writeBuffer == nil {
		s.writeBuffer = writeBuffers.Get().(*[]byte)
		s.unwritten = *s.writeBuffer
	}
	return s.unwritten
}

// flushOutput writes unwritten in one call, after the write in progress.
func (s *socket) flushOutput() error {
	s.waitForWrite()
	if s.err != nil || len(s.unwritten) == 0 {
		return s.err
	}
	data, entry := s.unwritten, s.writeBuffer
	s.unwritten, s.writeBuffer, s.isWriting = nil, nil, true
	s.mutex.Unlock()
	_, err := s.conn.Write(data)
	if cap(data) <= maxBatchSize {
		*entry = data[:0]
		writeBuffers.Put(entry)
	}
	s.mutex.Lock()
	s.isWriting = false
	if s.setError(err); s.err == nil && len(data) >= maxBatchSize {
		s.refillOutput()
		s.scheduleFlush()
	}
	return s.err
}

func (s *socket) waitForWrite() {
	for s.isWriting && s.err == nil {
		s.changed.Wait()
	}
}

// scheduleFlush flushes in a temporary goroutine, for a caller that must not block.
func (s *socket) scheduleFlush() {
	if len(s.unwritten) > 0 && !s.isFlushScheduled {
		s.isFlushScheduled = true
		go s.runScheduledFlush()
	}
}

func (s *socket) runScheduledFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitForWrite()
	s.isFlushScheduled = false
	_ = s.flushOutput() // Read and Write report s.err.
}
