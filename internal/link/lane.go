package link

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	interactiveLane = iota
	bulkLane
	laneCount
)

const (
	// minBulkSize is the payload size from which a message takes the bulk lane.
	minBulkSize = 8 << 10
	// laneQueueLimit ends a connection whose peer does not read.
	laneQueueLimit = 512 << 20
	// deferralDelay is how long a deferred frame waits for others to share its
	// packet, unless batchSizeLimit bytes are queued before that.
	deferralDelay = 15 * time.Millisecond
	// partialReplyDelay replaces it for the start of a reply that a replay waits for.
	partialReplyDelay = 3 * time.Millisecond
	// uploadSpacing is the least time between two flushes for uploads to emulators.
	// The reply to such a frame also waits for the log's bulk lane, whose spacing is longer.
	uploadSpacing = 3 * time.Millisecond
	// cleanupDelay replaces it for frames that only free resources.
	cleanupDelay = 50 * time.Millisecond
)

// lane is one socket of a connection.
type lane struct {
	stream     *stream
	connection *connection
	wakeup     chan struct{}

	timerMutex sync.Mutex
	flushTimer *time.Timer
	// flushTime is zero unless flushTimer is set.
	flushTime     time.Time
	lastFlushTime time.Time
}

// queueFrame adds frame to the next flush. It does not block, and it drops the
// frame if the connection has ended.
func (l *lane) queueFrame(frame laneFrame) {
	if l.connection.ctx.Err() != nil {
		return
	}
	typeByte := frame.Type
	if frame.isDeferred {
		typeByte |= deferredFlag
	}
	if frame.isClaimed {
		typeByte |= claimedFlag
	}
	queuedSize := l.stream.queueEncoded(typeByte, func(buffer []byte) []byte {
		return append(frame.appendTo(buffer), frame.Payload...)
	})
	if frame.Type == frameOpen || frame.Type == frameMessage {
		l.connection.expectsReply.Store(true)
	}
	switch {
	case queuedSize > laneQueueLimit:
		l.connection.cancel(fmt.Errorf("unsent link frames exceed %d bytes", laneQueueLimit))
	case queuedSize >= batchSizeLimit:
		l.wakeSender()
	}
}

// flushWithin lets the queued frames share a packet with later ones.
func (l *lane) flushWithin(delay time.Duration) {
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	deadline := time.Now().Add(delay)
	if !l.flushTime.IsZero() && l.flushTime.Before(deadline) {
		return
	}
	l.flushTime = deadline
	if l.flushTimer == nil {
		l.flushTimer = time.AfterFunc(delay, l.wakeSender)
	} else {
		l.flushTimer.Reset(delay)
	}
}

// flushSpaced flushes at once, unless the last flush was less than spacing ago.
func (l *lane) flushSpaced(spacing time.Duration) {
	l.timerMutex.Lock()
	delay := spacing - time.Since(l.lastFlushTime)
	l.timerMutex.Unlock()
	if delay > 0 {
		l.flushWithin(delay)
	} else {
		l.wakeSender()
	}
}

// stopFlushTimer must be followed by a flush.
func (l *lane) stopFlushTimer() {
	l.timerMutex.Lock()
	defer l.timerMutex.Unlock()
	l.lastFlushTime = time.Now()
	if !l.flushTime.IsZero() {
		l.flushTimer.Stop()
		l.flushTime = time.Time{}
	}
}

func (l *lane) wakeSender() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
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
		l.stopFlushTimer()
		err = l.stream.flush()
	}
	return err
}

// flushBatch holds the lanes on which one reader has queued frames since its
// last read, so that frames that arrived together leave together.
type flushBatch []*lane

// sendFrame is connection.sendFrame without a goroutine switch.
func (b *flushBatch) sendFrame(destination *connection, frame laneFrame) {
	if frame.isDeferred {
		destination.sendFrame(frame)
	} else {
		b.sendFrameNow(destination, frame)
	}
}

// sendFrameNow also flushes a deferred frame, whose reply stays deferred.
func (b *flushBatch) sendFrameNow(destination *connection, frame laneFrame) {
	used := &destination.lanes[frame.laneIndex]
	used.queueFrame(frame)
	if !slices.Contains(*b, used) {
		*b = append(*b, used)
	}
}

// flushLanes does not block: a lane whose socket is full is left to its sender.
func (b *flushBatch) flushLanes() {
	for _, l := range *b {
		l.stopFlushTimer()
		isFlushed := l.stream.tryFlush()
		if !isFlushed {
			l.wakeSender()
		}
	}
	*b = slices.Delete(*b, 0, len(*b))
}
