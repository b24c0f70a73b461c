// Package wire holds the socket plumbing of adapters whose messages carry their
// wire bytes in Data.
package wire

import (
	"bufio"
	"errors"
	"io"
	"net"
	"slices"

	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/protocol"
)

// ErrUnparsable is returned by a Parser, before it consumes any byte of a
// frame, if the next bytes are not a frame of its protocol.
var ErrUnparsable = errors.New("the bytes are not a frame of the protocol")

func init() { snapshot.Register(&conn{}, &bufio.Reader{}) }

// Parser reads one message at a time.
type Parser interface {
	ParseMessage(reader *bufio.Reader) (protocol.Message, error)
}

// ParserFunc is a Parser for a decoy's side, which needs no snapshot.
type ParserFunc func(reader *bufio.Reader) (protocol.Message, error)

// ParseMessage implements Parser.
func (f ParserFunc) ParseMessage(reader *bufio.Reader) (protocol.Message, error) { return f(reader) }

// conn is a message connection with one Parser.
type conn struct {
	socket    net.Conn
	reader    *bufio.Reader
	direction protocol.Direction
	// parser is nil once the stream has proved unparsable.
	parser Parser
}

// NewConn returns a connection that reads messages of direction from socket,
// through a buffer of bufferSize bytes. From the first unparsable or truncated
// frame on, or if parser is nil, it reads KindRaw messages.
func NewConn(socket net.Conn, direction protocol.Direction, bufferSize int, parser Parser) protocol.Conn {
	return &conn{socket: socket, reader: bufio.NewReaderSize(socket, bufferSize), direction: direction, parser: parser}
}

func (c *conn) Read() (protocol.Message, error) {
	if c.parser != nil {
		message, err := c.parser.ParseMessage(c.reader)
		if !errors.Is(err, ErrUnparsable) && !errors.Is(err, io.EOF) {
			return message, err
		}
		c.parser = nil
	}
	available, err := PeekAvailable(c.reader)
	if err != nil {
		return protocol.Message{}, err
	}
	message := protocol.Message{Kind: protocol.KindRaw, Flags: protocol.Stream, Data: TakeBuffered(c.reader, len(available))}
	if c.direction == protocol.Input {
		// Raw bytes have no boundaries, so they all join one exchange.
		message.Flags |= protocol.Interactive
	}
	return message, nil
}

func (c *conn) Write(messages ...protocol.Message) error { return WriteMessages(c.socket, messages) }

func (c *conn) Close() error { return c.socket.Close() }

// PeekAvailable waits for one byte and returns all that reader has buffered.
func PeekAvailable(reader *bufio.Reader) ([]byte, error) {
	if _, err := reader.Peek(1); err != nil {
		return nil, err
	}
	return reader.Peek(reader.Buffered())
}

// TakeBuffered consumes size bytes that reader has buffered and returns a copy.
func TakeBuffered(reader *bufio.Reader, size int) []byte {
	// Neither call can fail for buffered bytes. Unlike make, Clone clears no memory.
	data, _ := reader.Peek(size)
	_, _ = reader.Discard(size)
	return slices.Clip(slices.Clone(data))
}

// WriteMessages sends the Data of messages in one write. A KindCloseWrite
// half-closes socket, or closes a socket that cannot be half-closed.
func WriteMessages(socket net.Conn, messages []protocol.Message) error {
	var data []byte
	closeWrite := false
	for _, message := range messages {
		switch {
		case message.Kind == protocol.KindCloseWrite:
			closeWrite = true
		case message.Kind == protocol.KindNone:
		case data == nil:
			data = slices.Clip(message.Data)
		default:
			data = append(data, message.Data...)
		}
	}
	if len(data) > 0 {
		if _, err := socket.Write(data); err != nil {
			return err
		}
	}
	if !closeWrite {
		return nil
	}
	if halfCloser, ok := socket.(interface{ CloseWrite() error }); ok {
		return halfCloser.CloseWrite()
	}
	return socket.Close()
}
