package sandbox

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"decoysplice/internal/protocol"
)

// shellConn distinguishes the death of the guest from an orderly close, which
// the guest performs only after a half-close.
type shellConn struct {
	protocol.Conn
	halfClosed atomic.Bool
}

func (c *shellConn) Write(inputs ...protocol.Message) error {
	if slices.ContainsFunc(inputs, func(input protocol.Message) bool { return input.Kind == protocol.KindCloseWrite }) {
		c.halfClosed.Store(true)
	}
	return c.Conn.Write(inputs...)
}

func (c *shellConn) Read() (protocol.Message, error) {
	output, err := c.Conn.Read()
	if errors.Is(err, io.EOF) && !c.halfClosed.Load() {
		err = io.ErrUnexpectedEOF
	}
	return output, err
}
