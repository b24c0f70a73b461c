package netio

import "sync"

// BufferSize is the most that one system call reads.
const BufferSize = 256 << 10

// Buffer is pooled memory for reads.
type Buffer [BufferSize]byte

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// GetBuffer returns a buffer with arbitrary content.
func GetBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Release returns b to the pool. It must not be used afterwards.
func (b *Buffer) Release() { buffers.Put(b) }

// BufferReader is a connection that needs no buffer while it waits for data.
type BufferReader interface {
	// ReadBuffer returns either an error, or a buffer that starts with length
	// bytes of data and that the caller must release.
	ReadBuffer() (buffer *Buffer, length int, err error)
}
