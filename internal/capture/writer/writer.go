// Package writer appends sessions' records to the capture log.
//
// A Stream copies each record into the open batch of a lane. The lane's
// goroutine seals the batch when it is full, awaited or old, and sends it to
// two machines as its replica.Tracker decides. A link carries it to one node.
// Each writer is the only source of its streams, so there is no consensus.
package writer

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/cluster/config"
)

// Limits on the bytes that are appended but not durable. Stream.WaitCapacity
// enforces them.
const (
	streamBacklogLimit = 4 << 20
	// Above softBacklogLimit in total, a stream's limit is reducedStreamBacklogLimit,
	// which stops uploads and still admits keystrokes.
	softBacklogLimit          = 32 << 20
	reducedStreamBacklogLimit = 16 << 10
	hardBacklogLimit          = 128 << 20
)

// ErrClosed reports that the writer was closed while a caller waited.
var ErrClosed = errors.New("the capture writer is closed")

// Options configures a Writer.
type Options struct {
	// Machine is the writer's. If it has a node, the subset of Nodes to use starts there.
	Machine string
	// Position, from 0 to 1, selects the subset otherwise. Writers at evenly
	// spaced positions load all nodes equally.
	Position float64
	// KeepsNodes is as in replica.Options. It suits WriteBatches, whose series do not follow the nodes.
	KeepsNodes bool
	// TLS is a client configuration for pki.RoleCapture.
	TLS   *tls.Config
	Nodes []config.Capture
}

// Writer replicates streams of records. It is safe for concurrent use.
type Writer struct {
	machine    string
	position   float64
	keepsNodes bool
	tls        *tls.Config
	lanes      [record.LaneCount]*lane
	throttle   throttle
	done       <-chan struct{}
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	outputLimiter outputLimiter
	flushHandler  atomic.Pointer[func()]

	backlogBytes, durableBytes, sentBytes, batchCount atomic.Int64
	interactiveCount, squaredLatencySum               atomic.Int64
	// progress, if not nil, is closed when the next batch becomes durable.
	progress atomic.Pointer[chan struct{}]
}

// Statistics holds a writer's counters.
type Statistics struct {
	// BacklogBytes is the size of the records that are not yet durable.
	BacklogBytes int64
	// BatchCount and DurableBytes count durable batches.
	BatchCount, DurableBytes int64
	// SentBytes counts all copies. It is twice DurableBytes if nothing was resent.
	SentBytes int64
	// SquaredLatencySum adds up the squared microseconds from submission to
	// durability of InteractiveCount interactive batches.
	SquaredLatencySum int64
	InteractiveCount  int64
}

// New returns a writer that connects to its nodes in the background.
func New(options Options) *Writer {
	ctx, cancel := context.WithCancel(context.Background())
	w := &Writer{machine: options.Machine, position: options.Position, keepsNodes: options.KeepsNodes, tls: options.TLS, done: ctx.Done(), cancel: cancel}
	for id := range record.LaneCount {
		w.lanes[id] = newLane(ctx, w, id)
	}
	w.SetNodes(options.Nodes)
	for _, lane := range w.lanes {
		w.goroutines.Go(lane.run)
	}
	return w
}

// SetNodes replaces the list of capture nodes. It does not block.
func (w *Writer) SetNodes(nodes []config.Capture) {
	ring := replica.NewRing(nodes)
	for _, lane := range w.lanes {
		lane.nextRing.Store(&ring)
		signal(lane.wakeup)
	}
}

// Available reports whether two machines accept writes. If they refuse only
// bulk, it is true until that backlog blocks every stream.
func (w *Writer) Available() bool {
	return w.lanes[record.Interactive].available.Load() &&
		(w.lanes[record.Bulk].available.Load() || w.backlogBytes.Load() < hardBacklogLimit)
}

// GetStatistics returns the current counters.
func (w *Writer) GetStatistics() Statistics {
	return Statistics{
		BacklogBytes: w.backlogBytes.Load(),
		BatchCount:   w.batchCount.Load(),
		DurableBytes: w.durableBytes.Load(),
		SentBytes:    w.sentBytes.Load(),

		SquaredLatencySum: w.squaredLatencySum.Load(),
		InteractiveCount:  w.interactiveCount.Load(),
	}
}

// Flush waits until the backlog is empty. Call it after the last append and
// before Close.
func (w *Writer) Flush(ctx context.Context) error { return w.waitBacklogBelow(ctx, 1) }

// Close stops the writer. Records that are not durable may be lost: their
// waiters get ErrClosed and their callbacks are never called.
func (w *Writer) Close() {
	w.cancel()
	w.goroutines.Wait()
}

func (w *Writer) waitBacklogBelow(ctx context.Context, limit int64) error {
	for w.backlogBytes.Load() >= limit {
		created := make(chan struct{})
		w.progress.CompareAndSwap(nil, &created)
		// The second check of the backlog closes the race with reportDurable.
		if progress := w.progress.Load(); progress != nil && w.backlogBytes.Load() >= limit {
			if err := w.waitClosed(ctx, *progress); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *Writer) reportDurable(batchSize int) {
	w.batchCount.Add(1)
	w.durableBytes.Add(int64(batchSize))
	w.backlogBytes.Add(int64(record.BatchHeaderSize - batchSize))
	if progress := w.progress.Swap(nil); progress != nil {
		close(*progress)
	}
}

func (w *Writer) waitClosed(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-w.done:
		return ErrClosed
	}
}

// signal wakes the receiver of a channel of capacity 1 without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
