package link

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"decoysplice/internal/protocol"
)

const (
	// windowSize is the cost of unread frames from which a sender blocks.
	windowSize = 512 << 10
	// frameOverhead is the cost of a frame in addition to its payload.
	frameOverhead = 64
	// receiveLimit also admits one frame of the largest size, and the frames that
	// are sent without credit.
	receiveLimit = 2*windowSize + protocol.MaxEncodedSize
)

var errReset = errors.New("the peer reset the link channel")

// channel is one leg on a multiplexer. It implements frameConn. Its frames are
// numbered, because they may overtake each other on different lanes.
type channel struct {
	multiplexer *multiplexer
	id          uint64
	route       atomic.Pointer[route]

	mutex              sync.Mutex
	readable, writable sync.Cond
	readableCallback   func()
	// err is reported at once to writers, and after the queued frames to the reader.
	err                                   error
	hasSentEnd, hasReceivedEnd, isRefused bool

	sendSequence uint32
	credit       int
	// replyLane carries small messages. A server answers bulk input on the bulk lane,
	// where the reply and the next input also carry each other's TCP ACKs.
	replyLane int

	receiveSequence uint32
	// queue holds the frames that are next, from readIndex on.
	queue     []Frame
	readIndex int
	// outOfOrder holds the frames that follow a gap, by sequence number.
	outOfOrder map[uint32]Frame
	// unreadCost covers queue and outOfOrder. readCost is not yet granted again.
	unreadCost, readCost int

	isReaderWaiting bool
}

func (c *channel) receiveFrame(sequence uint32, frame Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return
	}
	if frame.Type == frameCredit && len(frame.Payload) == 4 {
		c.credit = min(c.credit+int(binary.LittleEndian.Uint32(frame.Payload)), windowSize)
		c.writable.Broadcast()
		return
	}
	if c.unreadCost += frameOverhead + len(frame.Payload); c.unreadCost > receiveLimit {
		c.closeLocked(fmt.Errorf("unread link frames exceed %d bytes", receiveLimit))
		return
	}
	if sequence != c.receiveSequence {
		if c.outOfOrder == nil {
			c.outOfOrder = map[uint32]Frame{}
		}
		c.outOfOrder[sequence] = frame
		return
	}
	c.enqueueLocked(frame)
}

// enqueueLocked queues the next frame and those that were waiting for it.
func (c *channel) enqueueLocked(frame Frame) {
	for found := true; found; frame, found = c.outOfOrder[c.receiveSequence] {
		delete(c.outOfOrder, c.receiveSequence)
		if c.receiveSequence++; frame.Type == frameReset {
			c.setErrorLocked(errReset)
			return
		}
		c.hasReceivedEnd, c.isRefused = c.hasReceivedEnd || frame.Type == frameEnd, c.isRefused || frame.Type == frameRefuse && c.receiveSequence == 1
		c.queue = append(c.queue, frame)
	}
	c.wakeReaderLocked()
}

func (c *channel) wakeReaderLocked() {
	c.readable.Broadcast()
	if callback := c.readableCallback; callback != nil {
		c.readableCallback = nil
		callback()
	}
}

func (c *channel) notifyReadable(callback func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) > 0 || c.err != nil {
		return false
	}
	c.readableCallback = callback
	return true
}

func (c *channel) readFrame() (Frame, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) == 0 {
		if c.err != nil {
			return Frame{}, c.err
		}
		c.isReaderWaiting = true
		c.readable.Wait()
		c.isReaderWaiting = false
	}
	frame := c.queue[c.readIndex]
	if c.readIndex++; 2*c.readIndex >= len(c.queue) {
		c.queue, c.readIndex = slices.Delete(c.queue, 0, c.readIndex), 0
	}
	cost := frameOverhead + len(frame.Payload)
	c.unreadCost -= cost
	c.countReadLocked(cost)
	return frame, nil
}

func (c *channel) countReadLocked(cost int) {
	if c.replyLane = interactiveLane; cost >= frameOverhead+minBulkSize && c.multiplexer.isServer() {
		c.replyLane = bulkLane
	}
	if c.readCost += cost; c.readCost >= windowSize/2 && c.err == nil {
		c.queueCreditLocked()
		c.multiplexer.lanes[c.replyLane].wakeSender()
	}
}

func (c *channel) queueCreditLocked() {
	c.multiplexer.lanes[c.replyLane].queueFrame(frameCredit, c.id, 0, func(buffer []byte) []byte {
		return binary.LittleEndian.AppendUint32(buffer, uint32(c.readCost))
	})
	c.readCost = 0
}

func (c *channel) hasBufferedMessage() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) > 0 && c.queue[c.readIndex].Type == frameMessage
}

func (c *channel) Write(messages ...protocol.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, message := range messages {
		for c.err == nil && !c.tryWriteLocked(message) {
			c.writable.Wait()
		}
	}
	return c.err
}

func (c *channel) tryWrite(message protocol.Message) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tryWriteLocked(message)
}

func (c *channel) tryWriteLocked(message protocol.Message) bool {
	if c.err != nil || c.credit <= 0 {
		return false
	}
	c.queueLocked(frameMessage, protocol.ComputeEncodedSize(message), func(buffer []byte) []byte { return protocol.AppendMessage(buffer, message) }).wakeSender()
	return true
}

// writeFrame does not block. A heartbeat only checks for a reset.
func (c *channel) writeFrame(frameType FrameType, payload []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || frameType == frameHeartbeat {
		return c.err
	}
	c.hasSentEnd, c.isRefused = c.hasSentEnd || frameType == frameEnd, c.isRefused || frameType == frameRefuse && c.sendSequence == 0
	// An attacker waits only for the end frame with which a decoy closes first.
	if used := c.queuePayloadLocked(frameType, payload); frameType == frameEnd && (!c.multiplexer.isServer() || c.hasReceivedEnd) {
		used.deferFlush()
	} else {
		used.wakeSender()
	}
	return nil
}

func (c *channel) postFrame(frameType FrameType) { _ = c.writeFrame(frameType, nil) }

func (c *channel) queuePayloadLocked(frameType FrameType, payload []byte) *lane {
	return c.queueLocked(frameType, len(payload), func(buffer []byte) []byte { return append(buffer, payload...) })
}

// queueLocked returns the lane that the caller must have flushed.
func (c *channel) queueLocked(frameType FrameType, size int, appendPayload func([]byte) []byte) *lane {
	index := interactiveLane
	if frameType == frameMessage && size >= minBulkSize {
		index = bulkLane
	} else if frameType == frameMessage {
		index = c.replyLane
	}
	if index == c.replyLane && c.readCost >= windowSize/4 {
		c.queueCreditLocked() // It then needs no packet of its own.
	}
	c.multiplexer.lanes[index].queueFrame(frameType, c.id, c.sendSequence, appendPayload)
	c.sendSequence++
	c.credit -= frameOverhead + size
	return &c.multiplexer.lanes[index]
}

// Close resets the channel, unless it was refused or end frames have passed in
// both directions.
func (c *channel) Close() error {
	c.setClosed(net.ErrClosed)
	return nil
}

func (c *channel) setClosed(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(cause)
}

func (c *channel) closeLocked(cause error) {
	if c.err == nil && !c.isRefused && (!c.hasSentEnd || !c.hasReceivedEnd) {
		c.queuePayloadLocked(frameReset, nil).wakeSender()
	}
	c.queue, c.readIndex = nil, 0
	c.setErrorLocked(cause)
}

func (c *channel) setErrorLocked(cause error) {
	c.err, c.outOfOrder = cmp.Or(c.err, cause), nil
	c.multiplexer.removeChannel(c.id)
	c.wakeReaderLocked()
	c.writable.Broadcast()
}
