package gate

import (
	"errors"
	"net"
	"time"

	"decoysplice/internal/dataplane/rawtcp"
)

var (
	// ErrDetached is the result of Read after a successful Detach.
	ErrDetached = errors.New("the connection is detached")
	// ErrUnconsumed reports received bytes that the caller of Detach has not processed.
	ErrUnconsumed = errors.New("the connection has unconsumed input")
)

// Detach passes the socket to takeOver if exactly consumedCount bytes have been
// received. Read and Close wait meanwhile. If takeOver succeeds, the caller
// intercepts all further input and reports it with AppendDetached; ACKs stay gated.
// No result of CopyState may be restored afterwards.
func (c *Conn) Detach(consumedCount uint64, takeOver func(*net.TCPConn) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.isComplete || c.loggedCount != consumedCount {
		return ErrUnconsumed
	}
	if err := takeOver(c.socket); err != nil {
		return err
	}
	c.isDetached.Store(true)
	c.permitCloseLocked()
	_ = c.SetReadDeadline(time.Now()) // It wakes Read, and fails only after Close.
	return nil
}

// AppendDetached logs the next bytes of a detached connection. isLast reports
// that a FIN follows them.
func (c *Conn) AppendDetached(data []byte, isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.appendLocked(data, isLast)
	}
}

// AppendDetachedSegment logs an out-of-order segment of a detached connection.
func (c *Conn) AppendDetachedSegment(segment rawtcp.Segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.appendSegmentLocked(segment)
	}
}
