package decoyhost

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/link"
)

const (
	// reportWindowSize bounds the bytes that the agent has not acknowledged.
	reportWindowSize = max(4<<20, link.MaxActivitySize)
	// reportDelay lets reports share the packets of sessions.
	reportDelay = 20 * time.Millisecond
)

// reportQueue keeps reports until an agent has stored them. It is safe for concurrent use.
type reportQueue struct {
	agentCount atomic.Int32

	mutex   sync.Mutex
	firstID uint64
	frames  []link.Frame
	// size is that of the frames' payloads. It may exceed reportWindowSize once isUnbounded is set.
	size        int
	isUnbounded bool
	// changed is closed and replaced after each change.
	changed chan struct{}
}

func newReportQueue() *reportQueue {
	return &reportQueue{firstID: uint64(rand.Int64()), changed: make(chan struct{})}
}

// forwardQueue moves the values of source to target until ctx has ended and source is empty.
func forwardQueue[T any](ctx context.Context, source <-chan T, target *reportQueue, encode func(T) link.Frame) {
	for ctx.Err() == nil || len(source) > 0 {
		select {
		case value := <-source:
			target.addFrame(encode(value))
		case <-ctx.Done():
		}
	}
}

func (q *reportQueue) notifyLocked() {
	close(q.changed)
	q.changed = make(chan struct{})
}

// addFrame waits while the window is full.
func (q *reportQueue) addFrame(frame link.Frame) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.isUnbounded && q.size+len(frame.Payload) > reportWindowSize {
		changed := q.changed
		q.mutex.Unlock()
		<-changed
		q.mutex.Lock()
	}
	q.frames, q.size = append(q.frames, frame), q.size+len(frame.Payload)
	q.notifyLocked()
}

// removeBound lets the slots of a stopping host finish their reports, which their own limits bound.
func (q *reportQueue) removeBound() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isUnbounded = true
	q.notifyLocked()
}

func (q *reportQueue) getUnacknowledged() savedReports {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return savedReports{FirstID: q.firstID, Frames: slices.Clone(q.frames)}
}

// restore precedes all other calls.
func (q *reportQueue) restore(saved savedReports) {
	q.firstID, q.frames = saved.FirstID, saved.Frames
	for _, frame := range q.frames {
		q.size += len(frame.Payload)
	}
}

func (q *reportQueue) hasAgent() bool { return q.agentCount.Load() > 0 }

// acknowledgeReports ignores the ID of an earlier report, or of another process.
func (q *reportQueue) acknowledgeReports(lastID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for lastID-q.firstID < uint64(len(q.frames)) {
		q.size -= len(q.frames[0].Payload)
		q.frames[0] = link.Frame{}
		q.frames, q.firstID = q.frames[1:], q.firstID+1
	}
	q.notifyLocked()
}

// findReport returns the first report from id on, or else a channel to wait on.
func (q *reportQueue) findReport(id uint64) (link.Report, <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if id = max(id, q.firstID); id-q.firstID < uint64(len(q.frames)) {
		return link.Report{ID: id, Frame: q.frames[id-q.firstID]}, nil
	}
	return link.Report{}, q.changed
}

// sendReports serves one incarnation of the agent until ctx ends. It must follow that one's
// first acknowledgement.
func (q *reportQueue) sendReports(ctx context.Context, control *link.Control) {
	q.agentCount.Add(1)
	defer q.agentCount.Add(-1)
	for nextID := uint64(0); ctx.Err() == nil; {
		report, changed := q.findReport(nextID)
		if changed == nil {
			control.SendWithin(reportDelay, link.FrameReport, report.Encode())
			nextID = report.ID + 1
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (a *agentHandler) handleReportAck(frame link.Frame) error {
	var lastID uint64
	if err := frame.Decode(link.FrameReportAck, &lastID); err != nil {
		return err
	}
	a.host.reports.acknowledgeReports(lastID)
	a.reportStart.Do(func() { a.workers.Go(func() { a.host.reports.sendReports(a.ctx, a.control) }) })
	return nil
}
