package sqlwire

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/protocol"
)

// cancelTimeout bounds the connection that delivers a cancel to a server.
const cancelTimeout = 10 * time.Second

// Registry finds the live session that a cancel names. The zero value is empty.
type Registry[Key comparable] struct{ hosts sync.Map }

// Register routes key to host until the result is called. A key that is in use
// keeps its session, so that a decoy cannot take over another session's key.
func (r *Registry[Key]) Register(key Key, host protocol.Host) (unregister func()) {
	r.hosts.LoadOrStore(key, &host)
	return func() { r.hosts.CompareAndDelete(key, &host) }
}

// Inject submits an OutOfBand input of kind to the session of key, and reports
// whether that session exists.
func (r *Registry[Key]) Inject(key Key, kind protocol.Kind) bool {
	host, found := r.hosts.Load(key)
	if found {
		(*host.(*protocol.Host)).Inject(protocol.Message{Kind: kind, Flags: protocol.OutOfBand})
	}
	return found
}

// GetIP returns the IP address of a TCP endpoint.
func GetIP(endpoint net.Addr) netip.Addr {
	tcpAddress, _ := endpoint.(*net.TCPAddr) // A nil *TCPAddr has the zero address.
	return tcpAddress.AddrPort().Addr().Unmap()
}

// Canceller delivers cancels to a server, on at most one connection at a time.
type Canceller struct{ isBusy atomic.Bool }

// Start runs send on a new connection to server, in the background. It does
// nothing while an earlier cancel is in progress.
func (c *Canceller) Start(server protocol.Server, send func(net.Conn) error) {
	if server.Dial == nil || !c.isBusy.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer c.isBusy.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), cancelTimeout)
		defer cancel()
		socket, err := server.Dial(ctx)
		if err == nil {
			context.AfterFunc(ctx, func() { socket.Close() })
			err = send(socket)
		}
		if err != nil {
			slog.Warn("query cancel failed", "session", server.Binding.SessionID, "error", err)
		}
	}()
}
