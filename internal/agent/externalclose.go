package agent

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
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
}

func (b *externalBackend) watchServerClose(session protocol.Conn, port uint16) protocol.Conn {
	c := &externalConn{}
	c.Conn, c.Probe = session, func(cause error) error {
		// The visit that owns a machine may have stopped the service.
		if errors.Is(cause, io.EOF) && (c.hasInputEnded.Load() || b.host.IsVM()) {
			return nil
		}
		return b.probePort(port)
	}
	return c
}

func (c *externalConn) Write(inputs ...protocol.Message) error {
	if slices.ContainsFunc(inputs, func(input protocol.Message) bool { return input.Kind == protocol.KindCloseWrite }) {
		c.hasInputEnded.Store(true)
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
