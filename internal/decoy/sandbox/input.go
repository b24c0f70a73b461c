package sandbox

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// inputWindowSize is the receive window of sshd. A program that does not read
// delays the other channels of its connection only past this many bytes.
const inputWindowSize = 2 << 20

// mergeSizeLimit is the size below which queued chunks are merged, which bounds
// their number.
const mergeSizeLimit = 4 << 10

// inputQueue writes to a program's stdin, in the background once that is full.
type inputQueue struct {
	stdin *os.File // non-blocking
	// closeStdin ends the input.
	closeStdin func()

	mutex       sync.Mutex
	drained     sync.Cond
	pending     [][]byte
	pendingSize int
	isWriting   bool
	isClosed    bool
}

func newInputQueue(stdin *os.File) *inputQueue {
	q := &inputQueue{stdin: stdin, closeStdin: func() { stdin.Close() }}
	q.drained.L = &q.mutex
	return q
}

// push may retain data. It blocks while the window is full, until stdin closes.
func (q *inputQueue) push(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.pendingSize >= inputWindowSize {
		q.drained.Wait()
	}
	if q.isClosed {
		return
	}
	if !q.isWriting {
		useDescriptor(q.stdin, func(descriptor int) {
			size, _ := unix.Write(descriptor, data) // writePending handles the remainder
			data = data[max(size, 0):]
		})
	}
	if len(data) == 0 {
		return
	}
	if last := len(q.pending) - 1; last >= 0 && len(q.pending[last])+len(data) < mergeSizeLimit {
		q.pending[last] = append(q.pending[last], data...)
	} else {
		q.pending = append(q.pending, data[:len(data):len(data)])
	}
	q.pendingSize += len(data)
	if !q.isWriting {
		q.isWriting = true
		go q.writePending()
	}
}

func (q *inputQueue) closeAfterPending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed = true; !q.isWriting {
		q.closeStdin()
	}
}

func (q *inputQueue) writePending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) > 0 {
		data := q.pending[0]
		q.pending[0], q.pending = nil, q.pending[1:]
		q.pendingSize -= len(data)
		q.drained.Signal()
		q.mutex.Unlock()
		_, _ = q.stdin.Write(data) // input is discarded once the program has closed stdin
		q.mutex.Lock()
	}
	q.isWriting = false
	if q.isClosed {
		q.closeStdin()
	}
}
