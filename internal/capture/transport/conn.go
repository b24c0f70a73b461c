// Package transport is the network protocol of the capture nodes. A connection
// uses mutual TLS and starts with a Request. All messages are frames:
//
//	body length u32 (little-endian) | kind u8 | body
package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"decoysplice/internal/base/netio"
)

const (
	frameHeaderSize = 5
	maxFrameSize    = 64 << 20
)

// Kind identifies the body of a frame.
type Kind uint8

const (
	// KindJSON carries a Request, a Status or the batch set that a scan has covered.
	KindJSON Kind = 1 + iota
	// KindError carries the text of an error, and ends the connection.
	KindError
	// KindBatch carries a record.Batch.
	KindBatch
	// KindAck carries an Ack.
	KindAck
	// KindEntry carries a segment.Entry.
	KindEntry
	// KindEnd is empty, and ends a complete scan.
	KindEnd
	// KindPartialEnd ends the scan of a node that has not caught up, and carries the cause.
	KindPartialEnd
	// KindLoss precedes the end of a scan, and carries a Status.LostCount above 0 in decimal.
	KindLoss
	// KindNodes starts a scan, and carries all capture nodes as JSON.
	KindNodes
	_ // Earlier releases use this number.
	// KindAcceptance precedes the entries of a scan, and carries the time of the last accepted loss in RFC 3339.
	KindAcceptance
)

// Conn is a framed connection. One goroutine may read while another writes.
type Conn struct {
	socket     net.Conn
	tls        *tls.Conn
	readBuffer []byte
	// The headers are fields so that they are not allocated for each frame.
	readHeader, writeHeader [frameHeaderSize]byte
	stopWatching            func() bool
}

// Accept completes the server's handshake on socket. The connection is closed
// when ctx ends or the handshake fails.
func Accept(ctx context.Context, socket net.Conn, config *tls.Config) (*Conn, error) {
	return completeHandshake(ctx, socket, config, tls.Server)
}

func completeHandshake(ctx context.Context, socket net.Conn, config *tls.Config, wrap func(net.Conn, *tls.Config) *tls.Conn) (*Conn, error) {
	conn := &Conn{socket: netio.Wrap(socket)}
	conn.tls = wrap(conn.socket, config)
	conn.stopWatching = context.AfterFunc(ctx, func() { _ = socket.Close() })
	handshakeContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := conn.tls.HandshakeContext(handshakeContext); err != nil {
		conn.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", socket.RemoteAddr(), err)
	}
	return conn, nil
}

// Close closes the connection without blocking, and unblocks reads and writes.
func (c *Conn) Close() {
	c.stopWatching()
	_ = c.socket.Close()
}

// ConnectionState returns the TLS state, which identifies the peer.
func (c *Conn) ConnectionState() tls.ConnectionState { return c.tls.ConnectionState() }

// GetStream returns the connection below the frames.
func (c *Conn) GetStream() net.Conn { return c.tls }

// SetReadTimeout makes reads fail after timeout, or never if timeout is zero.
func (c *Conn) SetReadTimeout(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = c.socket.SetReadDeadline(deadline) // It fails only if closed, which the next read reports.
}

// ReadFrame returns the next frame, whose body is valid until the next read.
// A KindError frame is returned as an error.
func (c *Conn) ReadFrame() (Kind, []byte, error) {
	if _, err := io.ReadFull(c.tls, c.readHeader[:]); err != nil {
		return 0, nil, err
	}
	length, kind := int(binary.LittleEndian.Uint32(c.readHeader[:])), Kind(c.readHeader[4])
	if length > maxFrameSize {
		return 0, nil, fmt.Errorf("frame length %d exceeds %d", length, maxFrameSize)
	}
	c.readBuffer = slices.Grow(c.readBuffer[:0], length)[:length]
	if _, err := io.ReadFull(c.tls, c.readBuffer); err != nil {
		return 0, nil, err
	}
	if kind == KindError {
		return 0, nil, fmt.Errorf("refused: %s", c.readBuffer)
	}
	return kind, c.readBuffer, nil
}

// SetReadBuffer makes the next read use buffer, so that the caller may keep
// the body of the last frame.
func (c *Conn) SetReadBuffer(buffer []byte) { c.readBuffer = buffer }

// SetReadHook is netio.SetReadHook. The hook runs inside ReadFrame, once all
// complete frames have been returned.
func (c *Conn) SetReadHook(hook func()) bool { return netio.SetReadHook(c.socket, hook) }

// ReadBody is ReadFrame for a frame that must have the expected kind.
func (c *Conn) ReadBody(expected Kind) ([]byte, error) {
	kind, body, err := c.ReadFrame()
	if err == nil && kind != expected {
		return nil, fmt.Errorf("frame kind is %d, expected %d", kind, expected)
	}
	return body, err
}

// ReadJSON decodes the next frame into value.
func (c *Conn) ReadJSON(value any) error {
	body, err := c.ReadBody(KindJSON)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

// WriteFrame buffers a frame whose body is the concatenation of parts.
func (c *Conn) WriteFrame(kind Kind, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	binary.LittleEndian.PutUint32(c.writeHeader[:], uint32(length))
	c.writeHeader[4] = byte(kind)
	netio.Cork(c.socket)
	if _, err := c.tls.Write(c.writeHeader[:]); err != nil {
		return err
	}
	for _, part := range parts {
		if _, err := c.tls.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// SendFrame writes one frame and flushes.
func (c *Conn) SendFrame(kind Kind, body []byte) error {
	if err := c.WriteFrame(kind, body); err != nil {
		return err
	}
	return c.Flush()
}

// TrySendFrame is SendFrame without waiting. A frame that is buffered but not
// sent needs a Flush, which also reports any error.
func (c *Conn) TrySendFrame(kind Kind, body []byte) (isBuffered, isSent bool) {
	isBuffered = netio.TryCork(c.socket, len(body)) && c.WriteFrame(kind, body) == nil
	return isBuffered, isBuffered && netio.TryUncork(c.socket)
}

// SendJSON writes value as a KindJSON frame and flushes.
func (c *Conn) SendJSON(value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return c.SendFrame(KindJSON, body)
}

// SendError tells the peer about err, if it is still connected, and closes.
func (c *Conn) SendError(err error) {
	_ = c.SendFrame(KindError, []byte(err.Error()))
	c.Close()
}

// Flush sends the buffered frames.
func (c *Conn) Flush() error { return netio.Uncork(c.socket) }
