package full

import (
	"context"
	"fmt"
	"net"

	"decoysplice/internal/protocol"
)

// deferredConn is a shell session that supplies its greeting itself, and is opened later.
type deferredConn struct {
	greeting protocol.Message
	open     func(ctx context.Context) (protocol.Conn, error)
	// ctx ends at Close, or with the error of open.
	ctx    context.Context
	cancel context.CancelCauseFunc
	opened chan struct{}
	conn   protocol.Conn // set before opened is closed

	hasGreeted bool // owned by Read
}

// newDeferredConn returns a connection that ends with ctx unless it has been opened.
func newDeferredConn(ctx context.Context, greeting protocol.Message, open func(context.Context) (protocol.Conn, error)) *deferredConn {
	c := &deferredConn{greeting: greeting, open: open, opened: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	return c
}

func (c *deferredConn) Read() (protocol.Message, error) {
	if !c.hasGreeted {
		c.hasGreeted = true
		return c.greeting, nil
	}
	select {
	case <-c.opened:
	case <-c.ctx.Done():
	}
	if !c.isOpen() {
		return protocol.Message{}, context.Cause(c.ctx)
	}
	return c.conn.Read()
}

// Write opens the session at its first call.
func (c *deferredConn) Write(inputs ...protocol.Message) error {
	if err := c.ensureSession(); err != nil {
		return err
	}
	return c.conn.Write(inputs...)
}

func (c *deferredConn) ensureSession() error {
	if c.conn != nil {
		return nil
	}
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	conn, err := c.open(c.ctx)
	if err == nil {
		if _, err = conn.Read(); err != nil { // the greeting
			conn.Close()
		}
	}
	if err != nil {
		err = fmt.Errorf("open a shell session: %s", err.Error()) // not wrapped, because io.EOF means an orderly close
		c.cancel(err)
		return err
	}
	c.conn = conn
	if close(c.opened); c.ctx.Err() != nil {
		conn.Close()
	}
	return context.Cause(c.ctx)
}

func (c *deferredConn) Close() error {
	c.cancel(net.ErrClosed)
	if c.isOpen() {
		return c.conn.Close()
	}
	return nil
}

func (c *deferredConn) isOpen() bool {
	select {
	case <-c.opened:
		return true
	default:
		return false
	}
}
