package mysql

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	compressedHeaderSize = 7
	// minCompressedSize is the size below which the server does not compress.
	minCompressedSize = 50
	// compressionBlockSize is the server's net_buffer_length.
	compressionBlockSize = 16 << 10
)

var zlibWriters = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}

// compressor is the server side of the compressed protocol. It inflates as the
// caller reads, so a small input cannot cause a large allocation.
type compressor struct {
	source io.Reader
	// sequenceID is that of the next compressed packet in either direction.
	sequenceID atomic.Uint32
	// body is the unread payload of the current packet, and content its unread
	// uncompressed form.
	body, content io.LimitedReader
	// header holds headerSize bytes of the next packet.
	header     [compressedHeaderSize]byte
	headerSize int
}

func (c *compressor) Read(buffer []byte) (int, error) {
	for c.content.N == 0 {
		if err := c.openPacket(); err != nil {
			return 0, err
		}
	}
	count, err := c.content.Read(buffer)
	if count > 0 {
		// A persistent error recurs on the next call.
		return count, nil
	}
	return 0, err
}

func (c *compressor) openPacket() error {
	if _, err := io.Copy(io.Discard, &c.body); err != nil {
		return err
	}
	c.content.R = nil
	for c.headerSize < len(c.header) {
		length, err := io.ReadAtLeast(c.source, c.header[c.headerSize:], 1)
		if err != nil {
			return err
		}
		c.headerSize += length
	}
	header := c.header
	c.headerSize = 0
	c.sequenceID.Store(uint32(header[sequenceOffset]) + 1)
	c.body = io.LimitedReader{R: c.source, N: int64(getPayloadSize(header[:]))}
	c.content = io.LimitedReader{R: &c.body, N: c.body.N}
	if size := getPayloadSize(header[headerSize:]); size > 0 {
		inflater, err := zlib.NewReader(&c.body)
		if err != nil {
			return fmt.Errorf("inflate packet: %w", err)
		}
		c.content = io.LimitedReader{R: inflater, N: int64(size)}
	}
	return nil
}

func (c *compressor) compressPackets(data []byte) []byte {
	var packets []byte
	for block := range slices.Chunk(data, compressionBlockSize) {
		originalSize := 0
		if len(block) >= minCompressedSize {
			if deflated := deflateBlock(block); len(deflated) < len(block) {
				block, originalSize = deflated, len(block)
			}
		}
		packets = append(append(packets, EncodeInt(len(block), 3)...), byte(c.sequenceID.Add(1)-1))
		packets = append(append(packets, EncodeInt(originalSize, 3)...), block...)
	}
	return packets
}

func deflateBlock(block []byte) []byte {
	var buffer bytes.Buffer
	writer := zlibWriters.Get().(*zlib.Writer)
	defer zlibWriters.Put(writer)
	writer.Reset(&buffer)
	_, _ = writer.Write(block) // A write to a bytes.Buffer cannot fail.
	writer.Close()
	return buffer.Bytes()
}

// compressedSocket is the client side of the compressed protocol.
type compressedSocket struct {
	net.Conn
	// replies numbers the packets of the exchange that is being read, in both directions.
	replies compressor
}

func (s *compressedSocket) Read(buffer []byte) (int, error) { return s.replies.Read(buffer) }

// Write answers the server's latest packet.
func (s *compressedSocket) Write(data []byte) (int, error) {
	_, err := s.Conn.Write(s.replies.compressPackets(data))
	return len(data), err
}
