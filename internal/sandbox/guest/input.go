package guest

import (
	"io"
	"sync"
)

// inputWindowSize is the receive window of sshd. A program that does not read
// delays the other channels of its connection only past this many bytes.
const inputWindowSize = 2 << 20

// inputQueue writes to a program's stdin in the background.
type inputQueue struct {
	stdin io.WriteCloser

	mutex     sync.Mutex
	drained   sync.Cond
	pending   []byte
	spare     []byte // an empty buffer to swap with pending
	isWriting bool
	isClosed  bool
}

func newInputQueue(stdin io.WriteCloser) *inputQueue {
	q := &inputQueue{stdin: stdin}
	q.drained.L = &q.mutex
	return q
}

// push blocks while the window is full. Closing stdin unblocks it.
func (q *inputQueue) push(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) >= inputWindowSize {
		q.drained.Wait()
	}
	if !q.isClosed {
		q.pending = append(q.pending, data...)
		q.startWriter()
	}
}

func (q *inputQueue) closeAfterPending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.startWriter()
}

func (q *inputQueue) startWriter() {
	if !q.isWriting {
		q.isWriting = true
		go q.writePending()
	}
}

func (q *inputQueue) writePending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 {
		data := q.pending
		q.pending = q.spare
		q.drained.Signal()
		q.mutex.Unlock()
		_, _ = q.stdin.Write(data) // input is discarded once the program has closed stdin
		q.mutex.Lock()
		q.spare = data[:0]
	}
	q.isWriting = false
	if q.isClosed {
		q.stdin.Close()
	}
}
