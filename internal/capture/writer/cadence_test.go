package writer

import (
	"testing"
	"time"

	"decoysplice/internal/capture/record"
)

func TestFlushIsDueFromItsStartUntilItsBatchLeaves(t *testing.T) {
	w := newStoppedWriter()
	stream, idleStream := w.OpenStream(record.NewSessionID()), w.OpenStream(record.NewSessionID())
	expectDue := func(phase string, expected bool) {
		t.Helper()
		if w.IsFlushDue() != expected || stream.IsFlushDue() != expected || idleStream.IsFlushDue() {
			t.Errorf("%s, the writer reports %t, the stream %t and an idle stream %t; expected %t, %[5]t and false",
				phase, w.IsFlushDue(), stream.IsFlushDue(), idleStream.IsFlushDue(), expected)
		}
	}
	stream.AppendWire(make([]byte, 2*maxInteractiveRecordSize))
	stream.StartFlush()
	expectDue("with only a bulk batch", false)
	w.lanes[record.Bulk].takeReadyBatch(time.Now())
	stream.AppendWire([]byte("id\n"))
	expectDue("before the flush", false)
	stream.StartFlush()
	expectDue("during the flush", true)
	w.lanes[record.Interactive].takeReadyBatch(time.Now())
	expectDue("after the flush", false)
}
