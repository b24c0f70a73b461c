package shell

import (
	"io"
	"sync"
	"time"
)

const (
	// pauseSize is the unread input at which a channel is paused, until half of it is read.
	pauseSize = 3 << 20
	// MaxUnreadInputSize is that at which a decoy takes no input on any channel. Only a
	// replay, which ignores pauses, exceeds pauseSize by more than a window and what is in transit.
	MaxUnreadInputSize = 10 << 20
	// stallTimeout is how long a write may delay the input of other channels.
	stallTimeout = 200 * time.Millisecond
	// mergeSizeLimit is the size below which queued chunks are merged, which bounds their number.
	mergeSizeLimit = 4 << 10
)

// InputQueue writes to a program's stdin, in the background once that is full.
type InputQueue struct {
	// TryWrite, if not nil, writes a prefix of data without blocking.
	TryWrite func(data []byte) (size int)

	stdin       io.Writer
	credits     *OutputCredits
	sendEOF     func()
	reportPause func(isPaused bool)

	mutex                       sync.Mutex
	drained                     sync.Cond
	pending                     [][]byte
	pendingSize                 int
	isWriting, hasEOF, isPaused bool
	// hasStalled is set once a write has exceeded stallTimeout.
	hasStalled bool
}

// NewInputQueue returns a queue that ends the input by calling sendEOF, and calls
// reportPause to send protocol.NewInputPause.
func NewInputQueue(stdin io.Writer, credits *OutputCredits, sendEOF func(), reportPause func(isPaused bool)) *InputQueue {
	q := &InputQueue{stdin: stdin, credits: credits, sendEOF: sendEOF, reportPause: reportPause}
	q.drained.L = &q.mutex
	return q
}

// Push may retain data. It blocks at MaxUnreadInputSize, until stdin is read or closed.
func (q *InputQueue) Push(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waitForCapacity()
	if q.hasEOF {
		return
	}
	if !q.isWriting && q.TryWrite != nil {
		data = data[q.TryWrite(data):]
	}
	if len(data) == 0 {
		return
	}
	if last := len(q.pending) - 1; last >= 0 && len(q.pending[last])+len(data) < mergeSizeLimit {
		q.pending[last] = append(q.pending[last], data...)
	} else {
		q.pending = append(q.pending, data[:len(data):len(data)])
	}
	if q.pendingSize += len(data); q.pendingSize > pauseSize && !q.isPaused {
		q.isPaused = true
		go q.pauseUntilRead()
	}
	if q.isWriting {
		return
	}
	q.isWriting = true
	go q.writePending()
	if q.TryWrite == nil {
		q.waitForWrite()
	}
}

func (q *InputQueue) waitForCapacity() {
	if q.pendingSize < MaxUnreadInputSize {
		return
	}
	defer q.credits.WaiveCredits()()
	for q.pendingSize >= MaxUnreadInputSize {
		q.drained.Wait()
	}
}

// waitForWrite keeps the order of input among channels, until this one stalls.
func (q *InputQueue) waitForWrite() {
	defer time.AfterFunc(stallTimeout, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.hasStalled = true
		q.drained.Broadcast()
	}).Stop()
	for q.isWriting && !q.hasStalled {
		q.drained.Wait()
	}
}

func (q *InputQueue) pauseUntilRead() {
	for isPaused := true; isPaused; {
		q.reportPause(true)
		q.waitWhile(func() bool { return q.pendingSize > pauseSize/2 })
		q.reportPause(false)
		q.mutex.Lock()
		q.isPaused = q.pendingSize > pauseSize
		isPaused = q.isPaused
		q.mutex.Unlock()
	}
}

func (q *InputQueue) waitWhile(condition func() bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for condition() {
		q.drained.Wait()
	}
}

// PushEOF ends the input behind the queued data.
func (q *InputQueue) PushEOF() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasEOF = true; !q.isWriting {
		q.sendEOF()
	}
}

// IsDrained reports whether all input has been written or discarded.
func (q *InputQueue) IsDrained() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !q.isWriting
}

// WaitUntilDrained returns once IsDrained is true. sshd answers a close only then, so
// max_sessions bounds the closed channels that hold input.
func (q *InputQueue) WaitUntilDrained() { q.waitWhile(func() bool { return q.isWriting }) }

func (q *InputQueue) writePending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 {
		data := q.pending[0]
		q.pending[0], q.pending = nil, q.pending[1:]
		q.pendingSize -= len(data)
		q.drained.Broadcast()
		q.mutex.Unlock()
		_, _ = q.stdin.Write(data) // input is discarded once the program has closed stdin
		q.mutex.Lock()
	}
	q.isWriting = false
	q.drained.Broadcast()
	if q.hasEOF {
		q.sendEOF()
	}
}
