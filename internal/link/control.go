package link

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Control is one side of an incarnation. Its frames arrive once and in order,
// also across connections. It is safe for concurrent use.
type Control struct {
	// ctx is canceled when the incarnation ends.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	isServer bool
	// gracePeriod is how long the incarnation outlives a connection.
	gracePeriod time.Duration
	// connection is the latest one, which may have ended.
	connection  atomic.Pointer[connection]
	channel     channel
	detachments sync.Map // id to *Detachment
}

func newControl(ctx context.Context, isServer bool, gracePeriod time.Duration, sockets laneStreams) *Control {
	c := &Control{isServer: isServer, gracePeriod: gracePeriod}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.connection.Store(newConnection(c.ctx, sockets))
	c.channel.initialize(c, controlID, 0)
	context.AfterFunc(c.ctx, func() {
		c.channel.mutex.Lock()
		defer c.channel.mutex.Unlock()
		c.channel.setErrorLocked(context.Cause(c.ctx))
	})
	return c
}

func (c *Control) expire(cause error) {
	c.cancel(fmt.Errorf("no connection for %s: %w", c.gracePeriod, cause))
}

// End ends the incarnation and its legs, without a grace period.
func (c *Control) End(cause error) { c.cancel(cause) }

// GetConnectionContext returns a context that ends with the latest connection.
func (c *Control) GetConnectionContext() context.Context { return c.connection.Load().ctx }

// Send writes value as a JSON frame. It blocks while the peer does not read, at
// most until the incarnation ends.
func (c *Control) Send(frameType FrameType, value any) { c.SendWithin(0, frameType, value) }

// SendWithin is Send for a frame that may wait up to delay for another frame's packet.
func (c *Control) SendWithin(delay time.Duration, frameType FrameType, value any) {
	payload, err := encodePayload(value)
	if err != nil {
		c.cancel(fmt.Errorf("encode link frame of type %d: %w", frameType, err))
		return
	}
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	if err := c.channel.waitForWindowLocked(); err != nil {
		return
	}
	used := &c.connection.Load().lanes[interactiveLane]
	used.queueFrame(c.channel.appendLocked(sentFrame{Frame: Frame{Type: frameType, Payload: payload}}))
	if delay > 0 {
		used.flushWithin(delay)
	} else {
		used.wakeSender()
	}
}

func encodePayload(value any) ([]byte, error) {
	if payload, isRaw := value.(RawPayload); isRaw {
		return payload, nil
	}
	return json.Marshal(value)
}

func (c *Control) receiveFrame(frame laneFrame) {
	c.channel.mutex.Lock()
	defer c.channel.mutex.Unlock()
	if err := c.channel.receiveLocked(frame); err != nil {
		c.cancel(err)
	}
}

// handleFrames passes frames to handle until the incarnation ends.
func (c *Control) handleFrames(handle func(Frame) error) {
	for {
		frame, err := c.channel.readFrame()
		switch {
		case err != nil:
		case frame.Type == frameDetachmentSignal:
			err = c.handleDetachmentSignal(frame)
		default:
			err = handle(frame)
		}
		if err != nil {
			c.cancel(err)
			return
		}
	}
}
