package decoyhost

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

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
	window *semaphore.Weighted

	mutex   sync.Mutex
	firstID uint64
	frames  []link.Frame
	// added is closed and replaced with each new frame.
	added chan struct{}
}

func newReportQueue() *reportQueue {
	return &reportQueue{window: semaphore.NewWeighted(reportWindowSize), firstID: uint64(rand.Int64()), added: make(chan struct{})}
}

// forwardQueue moves the values of source to target until ctx ends.
func forwardQueue[T any](ctx context.Context, source <-chan T, target *reportQueue, encode func(T) link.Frame) {
	for {
		select {
		case value := <-source:
			target.addFrame(ctx, encode(value))
		case <-ctx.Done():
			return
		}
	}
}

func (q *reportQueue) addFrame(ctx context.Context, frame link.Frame) {
	if q.window.Acquire(ctx, int64(len(frame.Payload))) != nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	close(q.added)
	q.frames, q.added = append(q.frames, frame), make(chan struct{})
}

// acknowledgeReports ignores the ID of an earlier report, or of another process.
func (q *reportQueue) acknowledgeReports(lastID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for lastID-q.firstID < uint64(len(q.frames)) {
		q.window.Release(int64(len(q.frames[0].Payload)))
		q.frames[0] = link.Frame{}
		q.frames, q.firstID = q.frames[1:], q.firstID+1
	}
}

// findReport returns the first report from id on, or else a channel to wait on.
func (q *reportQueue) findReport(id uint64) (link.Report, <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if id = max(id, q.firstID); id-q.firstID < uint64(len(q.frames)) {
		return link.Report{ID: id, Frame: q.frames[id-q.firstID]}, nil
	}
	return link.Report{}, q.added
}

// sendReports serves one incarnation of the agent until ctx ends. It must follow that one's
// first acknowledgement.
func (q *reportQueue) sendReports(ctx context.Context, control *link.Control) {
	for nextID := uint64(0); ctx.Err() == nil; {
		report, added := q.findReport(nextID)
		if added == nil {
			control.SendWithin(reportDelay, link.FrameReport, report.Encode())
			nextID = report.ID + 1
			continue
		}
		select {
		case <-added:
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
