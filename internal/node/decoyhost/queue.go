package decoyhost

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol/event"
)

const (
	// reportWindowSize bounds the bytes that the agent has not acknowledged.
	reportWindowSize = max(4<<20, link.MaxActivitySize)
	// reportDelay lets reports share the packets of sessions.
	reportDelay = 20 * time.Millisecond
	// storedReportSize and storedReportAge bound the acknowledged reports that are kept for an agent that loses its disk.
	storedReportSize, storedReportAge = 4 << 20, time.Hour
)

// reportQueue keeps reports until an agent has stored them. It is safe for concurrent use.
type reportQueue struct {
	agentCount atomic.Int32

	mutex sync.Mutex
	// initialID is the first value of firstID.
	initialID, firstID uint64
	frames             []link.Frame
	// size is that of the frames' payloads. It may exceed reportWindowSize once isUnbounded is set.
	size        int
	isUnbounded bool
	// changed is closed and replaced after each change.
	changed chan struct{}
	// stored holds the latest acknowledged reports of programs and files, and storedSize is that of their payloads.
	stored     []storedReport
	storedSize int
	// sentEnds has, for each earlier incarnation of the agent, the ID before which it may have got all reports.
	sentEnds []uint64
	hasSent  bool
}

type storedReport struct {
	link.Report
	ackTime time.Time
}

func newReportQueue() *reportQueue {
	id := uint64(rand.Int64())
	return &reportQueue{initialID: id, firstID: id, changed: make(chan struct{})}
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
	q.initialID, q.firstID, q.frames = saved.FirstID, saved.FirstID, saved.Frames
	q.sentEnds = []uint64{q.firstID + uint64(len(q.frames))}
	for _, frame := range q.frames {
		q.size += len(frame.Payload)
	}
}

// beginIncarnation takes the first acknowledgement of an incarnation. It returns the stored reports that this one
// lacks, and the value of sentEnds for it.
func (q *reportQueue) beginIncarnation(lastID uint64) (lacking []link.Report, sentEnds []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isKnownID := lastID-q.initialID < q.firstID-q.initialID
	for _, report := range q.stored {
		if (!isKnownID || report.ID > lastID) && time.Since(report.ackTime) < storedReportAge {
			lacking = append(lacking, report.Report)
		}
	}
	if q.hasSent {
		q.sentEnds = append(q.sentEnds, q.firstID+uint64(len(q.frames)))
	}
	q.hasSent = true
	return lacking, slices.Clone(q.sentEnds)
}

// identifyReport gives a program or a file the event.ReportID by which readers drop its repetitions.
func identifyReport(report link.Report, sentEnds []uint64) link.Report {
	if report.Type == link.FrameActivity {
		index, _ := slices.BinarySearch(sentEnds, report.ID+1)
		report.Payload = event.AppendReportID(report.Payload, event.ReportID{Number: report.ID, RepeatCount: len(sentEnds) - index})
	}
	return report
}

func (q *reportQueue) hasAgent() bool { return q.agentCount.Load() > 0 }

// acknowledgeReports ignores the ID of an earlier report, or of another process.
func (q *reportQueue) acknowledgeReports(lastID uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for lastID-q.firstID < uint64(len(q.frames)) {
		q.size -= len(q.frames[0].Payload)
		if frame := q.frames[0]; frame.Type == link.FrameActivity {
			q.stored, q.storedSize = append(q.stored, storedReport{Report: link.Report{ID: q.firstID, Frame: frame}, ackTime: time.Now()}), q.storedSize+len(frame.Payload)
		}
		q.frames[0] = link.Frame{}
		q.frames, q.firstID = q.frames[1:], q.firstID+1
	}
	for q.storedSize > storedReportSize {
		q.storedSize -= len(q.stored[0].Payload)
		q.stored[0], q.stored = storedReport{}, q.stored[1:]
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
// first acknowledgement, which is lastID.
func (q *reportQueue) sendReports(ctx context.Context, control *link.Control, lastID uint64) {
	q.agentCount.Add(1)
	defer q.agentCount.Add(-1)
	lacking, sentEnds := q.beginIncarnation(lastID)
	sendReport := func(report link.Report) {
		control.SendWithin(reportDelay, link.FrameReport, identifyReport(report, sentEnds).Encode())
	}
	for _, report := range lacking {
		sendReport(report)
	}
	for nextID := uint64(0); ctx.Err() == nil; {
		report, changed := q.findReport(nextID)
		if changed == nil {
			sendReport(report)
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
	a.reportStart.Do(func() { a.workers.Go(func() { a.host.reports.sendReports(a.ctx, a.control, lastID) }) })
	return nil
}
