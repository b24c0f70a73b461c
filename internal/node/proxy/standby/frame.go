package standby

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"

	"decoysplice/internal/base/netio"
)

// A connection carries frames: length u32 | body. The owner sends its hello and then batches,
// and the standby acknowledgements.
const (
	frameHeaderSize = 4
	maxFrameSize    = 1 << 30
	// smallFrameSize fits in one TLS record.
	smallFrameSize = 16<<10 - frameHeaderSize
	// keptBufferSize is the largest buffer that is reused.
	keptBufferSize = 4 << 20
)

// frameConn allows one reader and one writer.
type frameConn struct {
	net.Conn
	readBuffer, writeBuffer []byte
}

// readFrame returns a body that is valid until the next call.
func (c *frameConn) readFrame() ([]byte, error) {
	c.readBuffer = slices.Grow(recycleBuffer(c.readBuffer), frameHeaderSize)[:frameHeaderSize]
	if _, err := io.ReadFull(c.Conn, c.readBuffer); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(c.readBuffer))
	if size > maxFrameSize {
		return nil, fmt.Errorf("the frame has %d bytes, expected at most %d", size, maxFrameSize)
	}
	c.readBuffer = slices.Grow(c.readBuffer[:0], size)[:size]
	_, err := io.ReadFull(c.Conn, c.readBuffer)
	return c.readBuffer, err
}

func (c *frameConn) writeFrame(body []byte) error {
	netio.Cork(c.Conn)
	if err := c.bufferFrame(body); err != nil {
		return err
	}
	return netio.Uncork(c.Conn)
}

// bufferFrame follows a netio.Cork.
func (c *frameConn) bufferFrame(body []byte) error {
	head := body[:min(len(body), smallFrameSize)]
	c.writeBuffer = append(binary.LittleEndian.AppendUint32(c.writeBuffer[:0], uint32(len(body))), head...)
	_, err := c.Write(c.writeBuffer)
	if err == nil && len(head) < len(body) {
		_, err = c.Write(body[len(head):])
	}
	return err
}

// closeSocket does not wait to send a TLS alert.
func (c *frameConn) closeSocket() { netio.Unwrap(c.Conn).Close() }

func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > keptBufferSize {
		return nil
	}
	return buffer[:0]
}
