package decoy

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
)

// mergedQueueLimit is the number of outputs that wait for Read.
const mergedQueueLimit = 2

// MergedConn is a connection to a server, some of whose inputs another component answers.
type MergedConn struct {
	protocol.Conn
	// ctx ends with the error of Conn.Read or of a handler, or at Close.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	outputs chan protocol.Message
	// hasGreeted is closed once the greeting is queued.
	hasGreeted     chan struct{}
	startReceiving func()
}

// NewMergedConn owns conn.
func NewMergedConn(conn protocol.Conn) *MergedConn {
	c := &MergedConn{Conn: conn, outputs: make(chan protocol.Message, mergedQueueLimit), hasGreeted: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.startReceiving = sync.OnceFunc(func() { go c.receiveOutputs() })
	return c
}

func (c *MergedConn) receiveOutputs() {
	for isGreeting := true; c.ctx.Err() == nil; {
		output, err := c.Conn.Read()
		if err != nil {
			c.cancel(err)
			return
		}
		if c.queueOutput(output); isGreeting && output.Has(protocol.End) {
			isGreeting = false
			close(c.hasGreeted)
		}
	}
}

func (c *MergedConn) queueOutput(output protocol.Message) {
	select {
	case c.outputs <- output:
	case <-c.ctx.Done():
	}
}

// GetContext returns a context that ends with the connection.
func (c *MergedConn) GetContext() context.Context { return c.ctx }

// AddOutputs makes Read return outputs, after the greeting and before the replies to later inputs.
func (c *MergedConn) AddOutputs(outputs ...protocol.Message) {
	for _, output := range outputs {
		c.startReceiving()
		select {
		case <-c.hasGreeted:
			c.queueOutput(output)
		case <-c.ctx.Done():
		}
	}
}

func (c *MergedConn) Read() (protocol.Message, error) {
	c.startReceiving()
	select {
	case output := <-c.outputs:
		return output, nil
	case <-c.ctx.Done():
	}
	select {
	case output := <-c.outputs:
		return output, nil
	default:
		return protocol.Message{}, context.Cause(c.ctx)
	}
}

// WriteExcept passes the inputs for which isHandled holds to handle, and the others to the
// server, in order. An error of handle fails the connection.
func (c *MergedConn) WriteExcept(inputs []protocol.Message, isHandled func(protocol.Message) bool, handle func(protocol.Message) error) error {
	for len(inputs) > 0 {
		index := slices.IndexFunc(inputs, isHandled)
		if index < 0 {
			return c.Write(inputs...)
		}
		if index > 0 {
			if err := c.Write(inputs[:index]...); err != nil {
				return err
			}
		}
		if err := handle(inputs[index]); err != nil {
			err = errors.New(err.Error()) // not wrapped, because io.EOF means an orderly close
			c.cancel(err)
			return err
		}
		inputs = inputs[index+1:]
	}
	return nil
}

// Close implements protocol.Conn.
func (c *MergedConn) Close() error {
	c.cancel(net.ErrClosed)
	return c.Conn.Close()
}
