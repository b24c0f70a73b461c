package link

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"decoysplice/internal/protocol"
)

const (
	// receiveLimit also admits what a takeover repeats, and frames of the largest size.
	receiveLimit = 2*windowSize + keptCostLimit + 2*protocol.MaxEncodedSize
	// wasteLimit bounds the cost of consecutive frames that have no effect.
	wasteLimit = 4 * receiveLimit
	// unreportedCountLimit frees the send buffer of a peer that gets no replies.
	unreportedCountLimit = 64
)

var errFlood = fmt.Errorf("the peer ignores the link window of %d bytes", windowSize)

// channel is one end of a reliable, ordered sequence of frames in each
// direction. Frames may overtake each other, be lost with a connection, or
// arrive twice.
type channel struct {
	control *Control
	id      uint64

	mutex              sync.Mutex
	readable, writable sync.Cond
	readableCallback   func()
	// err is reported at once to writers, and after the queued frames to the reader.
	err   error
	epoch uint32
	// shortcut, if not nil, carries the messages instead of the control's connection.
	shortcut *connection

	sent sendBuffer
	// replyLane carries small messages. A server answers bulk input on the bulk lane,
	// where the reply and the next input also carry each other's TCP ACKs.
	replyLane int
	// isDeferring applies to the next messages. It is never set without mayDefer.
	mayDefer, isDeferring bool
	// spacesUploads applies uploadSpacing. hasSpacedFrame is set if the last frame may still wait for it.
	spacesUploads, hasSpacedFrame bool
	// isClaiming is set from a claim until its confirmation.
	isClaiming bool

	// receiveSequence is that of the first frame that has not arrived.
	receiveSequence uint32
	// queue holds the frames from readCount to receiveSequence, from readIndex on.
	queue     []Frame
	readIndex int
	readCount uint32
	// kept is nil unless the peer must keep frames that were read.
	kept *keptFrames
	// outOfOrder holds the frames that follow a gap, by sequence number.
	outOfOrder map[uint32]Frame
	// unreadCost covers queue and outOfOrder.
	unreadCost, wastedCost int
	// The unreported frames were read since the last header was sent.
	unreportedCost, unreportedCount int
}

func (c *channel) initialize(control *Control, id uint64, epoch uint32) {
	c.control, c.id, c.epoch = control, id, epoch
	c.readable.L, c.writable.L = &c.mutex, &c.mutex
}

// receiveLocked handles a sequenced frame, an acknowledgement or a resume.
func (c *channel) receiveLocked(frame laneFrame) error {
	previousCount := c.sent.readCount
	c.sent.applyCounts(frame.readCount, frame.releasedCount)
	c.wastedCost += computeCost(frame.Frame)
	if c.sent.readCount != previousCount {
		c.wastedCost = 0
		c.writable.Broadcast()
	}
	_, isPending := c.outOfOrder[frame.sequence]
	switch {
	case frame.Type == frameResume:
		c.wastedCost += c.sent.unreadCost
		c.answerResumeLocked()
	case frame.Type.isSequenced() && c.err == nil && !isPending && !isBefore(frame.sequence, c.receiveSequence):
		c.storeLocked(frame)
	}
	if c.unreadCost > receiveLimit || c.wastedCost > wasteLimit {
		return errFlood
	}
	return nil
}

func (c *channel) storeLocked(received laneFrame) {
	frame := Frame{Type: received.Type, Payload: bytes.Clone(received.Payload)}
	c.unreadCost, c.wastedCost = c.unreadCost+computeCost(frame), 0
	if c.control.isServer {
		c.replyLane = received.laneIndex
		c.setDeferringLocked(received.isDeferred)
	}
	if received.sequence != c.receiveSequence {
		if c.outOfOrder == nil {
			c.outOfOrder = map[uint32]Frame{}
		}
		c.outOfOrder[received.sequence] = frame
		return
	}
	for found := true; found; frame, found = c.outOfOrder[c.receiveSequence] {
		delete(c.outOfOrder, c.receiveSequence)
		c.receiveSequence++
		c.queue = append(c.queue, frame)
	}
	c.wakeReaderLocked()
}

// setDeferringLocked flushes when deferral ends, because the next frame would
// wait for its predecessors on the other lane.
func (c *channel) setDeferringLocked(isDeferring bool) {
	if c.isDeferring && !isDeferring {
		c.getPathLocked().flushDeferred()
	}
	c.isDeferring = isDeferring && c.mayDefer
}

func (c *channel) forbidDeferralLocked() {
	if c.mayDefer {
		c.getPathLocked().flushDeferred()
	}
	c.mayDefer, c.isDeferring = false, false
}

func (c *channel) wakeReaderLocked() {
	c.readable.Broadcast()
	if callback := c.readableCallback; callback != nil {
		c.readableCallback = nil
		callback()
	}
}

func (c *channel) readFrame() (Frame, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readFrameLocked()
}

func (c *channel) readFrameLocked() (Frame, error) {
	for len(c.queue) == 0 {
		if c.err != nil {
			return Frame{}, c.err
		}
		c.readable.Wait()
	}
	frame := c.queue[c.readIndex]
	c.readIndex++
	if 2*c.readIndex >= len(c.queue) {
		c.queue, c.readIndex = slices.Delete(c.queue, 0, c.readIndex), 0
	}
	if c.readCount++; c.kept != nil {
		c.kept.addFrame(computeCost(frame))
	}
	c.unreadCost -= computeCost(frame)
	c.unreportedCost += computeCost(frame)
	c.unreportedCount++
	// The header of any other frame makes this one unnecessary.
	isUrgent := c.unreportedCost >= windowSize/2
	if c.err == nil && (isUrgent || c.unreportedCount >= unreportedCountLimit) {
		c.acknowledgeLocked(!isUrgent)
	}
	return frame, nil
}

func (c *channel) acknowledgeLocked(isDeferred bool) {
	acknowledgement := c.buildFrameLocked(Frame{Type: frameAcknowledge}, 0)
	acknowledgement.laneIndex, acknowledgement.isDeferred = c.replyLane, isDeferred
	c.getPathLocked().sendFrame(acknowledgement)
}

// GetBufferedSize returns the cost of the frames that this end or its peer has not read.
func (c *channel) GetBufferedSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unreadCost + c.sent.unreadCost
}

func (c *channel) hasBufferedMessage() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queue) > 0 && c.queue[c.readIndex].Type == frameMessage
}

func (c *channel) getPathLocked() *connection {
	return cmp.Or(c.shortcut, c.control.connection.Load())
}

// buildFrameLocked returns a frame that the caller must send.
func (c *channel) buildFrameLocked(frame Frame, sequence uint32) laneFrame {
	built := laneFrame{Frame: frame, channelHeader: channelHeader{id: c.id, epoch: c.epoch, sequence: sequence, readCount: c.readCount, releasedCount: c.readCount}}
	built.isClaimed = c.isClaiming
	if c.kept != nil {
		built.releasedCount, built.readCount = c.kept.firstSequence, c.readCount-uint32(c.kept.countExcess())
	}
	switch {
	case frame.Type != frameMessage:
	case len(frame.Payload) >= minBulkSize:
		built.laneIndex = bulkLane
	default:
		built.laneIndex = c.replyLane
	}
	c.unreportedCost, c.unreportedCount = 0, 0
	return built
}

// sendSignalLocked sends an unsequenced frame. It never takes the shortcut,
// since an agent has to see it.
func (c *channel) sendSignalLocked(frameType FrameType, payload []byte, isDeferred bool) {
	signal := c.buildFrameLocked(Frame{Type: frameType, Payload: payload}, c.receiveSequence)
	signal.isDeferred = isDeferred
	c.control.connection.Load().sendFrame(signal)
}

// appendLocked numbers and keeps frame, whatever the window, and returns it for sending.
func (c *channel) appendLocked(frame sentFrame) laneFrame {
	built := c.buildFrameLocked(frame.Frame, c.sent.getNextSequence())
	c.sent.appendFrame(frame)
	return built
}

func (c *channel) sendLocked(frame sentFrame, isDeferred bool) {
	built := c.appendLocked(frame)
	built.isDeferred = isDeferred
	c.getPathLocked().sendFrame(built)
	// The peer cannot read this frame before its predecessor.
	if c.hasSpacedFrame {
		c.hasSpacedFrame = false
		c.getPathLocked().lanes[bulkLane].wakeSender()
	}
}

func (c *channel) sendMessageLocked(message protocol.Message) {
	frame := sentFrame{Frame: Frame{Type: frameMessage}}
	if size := protocol.ComputeEncodedSize(message); size < minBulkSize {
		frame.Payload = protocol.AppendMessage(make([]byte, 0, size), message)
	} else {
		frame.pooled = bulkPayloads.Get().(*[]byte)
		frame.Payload = protocol.AppendMessage(slices.Grow((*frame.pooled)[:0], size), message)
		*frame.pooled = frame.Payload
	}
	switch {
	case c.spacesUploads && len(frame.Payload) >= minBulkSize && !message.Has(protocol.Submit):
		c.hasSpacedFrame = true
		c.queueLocked(frame).flushSpaced(uploadSpacing)
	case c.control.isServer && c.mayDefer && !c.isDeferring && !message.Has(protocol.End):
		// A replay that is behind needs the whole reply, which then takes one packet.
		c.queueLocked(frame).flushWithin(partialReplyDelay)
	default:
		c.sendLocked(frame, c.isDeferring)
	}
}

// queueLocked returns the lane that the caller must flush.
func (c *channel) queueLocked(frame sentFrame) *lane {
	built := c.appendLocked(frame)
	used := &c.getPathLocked().lanes[built.laneIndex]
	used.queueFrame(built)
	return used
}

func (c *channel) waitForWindowLocked() error {
	for c.err == nil && c.sent.isFull() {
		c.writable.Wait()
	}
	return c.err
}

func (c *channel) repeatUnreadLocked() {
	for index, frame := range c.sent.listUnread() {
		c.getPathLocked().sendFrame(c.buildFrameLocked(frame.Frame, c.sent.readCount+uint32(index)))
	}
}

// resumeLocked recovers the frames that were lost in either direction.
func (c *channel) resumeLocked() {
	c.wastedCost = 0
	c.sendSignalLocked(frameResume, nil, false)
	c.repeatUnreadLocked()
}

func (c *channel) answerResumeLocked() {
	c.repeatUnreadLocked()
	c.sendSignalLocked(frameAcknowledge, nil, false)
}

func (c *channel) setErrorLocked(cause error) {
	c.err, c.outOfOrder = cmp.Or(c.err, cause), nil
	c.wakeReaderLocked()
	c.writable.Broadcast()
}

// stopReadingLocked makes the reader fail with cause at once.
func (c *channel) stopReadingLocked(cause error) {
	c.queue, c.readIndex, c.err = nil, 0, cause
	c.setErrorLocked(cause)
}
