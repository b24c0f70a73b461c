package shell

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// inputWindowSize is the receive window of sshd. Past it, a program that does not
	// read delays the other channels of its connection, but only for stallTimeout.
	inputWindowSize = 2 << 20
	stallTimeout    = 200 * time.Millisecond
	// pausedQueueSize also holds what is in transit when the channel's input is paused.
	pausedQueueSize = 12 << 20
	// mergeSizeLimit is the size below which queued chunks are merged, which bounds their number.
	mergeSizeLimit = 4 << 10
)

// These bound the memory of paused and of closed channels, which no other limit covers.
var pausedQueues, closingQueues = semaphore.NewWeighted(32), semaphore.NewWeighted(64)

// InputQueue writes to a program's stdin, in the background once that is full.
type InputQueue struct {
	// TryWrite, if not nil, writes a prefix of data without blocking.
	TryWrite func(data []byte) (size int)
	// ReportPause is nil if the input is never paused.
	ReportPause func(isPaused bool)

	stdin   io.WriteCloser
	sendEOF func()

	mutex                       sync.Mutex
	drained                     sync.Cond
	pending                     [][]byte
	pendingSize                 int
	isWriting, hasEOF, isPaused bool
	// finishClose is not nil while Close awaits the end of writing.
	finishClose func()
}

// NewInputQueue returns a queue that ends the input by calling sendEOF.
func NewInputQueue(stdin io.WriteCloser, sendEOF func()) *InputQueue {
	q := &InputQueue{stdin: stdin, sendEOF: sendEOF}
	q.drained.L = &q.mutex
	return q
}

// Push may retain data. It blocks while the queue is full, until stdin closes.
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
	if q.pendingSize += len(data); q.isWriting {
		return
	}
	q.isWriting = true
	go q.writePending()
	if q.TryWrite == nil { // keeps the order among channels, unless this one stalls
		q.waitWhile(func() bool { return q.isWriting })
	}
}

func (q *InputQueue) waitForCapacity() {
	for q.pendingSize >= pausedQueueSize || q.pendingSize >= inputWindowSize && !q.isPaused {
		size := q.pendingSize
		isStalled := q.waitWhile(func() bool { return q.pendingSize == size })
		if isStalled && !q.isPaused && q.ReportPause != nil && pausedQueues.TryAcquire(1) {
			q.isPaused = true
			go q.pauseUntilDrained()
		}
	}
}

// waitWhile returns once condition is false, or after stallTimeout.
func (q *InputQueue) waitWhile(condition func() bool) (hasTimedOut bool) {
	isExpired := false
	defer time.AfterFunc(stallTimeout, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		isExpired = true
		q.drained.Broadcast()
	}).Stop()
	for condition() && !isExpired {
		q.drained.Wait()
	}
	return condition()
}

func (q *InputQueue) pauseUntilDrained() {
	defer pausedQueues.Release(1)
	for isPaused := true; isPaused; {
		q.ReportPause(true)
		q.mutex.Lock()
		for renewalTime := time.Now().Add(InputPauseTime / 4); isPaused && time.Now().Before(renewalTime); {
			isPaused = q.waitWhile(func() bool { return q.pendingSize >= inputWindowSize/2 })
		}
		q.isPaused = isPaused
		q.mutex.Unlock()
	}
	q.ReportPause(false)
}

// PushEOF ends the input behind the queued data.
func (q *InputQueue) PushEOF() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.hasEOF = true; !q.isWriting {
		q.sendEOF()
	}
}

// Close closes stdin behind the queued data, as sshd does, or when ctx ends.
func (q *InputQueue) Close(ctx context.Context) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.finishClose != nil:
	case q.isWriting && closingQueues.TryAcquire(1):
		ctx, q.finishClose = context.WithCancel(ctx)
		context.AfterFunc(ctx, func() {
			q.stdin.Close()
			closingQueues.Release(1)
		})
	default:
		q.stdin.Close()
	}
}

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
	if q.finishClose != nil {
		q.finishClose()
	}
}
