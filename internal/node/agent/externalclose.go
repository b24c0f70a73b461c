package agent

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/wire"
)

// listenerCloseTime is how long a dying process may keep its listener after its connections.
const listenerCloseTime = 10 * time.Millisecond

// externalConn tells a close by an external server from the server's death.
type externalConn struct {
	wire.ServerConn
	hasInputEnded atomic.Bool
	// openCount counts the inputs, and the greeting, whose replies have not ended.
	openCount atomic.Int64
}

func (b *externalBackend) watchServerClose(session protocol.Conn, port uint16) protocol.Conn {
	c := &externalConn{}
	c.openCount.Store(1)
	c.Conn, c.Probe = session, func(cause error) error {
		// A running command may have stopped the service, and a failover would repeat it on other machines.
		if errors.Is(cause, io.EOF) && (c.hasInputEnded.Load() || b.host.IsVM() && c.openCount.Load() > 0) {
			return nil
		}
		return b.probePort(port)
	}
	return c
}

func (c *externalConn) Read() (protocol.Message, error) {
	output, err := c.ServerConn.Read()
	if output.Has(protocol.End) && c.openCount.Load() > 0 {
		c.openCount.Add(-1)
	}
	return output, err
}

func (c *externalConn) Write(inputs ...protocol.Message) error {
	for _, input := range inputs {
		if input.Kind == protocol.KindCloseWrite {
			c.hasInputEnded.Store(true)
		}
		if input.Has(protocol.Submit) || !input.Has(protocol.Continue|protocol.Interactive|protocol.OutOfBand) && !input.IsFlowControl() {
			c.openCount.Add(1)
		}
	}
	return c.ServerConn.Write(inputs...)
}

func (b *externalBackend) probePort(port uint16) error {
	ctx, cancel := context.WithTimeout(context.Background(), cheapSilenceTimeout)
	defer cancel()
	conn, err := b.dialPort(ctx, netip.AddrPort{}, port)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(listenerCloseTime)) // fails only after Close
	if _, err := conn.Read(make([]byte, 1)); errors.Is(err, syscall.ECONNRESET) {
		return err
	}
	return nil
}
