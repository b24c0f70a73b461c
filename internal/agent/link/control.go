package link

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// HeartbeatInterval is the period of heartbeats on a control connection.
	HeartbeatInterval = 250 * time.Millisecond
	// serverTimeout is the silence after which a client fails its legs.
	serverTimeout = 2 * time.Second
	// clientTimeout is the silence after which a server expires an incarnation.
	// It is longer than serverTimeout because no attacker is waiting for it.
	clientTimeout = 5 * time.Second
	// handshakeTimeout limits the dial, the TLS handshake and the hello.
	handshakeTimeout = 5 * time.Second
)

// Control is one side of a control connection. It is safe for concurrent use.
type Control struct {
	stream *stream
	// ctx is canceled when the incarnation ends.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// silentTickCount counts heartbeat intervals since the last received frame.
	// A paused process misses ticks, so it does not blame the peer for its pause.
	silentTickCount atomic.Int64
	// hasSent is true if a frame since the last tick makes a heartbeat unnecessary.
	hasSent     atomic.Bool
	detachments sync.Map // id to *Detachment
}

func newControl(ctx context.Context, connection *stream, timeout time.Duration) *Control {
	control := &Control{stream: connection}
	control.ctx, control.cancel = context.WithCancelCause(ctx)
	go control.sendHeartbeats(timeout)
	return control
}

// Send writes value as a JSON frame. It blocks at most until the incarnation
// ends, and a failure ends the incarnation.
func (c *Control) Send(frameType FrameType, value any) {
	c.hasSent.Store(true)
	if err := writeJSON(c.stream, frameType, value); err != nil {
		c.cancel(err)
	}
}

func (c *Control) sendHeartbeats(timeout time.Duration) {
	defer c.stream.Close()
	ticker := time.NewTicker(HeartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		}
		if c.silentTickCount.Add(1) >= int64(timeout/HeartbeatInterval) {
			c.cancel(fmt.Errorf("no heartbeat from %s for %s", c.stream.conn.RemoteAddr(), timeout))
			return
		}
		if !c.hasSent.Swap(false) {
			c.stream.postFrame(frameHeartbeat)
		}
	}
}

// receiveFrames passes frames to handle until the incarnation ends, and
// returns the cause.
func (c *Control) receiveFrames(handle func(Frame) error) error {
	for {
		frame, err := c.stream.readFrame()
		c.silentTickCount.Store(0)
		switch {
		case err != nil || frame.Type == frameHeartbeat:
		case frame.Type == frameDetachmentSignal:
			err = c.handleDetachmentSignal(frame)
		default:
			err = handle(frame)
		}
		if err != nil {
			c.cancel(rejectEOF(err))
			return context.Cause(c.ctx)
		}
	}
}
