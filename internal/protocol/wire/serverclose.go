package wire

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"decoysplice/internal/protocol"
)

// ServerConn tells a server that ends its conversation from one that has failed. The
// socket cannot: a live server may reset its connection, and a dead one's kernel closes it.
type ServerConn struct {
	protocol.Conn
	// Probe returns an error if the server has failed. cause is the error of Conn.
	Probe func(cause error) error
}

func isReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// Read returns io.EOF only if a live server has ended the connection.
func (c ServerConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if !isReset(err) && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return output, err
	}
	if err := c.Probe(err); err != nil {
		return output, fmt.Errorf("the server has failed: %s", err.Error()) // it must not wrap io.EOF
	}
	return output, io.EOF
}

// Write leaves a reset to Read, which first returns the replies that preceded it.
func (c ServerConn) Write(inputs ...protocol.Message) error {
	if err := c.Conn.Write(inputs...); !isReset(err) {
		return err
	}
	return nil
}
