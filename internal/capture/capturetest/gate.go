package capturetest

import (
	"net"
	"sync/atomic"
)

// Gate blocks operations while it is closed. Its zero value is open.
type Gate struct {
	reopened    atomic.Pointer[chan struct{}]
	waiterCount atomic.Int32
}

// Close makes operations block.
func (g *Gate) Close() {
	reopened := make(chan struct{})
	g.reopened.CompareAndSwap(nil, &reopened)
}

// Open releases the blocked operations.
func (g *Gate) Open() {
	if reopened := g.reopened.Swap(nil); reopened != nil {
		close(*reopened)
	}
}

// DetachWaiters opens a closed gate to new operations only, and returns the
// function that releases those that are blocked.
func (g *Gate) DetachWaiters() (release func()) {
	reopened := g.reopened.Swap(nil)
	return func() { close(*reopened) }
}

// HasWaiters reports whether an operation is blocked.
func (g *Gate) HasWaiters() bool { return g.waiterCount.Load() > 0 }

func (g *Gate) waitUntilOpen() {
	if reopened := g.reopened.Load(); reopened != nil {
		g.waiterCount.Add(1)
		<-*reopened
		g.waiterCount.Add(-1)
	}
}

type gatedListener struct {
	net.Listener
	gate *Gate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return gatedConn{conn, l.gate}, err
}

type gatedConn struct {
	net.Conn
	gate *Gate
}

func (c gatedConn) Read(buffer []byte) (int, error) {
	defer c.gate.waitUntilOpen()
	return c.Conn.Read(buffer)
}

func (c gatedConn) Write(data []byte) (int, error) {
	c.gate.waitUntilOpen()
	return c.Conn.Write(data)
}
