package proxy

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/dataplane/gate"
)

// unwrittenOutputLimit blocks an adapter's writes. The machine's window is far
// smaller, so only the replies of an adapter to a peer that does not read reach it.
const unwrittenOutputLimit = 8 << 20

// sendQueue holds what the attacker must not receive before the next commit: bytes, and the
// callbacks that let ACKs pass. It keeps the bytes until the attacker has acknowledged them.
type sendQueue struct {
	// isCommitDue is set once something waits for a commit.
	isCommitDue atomic.Bool

	mutex   sync.Mutex
	changed sync.Cond
	// chunks starts at offset firstOffset of the output, and its first writtenCount are written.
	chunks       []gate.Chunk
	writtenCount int
	// The offsets are in ascending order.
	firstOffset, writtenOffset, releasedOffset, endOffset uint64
	// waitStartTime is when the byte at releasedOffset began to wait.
	waitStartTime time.Time
	// deliveries lists the outputs of the machine whose bytes are not all written.
	deliveries []delivery
	hasSender  bool
	err        error

	// callbacks starts at number firstCallback.
	callbacks     []func()
	firstCallback uint64
	// withholdsCallbacks is set while a durable record does not suffice for a callback.
	withholdsCallbacks bool
}

// delivery is messages with a total Size of size, whose bytes precede endOffset.
type delivery struct {
	endOffset uint64
	size      int
}

// releasePoint is a prefix of a sendQueue.
type releasePoint struct{ offset, callbackCount uint64 }

func (q *sendQueue) getEnd() releasePoint {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getEndLocked()
}

func (q *sendQueue) getEndLocked() releasePoint {
	return releasePoint{q.endOffset, q.firstCallback + uint64(len(q.callbacks))}
}

// keepWritten takes the place of append for data that was written at once. Only the last such write is kept.
func (q *sendQueue) keepWritten(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.chunks, q.writtenCount, q.firstOffset = append(q.chunks[:0], gate.Chunk{Data: bytes.Clone(data)}), 1, q.endOffset
	q.endOffset += uint64(len(data))
	q.writtenOffset, q.releasedOffset = q.endOffset, q.endOffset
}

// appendData reports whether data is the only output that waits.
func (q *sendQueue) appendData(data []byte) (isFirst bool, _ error) {
	chunk := gate.Chunk{Data: bytes.Clone(data)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.err == nil && q.endOffset-q.writtenOffset > unwrittenOutputLimit {
		q.changed.Wait()
	}
	if q.err != nil {
		return false, q.err
	}
	if isFirst = q.releasedOffset == q.endOffset; isFirst {
		q.waitStartTime = time.Now()
	}
	q.chunks, q.endOffset = append(q.chunks, chunk), q.endOffset+uint64(len(data))
	return isFirst, nil
}

// addDelivery reports false, and adds nothing, if no byte remains to be written.
func (q *sendQueue) addDelivery(size int) (isAdded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isWrittenLocked() {
		return false
	}
	q.deliveries = append(q.deliveries, delivery{q.endOffset, size})
	return true
}

func (q *sendQueue) isWritten() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isWrittenLocked()
}

func (q *sendQueue) isWrittenLocked() bool { return q.writtenOffset == q.endOffset || q.err != nil }

// waitUntilWritten also returns after an error.
func (q *sendQueue) waitUntilWritten() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for !q.isWrittenLocked() {
		q.changed.Wait()
	}
	return q.err
}

// addCallback reports whether the caller must release the result itself, once its records are durable.
func (q *sendQueue) addCallback(callback func()) (_ releasePoint, needsRelease bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.callbacks = append(q.callbacks, callback)
	return releasePoint{callbackCount: q.getEndLocked().callbackCount}, !q.withholdsCallbacks
}

// withholdCallbacks returns the callbacks so far.
func (q *sendQueue) withholdCallbacks(isWithheld bool) releasePoint {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.withholdsCallbacks = isWithheld
	return releasePoint{callbackCount: q.getEndLocked().callbackCount}
}

// hasCallbacksAfter reports whether one that follows point is withheld.
func (q *sendQueue) hasCallbacksAfter(callbackCount uint64) (hasCallbacks, isWithheld bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getEndLocked().callbackCount > callbackCount, q.withholdsCallbacks
}

// discardCallbacks follows the loss of the session. Later ones wait only for the log.
func (q *sendQueue) discardCallbacks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.firstCallback, q.callbacks, q.withholdsCallbacks = q.getEndLocked().callbackCount, nil, false
}

// release returns the callbacks that point covers, and how long its bytes have waited, or 0.
// If needsSender, the caller must arrange for the calls of takeChunk.
func (q *sendQueue) release(point releasePoint) (callbacks []func(), wait time.Duration, needsSender bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if point.callbackCount > q.firstCallback {
		count := point.callbackCount - q.firstCallback
		callbacks, q.callbacks, q.firstCallback = q.callbacks[:count:count], q.callbacks[count:], point.callbackCount
	}
	if point.offset > q.releasedOffset && q.err == nil {
		now := time.Now()
		q.releasedOffset, wait, q.waitStartTime = point.offset, now.Sub(q.waitStartTime), now
		needsSender, q.hasSender = !q.hasSender, true
	}
	return callbacks, wait, needsSender
}

func (q *sendQueue) isReleased() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.releasedOffset == q.endOffset
}

// takeChunk reports the result of the previous one's write, if any. It returns the size of the
// deliveries that are complete. The sender ends when next is nil.
func (q *sendQueue) takeChunk(previous []byte, err error) (next []byte, deliveredSize int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if previous != nil {
		q.writtenOffset, q.writtenCount = q.writtenOffset+uint64(len(previous)), q.writtenCount+1
		q.setErrorLocked(err)
	}
	q.deliveries = slices.DeleteFunc(q.deliveries, func(pending delivery) bool {
		isComplete := pending.endOffset <= q.writtenOffset || q.err != nil
		if isComplete {
			deliveredSize += pending.size
		}
		return isComplete
	})
	if q.hasSender = q.writtenOffset < q.releasedOffset && q.err == nil; q.hasSender {
		next = q.chunks[q.writtenCount].Data
	}
	return next, deliveredSize
}

func (q *sendQueue) setErrorLocked(err error) {
	if q.err == nil {
		q.err = err
	}
	q.changed.Broadcast()
}

// close discards the bytes that are not written.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.setErrorLocked(net.ErrClosed)
}

// getSize returns that of all chunks.
func (q *sendQueue) getSize() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int(q.endOffset - q.firstOffset)
}

// getRetainedSize returns the size of the chunks that are written, and the offset after them.
func (q *sendQueue) getRetainedSize() (size int, writtenOffset uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int(q.writtenOffset - q.firstOffset), q.writtenOffset
}

// discardAcknowledged frees the chunks before offset. It reports false if earlier ones were not kept.
func (q *sendQueue) discardAcknowledged(offset uint64) (isComplete bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for ; count < q.writtenCount && q.firstOffset+uint64(len(q.chunks[count].Data)) <= offset; count++ {
		q.firstOffset += uint64(len(q.chunks[count].Data))
	}
	q.chunks, q.writtenCount = slices.Delete(q.chunks, 0, count), q.writtenCount-count
	return offset >= q.firstOffset
}

// listChunks returns the kept chunks, which stay valid until discardAcknowledged.
func (q *sendQueue) listChunks() (chunks []gate.Chunk, firstOffset, endOffset uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.chunks, q.firstOffset, q.endOffset
}

// restoreChunks takes the output of a former owner, which the socket has.
func (q *sendQueue) restoreChunks(chunks []gate.Chunk) {
	for _, chunk := range chunks {
		q.endOffset += uint64(len(chunk.Data))
	}
	q.chunks, q.writtenCount, q.writtenOffset, q.releasedOffset = chunks, len(chunks), q.endOffset, q.endOffset
}
