package link

import (
	"sync"
	"time"

	"decoysplice/internal/protocol"
)

const (
	// halfCloseTimeout bounds the silence of a detached leg after its last input.
	halfCloseTimeout = 10 * time.Second
	// replyTimeout replaces it while a reply is outstanding or a write is blocked, as in a relayed session.
	replyTimeout = 30 * time.Minute
)

// replyTracker follows the exchanges of a detached leg, which has one channel. It is safe for concurrent use.
type replyTracker struct {
	mutex sync.Mutex
	// openCount is the number of open exchanges, and dueCount that of those up to the last submitted one.
	openCount, dueCount int
	isWriting           bool
	activityTime        time.Time
}

func (t *replyTracker) addInput(input protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if input.Flags&(protocol.Continue|protocol.OutOfBand) == 0 && (t.openCount == 0 || !input.Has(protocol.Interactive)) {
		t.openCount++
	}
	if input.Has(protocol.Submit) {
		t.dueCount = t.openCount
	}
	t.activityTime = time.Now()
}

func (t *replyTracker) beginWrite(output protocol.Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if output.Has(protocol.End) {
		t.openCount, t.dueCount = max(t.openCount-1, 0), max(t.dueCount-1, 0)
	}
	t.isWriting, t.activityTime = true, time.Now()
}

func (t *replyTracker) endWrite() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isWriting, t.activityTime = false, time.Now()
}

// getRemainingTime returns how long a half-closed leg still waits for output.
func (t *replyTracker) getRemainingTime() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isWriting || t.dueCount > 0 {
		return replyTimeout - time.Since(t.activityTime)
	}
	return halfCloseTimeout - time.Since(t.activityTime)
}

// waitForOutput returns once the output of a half-closed leg has ended or has timed out.
func (r *relay) waitForOutput() {
	for timeout := r.replies.getRemainingTime(); timeout > 0; timeout = r.replies.getRemainingTime() {
		select {
		case <-r.outputDone:
			return
		case <-r.leg.ctx.Done():
			return
		case <-time.After(min(timeout, halfCloseTimeout)): // The end of a reply shortens the timeout.
		}
	}
}
