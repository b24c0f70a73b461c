package mysql

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"decoysplice/internal/protocol/sqlwire"
	"decoysplice/internal/protocol/wire"
)

// maxHandshakePayloadSize leaves room for 64 KiB of connection attributes.
const maxHandshakePayloadSize = 128 << 10

var errHandshakeTooLarge = fmt.Errorf("a handshake packet exceeds %d bytes", maxHandshakePayloadSize)

// handshakeStream carries the packets of either side of a handshake.
type handshakeStream struct {
	// transport is the socket, or TLS on it.
	transport  net.Conn
	reader     *sqlwire.FrameReader
	sequenceID byte
	isSecure   bool
	// receiveTime is when the latest packet arrived.
	receiveTime time.Time
}

func newHandshakeStream(socket net.Conn) *handshakeStream {
	return &handshakeStream{transport: socket, reader: sqlwire.NewFrameReader(socket)}
}

func (s *handshakeStream) sendPacket(parts ...[]byte) error {
	_, err := s.transport.Write(EncodePacket(s.sequenceID, parts...))
	s.sequenceID++
	return err
}

func (s *handshakeStream) receivePacket() ([]byte, error) {
	header, err := s.reader.PeekHeader(headerSize)
	if err != nil {
		return nil, err
	}
	if header[sequenceOffset] != s.sequenceID {
		return nil, ErrOutOfOrder
	}
	if s.sequenceID++; getPayloadSize(header) > maxHandshakePayloadSize {
		return nil, errors.Join(errHandshakeTooLarge, errBadHandshake)
	}
	packet, err := readPacket(s.reader, KindControl)
	s.receiveTime = time.Now()
	return packet.Data, err
}

// bufferedSocket reads through a buffer, which can already hold a ClientHello:
// a client does not wait for an answer to its TLS request.
type bufferedSocket struct {
	net.Conn
	reader io.Reader
}

func (s bufferedSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *handshakeStream) startTLS(wrap func(net.Conn) wire.TLSConn) error {
	secured := wrap(bufferedSocket{s.transport, s.reader})
	s.transport, s.reader, s.isSecure = secured, sqlwire.NewFrameReader(secured), true
	return secured.Handshake()
}
