package sandbox

import (
	"context"
	"net"

	"decoysplice/internal/protocol"
)

// answerBarriers wraps a connection to the sandbox's own sshd, so that it answers
// protocol.NewBarrier, and says so in its greeting. It restores no file.
func (s *Sandbox) answerBarriers(conn protocol.Conn) protocol.Conn {
	ctx, cancel := context.WithCancelCause(context.Background())
	c := &barrierConn{conn: conn, sandbox: s, ctx: ctx, cancel: cancel, outputs: make(chan protocol.Message)}
	go c.receiveOutputs()
	return c
}

type barrierConn struct {
	conn    protocol.Conn
	sandbox *Sandbox
	// ctx ends with the error of conn.Read, or at Close.
	ctx     context.Context
	cancel  context.CancelCauseFunc
	outputs chan protocol.Message
}

func (c *barrierConn) receiveOutputs() {
	output, err := c.conn.Read()
	output.Flags |= protocol.Emulated
	for ; err == nil && c.ctx.Err() == nil; output, err = c.conn.Read() {
		c.queueOutput(output)
	}
	c.cancel(err)
}

func (c *barrierConn) queueOutput(output protocol.Message) {
	select {
	case c.outputs <- output:
	case <-c.ctx.Done():
	}
}

func (c *barrierConn) Read() (protocol.Message, error) {
	select {
	case output := <-c.outputs:
		return output, nil
	case <-c.ctx.Done():
		return protocol.Message{}, context.Cause(c.ctx)
	}
}

func (c *barrierConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if input.Kind == protocol.KindBarrier {
			go func() {
				c.sandbox.waitUntilBlocked(c.ctx)
				c.queueOutput(protocol.NewBarrier())
			}()
		} else if err := c.conn.Write(input); err != nil {
			return err
		}
	}
	return nil
}

func (c *barrierConn) Close() error {
	c.cancel(net.ErrClosed)
	return c.conn.Close()
}
