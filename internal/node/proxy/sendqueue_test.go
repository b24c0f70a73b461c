package proxy

import (
	"slices"
	"testing"

	"decoysplice/internal/base/testenv"
)

func newTestQueue(t *testing.T, texts ...string) (q *sendQueue, points []releasePoint) {
	q = &sendQueue{withholdsCallbacks: true}
	q.changed.L = &q.mutex
	for _, text := range texts {
		_, err := q.appendData([]byte(text))
		testenv.RequireNoError(t, err)
		q.addDelivery(len(text))
		points = append(points, q.getEnd())
	}
	return q, points
}

func writeReleased(q *sendQueue) (written string, deliveredSize int) {
	for data, size := q.takeChunk(nil, nil); ; data, size = q.takeChunk(data, nil) {
		if written, deliveredSize = written+string(data), deliveredSize+size; data == nil {
			return written, deliveredSize
		}
	}
}

func TestQueueSendsOnlyWhatACommitCovers(t *testing.T) {
	q, points := newTestQueue(t, "first", "second", "third")
	if _, _, needsSender := q.release(points[1]); !needsSender {
		t.Fatal("released bytes have no sender")
	}
	if written, size := writeReleased(q); written != "firstsecond" || size != len(written) || q.isWritten() {
		t.Errorf("the queue wrote %q and delivered %d bytes, expected the first two chunks", written, size)
	}
}

func TestQueueKeepsBytesUntilTheyAreAcknowledged(t *testing.T) {
	q, points := newTestQueue(t, "first", "second", "third")
	q.release(points[1])
	writeReleased(q)
	q.discardAcknowledged(uint64(len("firstsec")))
	if chunks, firstOffset, _ := q.listChunks(); len(chunks) != 2 || string(chunks[0].Data) != "second" || firstOffset != uint64(len("first")) {
		t.Errorf("the queue keeps %q from offset %d, expected the last two chunks", chunks, firstOffset)
	}
}

func TestQueueReportsAnUnkeptPartOfTheHandshake(t *testing.T) {
	q, _ := newTestQueue(t)
	q.keepWritten([]byte("banner"))
	q.keepWritten([]byte("keys"))
	if q.discardAcknowledged(uint64(len("banne"))) || !q.discardAcknowledged(uint64(len("banner"))) {
		t.Error("the queue is complete exactly when the client has acknowledged all but the last write")
	}
}

func TestCallbacksRunInOrderAndNeverAfterALoss(t *testing.T) {
	q, _ := newTestQueue(t)
	var order []int
	add := func(number int) releasePoint {
		point, _ := q.addCallback(func() { order = append(order, number) })
		return point
	}
	release := func(point releasePoint) {
		callbacks, _, _ := q.release(point)
		for _, callback := range callbacks {
			callback()
		}
	}
	first, second, third := add(1), add(2), add(3)
	release(second)
	release(first)
	q.discardCallbacks()
	release(third)
	release(add(4))
	if expected := []int{1, 2, 4}; !slices.Equal(order, expected) {
		t.Errorf("the callbacks ran as %v, expected %v", order, expected)
	}
}
