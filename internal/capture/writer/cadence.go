package writer

import (
	"slices"

	"decoysplice/internal/capture/record"
)

// A busy writer sends its interactive batches at a fixed spacing. Other messages that the
// same replies wait for can leave with them, which adds no delay and saves their own wakeups.

// SetFlushHandler makes the writer call handle, which must not block, after it has sent an interactive batch.
func (w *Writer) SetFlushHandler(handle func()) { w.flushHandler.Store(&handle) }

// IsFlushDue reports whether an interactive batch is awaited and not sent yet. A call of the flush handler follows then.
func (w *Writer) IsFlushDue() bool {
	l := w.lanes[record.Interactive]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue) > 0 && l.queue[0].due.Load()
}

// IsFlushDue is Writer.IsFlushDue for the batches that have records of the stream.
func (s *Stream) IsFlushDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.pending, func(pending pendingBatch) bool {
		return pending.batch.lane.id == record.Interactive && pending.batch.due.Load() && !pending.batch.submitted.Load()
	})
}
