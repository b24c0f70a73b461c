package writer

import (
	"context"

	"decoysplice/internal/capture/record"
)

// WriteBatches returns when batches, which the caller has sealed, are durable. Readers
// ignore a batch's further copies, so another process may repeat the call.
func (w *Writer) WriteBatches(ctx context.Context, id record.Lane, batches []record.Batch) error {
	l, completions := w.lanes[id], make([]chan struct{}, len(batches))
	l.mutex.Lock()
	for index, data := range batches {
		queued := l.allocateBatch()
		completions[index] = make(chan struct{})
		queued.data, queued.completion = append(queued.data[:0], data...), completions[index]
		w.backlogBytes.Add(int64(len(data) - record.BatchHeaderSize))
		l.queue = append(l.queue, queued)
	}
	l.mutex.Unlock()
	signal(l.wakeup)
	for _, completion := range completions {
		if err := w.waitClosed(ctx, completion); err != nil {
			return err
		}
	}
	return nil
}
