package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/netio"
)

// Messages of at least minBulkSize take the bulk lane, so that an upload or a
// replay does not queue in front of another session's keystroke.
const (
	interactiveLane = iota
	bulkLane
	laneCount

	minBulkSize = 8 << 10
	// laneQueueLimit ends an incarnation whose peer accepts legs and does not read.
	laneQueueLimit = 512 << 20
	// deferredFlushDelay is how long a frame that nobody awaits may wait for another.
	deferredFlushDelay = 15 * time.Millisecond
)

// prefixSize covers the channel id and the sequence number that start the
// payload of each frame on a lane.
const prefixSize = 12

// multiplexer carries the channels of one incarnation over its lanes. It is safe
// for concurrent use.
type multiplexer struct {
	control *Control
	lanes   [laneCount]lane
	// serveChannel is nil on a client. It must not block.
	serveChannel func(*channel)
	lastID       atomic.Uint64

	mutex sync.Mutex
	// channels is nil after the incarnation has ended.
	channels map[uint64]*channel
}

// lane is one shared connection.
type lane struct {
	stream  atomic.Pointer[stream]
	wakeup  chan struct{}
	control *Control
	// flushTimer is not nil while a deferred frame may be queued.
	flushTimer *time.Timer
	timerMutex sync.Mutex
}

func newMultiplexer(control *Control, serveChannel func(*channel)) *multiplexer {
	m := &multiplexer{control: control, serveChannel: serveChannel, channels: map[uint64]*channel{}}
	for index := range m.lanes {
		m.lanes[index].wakeup, m.lanes[index].control = make(chan struct{}, 1), control
	}
	context.AfterFunc(control.ctx, m.failChannels)
	return m
}

func (m *multiplexer) isServer() bool { return m.serveChannel != nil }

func (m *multiplexer) failChannels() {
	m.mutex.Lock()
	channels := m.channels
	m.channels = nil
	m.mutex.Unlock()
	for _, c := range channels {
		c.setClosed(context.Cause(m.control.ctx))
	}
}

func (m *multiplexer) attachLane(index int, connection *stream) error {
	if index < 0 || index >= laneCount || !m.lanes[index].stream.CompareAndSwap(nil, connection) {
		return fmt.Errorf("link lane %d is unknown or already connected", index)
	}
	return nil
}

// runLane serves an attached lane. The lane and the incarnation end together.
func (m *multiplexer) runLane(index int) {
	l := &m.lanes[index]
	connection := l.stream.Load()
	context.AfterFunc(m.control.ctx, func() { connection.Close() })
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { m.control.cancel(l.sendFrames(m.control.ctx, index == interactiveLane || m.isServer())) })
	m.control.cancel(rejectEOF(m.receiveFrames(connection)))
}

func (l *lane) sendFrames(ctx context.Context, collectsFrames bool) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.wakeup:
		}
		// Sessions that are runnable now add their frames to the same write.
		if collectsFrames {
			runtime.Gosched()
		}
		select {
		case <-l.wakeup:
		default:
		}
		l.cancelDeferredFlush()
		err = l.stream.Load().flush()
	}
	return err
}

// queueFrame adds a frame to the next flush. It does not block.
func (l *lane) queueFrame(frameType FrameType, id uint64, sequence uint32, appendPayload func([]byte) []byte) {
	queuedSize := l.stream.Load().queueEncoded(frameType, func(buffer []byte) []byte {
		return appendPayload(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, id), sequence))
	})
	if queuedSize > laneQueueLimit {
		l.control.cancel(fmt.Errorf("unsent link frames exceed %d bytes", laneQueueLimit))
	}
}

// deferFlush lets the queued frames share a packet with a later one.
func (l *lane) deferFlush() {
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	if l.flushTimer == nil {
		l.flushTimer = time.AfterFunc(deferredFlushDelay, l.wakeSender)
	}
}

// cancelDeferredFlush must be followed by a flush.
func (l *lane) cancelDeferredFlush() {
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	if l.flushTimer != nil {
		l.flushTimer.Stop()
		l.flushTimer = nil
	}
}

func (l *lane) wakeSender() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// receiveFrames never waits for a session, so one session cannot stall another.
func (m *multiplexer) receiveFrames(connection *stream) error {
	// Frames that arrived together are forwarded together.
	var unflushed laneSet
	defer unflushed.flushLanes()
	hasHook := netio.SetReadHook(connection.conn, unflushed.flushLanes)
	for {
		if err := m.receiveFrame(connection, &unflushed); err != nil {
			return err
		}
		if !hasHook {
			unflushed.flushLanes()
		}
	}
}

func (m *multiplexer) receiveFrame(connection *stream, unflushed *laneSet) error {
	frameType, length, err := connection.readHeader()
	if err != nil {
		return err
	}
	if length < prefixSize {
		return fmt.Errorf("link frame length %d is below %d", length, prefixSize)
	}
	prefix, err := connection.readBuffered(prefixSize)
	if err != nil {
		return err
	}
	id, sequence := binary.LittleEndian.Uint64(prefix), binary.LittleEndian.Uint32(prefix[8:])
	length -= prefixSize
	c := m.findChannel(id)
	frame := Frame{Type: frameType}
	mayForward := frameType == frameMessage && length <= netio.BufferSize && c != nil && c.route.Load() != nil
	if mayForward {
		buffer := netio.GetBuffer()
		defer buffer.Release()
		frame.Payload = buffer[:length]
	} else {
		frame.Payload = make([]byte, length)
	}
	if _, err := io.ReadFull(connection.reader, frame.Payload); err != nil {
		return err
	}
	if mayForward {
		if used := c.forwardMessage(sequence, frame.Payload); used != nil {
			unflushed.addLane(used)
			return nil
		}
		frame.Payload = bytes.Clone(frame.Payload)
	}
	if frameType == frameOpen && m.isServer() {
		if c, err = m.addChannel(id); err != nil {
			return err
		}
		m.serveChannel(c)
	}
	if c != nil {
		c.receiveFrame(sequence, frame)
	}
	return nil
}

func (m *multiplexer) addChannel(id uint64) (*channel, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.channels == nil {
		return nil, context.Cause(m.control.ctx)
	}
	if m.channels[id] != nil || m.lanes[interactiveLane].stream.Load() == nil || m.lanes[bulkLane].stream.Load() == nil {
		return nil, fmt.Errorf("link channel %d is opened twice or before its lanes", id)
	}
	added := &channel{multiplexer: m, id: id, credit: windowSize}
	added.readable.L, added.writable.L = &added.mutex, &added.mutex
	m.channels[id] = added
	return added, nil
}

func (m *multiplexer) findChannel(id uint64) *channel {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.channels[id]
}

func (m *multiplexer) removeChannel(id uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.channels, id)
}
