package writer

import (
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
)

const (
	// targetBatchSize is what a 130 MB/s disk writes in about 2 ms. A batch
	// exceeds it by less than one record, or one successor's repetitions.
	targetBatchSize = 256 << 10
	// maxPooledCapacity keeps rare large buffers out of the pool.
	maxPooledCapacity = 4 * targetBatchSize
)

// batch is a pooled buffer of records. Its lane's mutex guards it while it is
// queued. After sealing it is immutable, and all links send the same bytes.
type batch struct {
	lane    *lane
	data    record.Batch
	streams []*Stream
	// number counts the batches of the lane.
	number                   uint64
	creationTime, submitTime time.Time
	// completion is set if the batch was queued sealed, and is closed when it is durable.
	completion chan struct{}
	// due is true once the batch is awaited or has been submitted.
	due       atomic.Bool
	submitted atomic.Bool
	// isDueSoon is true after Stream.ScheduleFlush.
	isDueSoon atomic.Bool
	// urgent is true after Stream.Expedite.
	urgent atomic.Bool
	// hasCommand exempts a bulk batch from its lane's spacing.
	hasCommand atomic.Bool
	// referenceCount counts the lane, until the batch is durable, and each
	// link that has yet to write it.
	referenceCount atomic.Int32
}

// allocateBatch requires the mutex.
func (l *lane) allocateBatch() *batch {
	allocated, ok := l.batchPool.Get().(*batch)
	if !ok {
		allocated = &batch{lane: l}
	}
	allocated.data = record.NewBatch(allocated.data)
	allocated.creationTime, allocated.completion = time.Now(), nil
	l.batchCount++
	allocated.number, l.unfinishedNumbers = l.batchCount, append(l.unfinishedNumbers, l.batchCount)
	allocated.due.Store(false)
	allocated.submitted.Store(false)
	allocated.isDueSoon.Store(false)
	allocated.urgent.Store(false)
	allocated.hasCommand.Store(false)
	allocated.referenceCount.Store(1)
	return allocated
}

func (b *batch) isFull() bool { return len(b.data) >= targetBatchSize || b.completion != nil }

// getFlushTime returns when the batch is submitted although nobody awaits it.
func (b *batch) getFlushTime() time.Time {
	if b.isDueSoon.Load() {
		return b.creationTime.Add(scheduledFlushDelay)
	}
	return b.creationTime.Add(lazyFlushDelay)
}

func (b *batch) release() {
	if b.referenceCount.Add(-1) == 0 && cap(b.data) <= maxPooledCapacity {
		clear(b.streams)
		b.streams = b.streams[:0]
		b.lane.batchPool.Put(b)
	}
}
