package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/sleep"
)

const (
	// tickInterval is the unit in which silence is counted. A paused process
	// misses ticks, so it does not attribute its own pause to the peer.
	tickInterval = 250 * time.Millisecond
	// idlePingInterval is the silence after which a client that expects no reply pings.
	idlePingInterval = 2 * time.Second
	// serverTimeout is how long a client waits for any frame after a request.
	serverTimeout = 2 * time.Second
	// clientTimeout is the silence after which a server ends a connection.
	clientTimeout = 5 * time.Second
)

// errSilent is wrapped by the cause of a connection that timed out.
var errSilent = errors.New("the link peer is silent")

// connection is a pair of lanes, which end together. It is safe for concurrent use.
type connection struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	lanes  [laneCount]lane

	isShortcut bool
	// hasReceived is set by each frame and cleared by each tick.
	hasReceived atomic.Bool
	// expectsReply is set by a request and cleared by any received frame.
	expectsReply atomic.Bool
}

// frameHandler must not block, so that one session cannot stall another.
type frameHandler func(source *connection, frame laneFrame, batch *flushBatch)

func newConnection(ctx context.Context, sockets laneStreams) *connection {
	c := &connection{}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	for index, socket := range sockets {
		c.lanes[index] = lane{stream: socket, connection: c, wakeup: make(chan struct{}, 1)}
	}
	return c
}

// sendFrame does not block.
func (c *connection) sendFrame(frame laneFrame) {
	used := &c.lanes[frame.laneIndex]
	used.queueFrame(frame)
	switch {
	case !frame.isDeferred:
		used.wakeSender()
	case frame.Type == frameMessage:
		used.flushWithin(deferralDelay)
	default:
		used.flushWithin(cleanupDelay)
	}
}

// flushDeferred sends the deferred frames now.
func (c *connection) flushDeferred() {
	for index := range c.lanes {
		c.lanes[index].wakeSender()
	}
}

// serveLanes returns why the connection ended, after the last call of handle.
func (c *connection) serveLanes(isClient bool, handle frameHandler) error {
	var workers sync.WaitGroup
	for index := range c.lanes {
		workers.Go(func() { c.cancel(c.lanes[index].sendFrames(c.ctx, index == interactiveLane || !isClient)) })
		workers.Go(func() { c.cancel(rejectEOF(c.receiveFrames(index, handle))) })
	}
	c.monitorSilence(isClient)
	for index := range c.lanes {
		c.lanes[index].stream.tryFlush() // A process that exits still sends its deferred closes.
	}
	c.closeLanes()
	workers.Wait()
	return context.Cause(c.ctx)
}

func (c *connection) closeLanes() {
	for index := range c.lanes {
		c.lanes[index].stream.Close()
	}
}

// monitorSilence returns when the connection has ended. A busy connection
// carries no heartbeat. The ticks of all connections share a wakeup.
func (c *connection) monitorSilence(isClient bool) {
	var silence, unanswered time.Duration
	for sleep.For(c.ctx, tickInterval-time.Duration(time.Now().UnixNano())%tickInterval) {
		silence += tickInterval
		hasReceived := c.hasReceived.Swap(false)
		switch {
		case hasReceived:
			silence, unanswered = 0, 0
		case unanswered >= serverTimeout || silence >= clientTimeout:
			c.cancel(fmt.Errorf("%w: no frame from %s for %s", errSilent, c.lanes[interactiveLane].stream.conn.RemoteAddr(), silence))
		case unanswered > 0:
			unanswered += tickInterval
		case isClient && (c.expectsReply.Load() || silence >= idlePingInterval):
			unanswered = tickInterval
			c.sendFrame(laneFrame{Frame: Frame{Type: framePing}})
		}
	}
}

func (c *connection) receiveFrames(laneIndex int, handle frameHandler) error {
	socket := c.lanes[laneIndex].stream
	var batch flushBatch
	defer batch.flushLanes()
	hasHook := netio.SetReadHook(socket.conn, batch.flushLanes)
	var buffer []byte
	for {
		typeByte, length, err := socket.readHeader()
		if err != nil {
			return err
		}
		if length < channelHeaderSize {
			return fmt.Errorf("link frame length %d is below %d", length, channelHeaderSize)
		}
		buffer = slices.Grow(buffer[:0], length)[:length]
		if _, err := io.ReadFull(socket.reader, buffer); err != nil {
			return err
		}
		c.hasReceived.Store(true)
		c.expectsReply.Store(false)
		switch frameType := typeByte &^ (deferredFlag | claimedFlag); frameType {
		case framePing:
			batch.sendFrame(c, laneFrame{Frame: Frame{Type: framePong}})
		case framePong:
		default:
			handle(c, laneFrame{
				Frame: Frame{Type: frameType, Payload: buffer[channelHeaderSize:]}, channelHeader: decodeChannelHeader(buffer),
				laneIndex: laneIndex, isDeferred: typeByte&deferredFlag != 0, isClaimed: typeByte&claimedFlag != 0,
			}, &batch)
		}
		if !hasHook {
			batch.flushLanes()
		}
	}
}
