package writer

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/cluster/config"
)

const (
	// lazyFlushDelay is how long a batch that nobody awaits stays open.
	lazyFlushDelay = 50 * time.Millisecond
	// scheduledFlushDelay exceeds the time in which an emulator answers most inputs.
	scheduledFlushDelay = 2 * time.Millisecond
	// pipelineDepth is the number of batches in flight at which a batch that is
	// not full stays open and collects more records.
	pipelineDepth = 8
	// Batches that are not full are also spaced by flushSpacing on average, with
	// bursts of pipelineDepth.
	flushSpacing = time.Millisecond
	// sharedFlushSpacing replaces it after a batch of several sessions. Only a busy
	// proxy is spaced by it, and a lone client in lockstep gains nothing from waiting.
	sharedFlushSpacing = 2 * time.Millisecond
	// bulkFlushSpacing replaces it on the bulk lane. Uploads are pipelined, so
	// they trade this delay for fewer syncs.
	bulkFlushSpacing = 4 * time.Millisecond
	// maxSpacingFactor limits how far latency raises flushSpacing and bulkFlushSpacing.
	maxSpacingFactor = 4
	// maxLatencySample keeps one pause from dominating Statistics.SquaredLatencySum.
	maxLatencySample = 50 * time.Millisecond
	// maxInFlightBytes limits the batches in flight, and so the socket queues.
	maxInFlightBytes = 4 << 20
	linkEventLimit   = 64
)

// lane batches and replicates one class of traffic over its own connections.
type lane struct {
	ctx       context.Context
	writer    *Writer
	id        record.Lane
	wakeup    chan struct{}
	events    chan linkEvent
	nextRing  atomic.Pointer[replica.Ring]
	available atomic.Bool
	batchPool sync.Pool

	mutex sync.Mutex
	// queue holds the batches that are not yet submitted. All but the last are full.
	queue []*batch
	// unfinishedNumbers has those of the batches that are not durable, in order.
	unfinishedNumbers []uint64
	batchCount        uint64

	// stateMutex guards the rest. It is taken before the mutex of a stream.
	stateMutex sync.Mutex
	timer      *time.Timer
	tracker    *replica.Tracker[*batch]
	// nextFlushTime is the earliest time that flushSpacing allows.
	nextFlushTime time.Time
	ring          replica.Ring
	links         map[string]*link
	nextIDs       map[[replica.CopyCount]string]record.BatchID
	durableIDs    record.BatchSet
	nextSeries    uint64
}

func newLane(ctx context.Context, writer *Writer, id record.Lane) *lane {
	l := &lane{
		ctx:     ctx,
		timer:   time.NewTimer(0),
		writer:  writer,
		id:      id,
		wakeup:  make(chan struct{}, 1),
		events:  make(chan linkEvent, linkEventLimit),
		links:   make(map[string]*link),
		nextIDs: make(map[[replica.CopyCount]string]record.BatchID),

		nextSeries: rand.Uint64(),
	}
	l.tracker = replica.NewTracker(l, replica.Options{Machine: writer.machine, IsInteractive: id == record.Interactive, KeepsNodes: writer.keepsNodes})
	return l
}

// appendRecords copies entries, each followed by suffix, into one batch and returns that batch.
// The caller holds the mutex of stream.
func (l *lane) appendRecords(stream *Stream, suffix []byte, entries ...record.Record) *batch {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasEmpty := len(l.queue) == 0
	if wasEmpty || l.queue[len(l.queue)-1].isFull() {
		l.queue = append(l.queue, l.allocateBatch())
	}
	open := l.queue[len(l.queue)-1]
	for _, entry := range entries {
		open.data = record.Append(open.data, entry, suffix...)
	}
	if stream.findPendingLocked(open) < 0 {
		open.streams = append(open.streams, stream)
	}
	if wasEmpty || open.isFull() {
		signal(l.wakeup)
	}
	return open
}

func (l *lane) run() {
	for l.ctx.Err() == nil {
		select {
		case <-l.ctx.Done():
		case <-l.wakeup:
		case <-l.timer.C:
		}
		l.stateMutex.Lock()
		l.advanceLocked()
		l.stateMutex.Unlock()
	}
}

// tryAdvance handles the queued events in the caller's goroutine, which saves a
// thread wakeup. If the lane is busy, it leaves them to run.
func (l *lane) tryAdvance() {
	if !l.stateMutex.TryLock() {
		signal(l.wakeup)
		return
	}
	defer l.stateMutex.Unlock()
	l.advanceLocked()
}

func (l *lane) advanceLocked() {
	if l.ctx.Err() != nil {
		l.available.Store(false)
		return
	}
	// Queued acknowledgements come first, or their nodes would seem stalled.
	for range len(l.events) {
		l.handleEvent(l.ctx, <-l.events)
	}
	if ring := l.nextRing.Swap(nil); ring != nil {
		l.ring = *ring
		l.updateLinks(l.ctx)
	}
	now := time.Now()
	deadline := l.submitBatches(now)
	l.tracker.Hedge(func(sent *batch) bool { return sent.urgent.Load() }, now)
	if resend := l.tracker.Advance(now); !resend.IsZero() && (deadline.IsZero() || resend.Before(deadline)) {
		deadline = resend
	}
	if deadline.IsZero() {
		l.timer.Stop()
	} else {
		l.timer.Reset(deadline.Sub(now))
	}
}

// submitBatches submits the queued batches that are ready. It returns when the
// open batch must be flushed, or zero if only an event can make one ready.
func (l *lane) submitBatches(now time.Time) time.Time {
	for l.tracker.Available() {
		ready, deadline := l.takeReadyBatch(now)
		if ready == nil {
			return deadline
		}
		l.tracker.Submit(ready, len(ready.data), now)
		if handle := l.writer.flushHandler.Load(); handle != nil && l.id == record.Interactive {
			(*handle)()
		}
	}
	return time.Time{}
}

func (l *lane) takeReadyBatch(now time.Time) (ready *batch, deadline time.Time) {
	batchCount, byteCount := l.tracker.CountInFlight()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.queue) == 0 || byteCount >= maxInFlightBytes {
		return nil, time.Time{}
	}
	oldest := l.queue[0]
	if !oldest.isFull() && !oldest.urgent.Load() {
		if batchCount >= pipelineDepth {
			return nil, time.Time{}
		}
		if flushTime := oldest.getFlushTime(); !oldest.due.Load() && now.Before(flushTime) {
			return nil, flushTime
		}
		if now.Before(l.nextFlushTime) && !oldest.hasCommand.Load() {
			return nil, l.nextFlushTime
		}
	}
	spacing := computeSpacing(l.id, l.tracker.GetTypicalLatency())
	if len(oldest.streams) > 1 {
		spacing = max(spacing, sharedFlushSpacing)
	}
	l.nextFlushTime = now.Add(min(max(l.nextFlushTime.Sub(now), -pipelineDepth*spacing), 0) + spacing)
	oldest.submitTime = now
	oldest.due.Store(true)
	oldest.submitted.Store(true)
	l.queue = slices.Delete(l.queue, 0, 1)
	return oldest, time.Time{}
}

// computeSpacing sends fewer batches where each takes long anyway, which also
// relieves a network that is slow because of its packet rate.
func computeSpacing(id record.Lane, latency time.Duration) time.Duration {
	if id == record.Bulk {
		return min(max(maxSpacingFactor*latency, bulkFlushSpacing), maxSpacingFactor*bulkFlushSpacing)
	}
	return min(max(latency/2, flushSpacing), maxSpacingFactor*flushSpacing)
}

// Seal implements replica.Effects.
func (l *lane) Seal(sealed *batch, nodes [replica.CopyCount]string) {
	if sealed.completion != nil {
		return
	}
	id, ok := l.nextIDs[nodes]
	if !ok {
		id.Series = l.nextSeries
		l.nextSeries++
	}
	sealed.data.Seal(id)
	id.Number++
	l.nextIDs[nodes] = id
}

// Send implements replica.Effects.
func (l *lane) Send(sent *batch, node string) {
	l.writer.sentBytes.Add(int64(len(sent.data)))
	l.links[node].connection.enqueue(sent)
}

// Complete implements replica.Effects.
func (l *lane) Complete(durable *batch) {
	l.durableIDs.Add(durable.data.ID())
	if l.id == record.Interactive {
		l.writer.interactiveCount.Add(1)
		latency := min(time.Since(durable.submitTime), maxLatencySample).Microseconds()
		l.writer.squaredLatencySum.Add(latency * latency)
	}
	l.mutex.Lock()
	l.unfinishedNumbers = slices.DeleteFunc(l.unfinishedNumbers, func(number uint64) bool { return number == durable.number })
	l.mutex.Unlock()
	l.writer.reportDurable(len(durable.data))
	for _, stream := range durable.streams {
		stream.completeBatch(durable)
	}
	if durable.completion != nil {
		close(durable.completion)
	}
	durable.release()
}

// listDurable returns the batches whose loss a node must report.
func (l *lane) listDurable() record.BatchSet {
	l.stateMutex.Lock()
	defer l.stateMutex.Unlock()
	return l.durableIDs.Clone()
}

func (l *lane) handleEvent(ctx context.Context, received linkEvent) {
	source, name := received.link, received.link.node.Name
	if l.links[name] != source {
		return
	}
	if received.err != nil {
		if !source.failed {
			slog.Warn("capture node is unavailable", "capture_node", name, "lane", l.id.String(), "error", received.err)
		}
		source.connection, source.failed = nil, true
		l.tracker.Disconnect(name)
		l.updateLinks(ctx)
		return
	}
	connected := source.connection != received.connection
	if connected {
		source.connection, source.failed = received.connection, false
		l.tracker.Connect(name, source.node.Machine)
	}
	if err := l.tracker.Acknowledge(name, received.ack.SyncedCount, received.ack.Pressure, time.Now()); err != nil {
		l.tracker.Disconnect(name)
		source.connection.abort(err)
	}
	if connected {
		l.updateLinks(ctx)
	}
	if source.pressure != received.ack.Pressure {
		source.pressure = received.ack.Pressure
		l.publishState()
	}
}

// updateLinks opens and closes links to match the writer's subset of the ring.
func (l *lane) updateLinks(ctx context.Context) {
	subset := l.ring.SelectSubset(l.ring.FindPosition(l.writer.machine, l.writer.position), func(node config.Node) bool {
		return l.links[node.Name] != nil && l.links[node.Name].failed
	})
	for name, existing := range l.links {
		if !slices.Contains(subset, existing.node) {
			existing.cancel()
			l.tracker.Disconnect(name)
			delete(l.links, name)
		}
	}
	for _, node := range subset {
		if l.links[node.Name] == nil {
			l.links[node.Name] = l.startLink(ctx, node)
		}
	}
	l.publishState()
}

func (l *lane) publishState() {
	available := l.tracker.Available()
	l.available.Store(available)
	// The interactive lane reports pressure, since full nodes refuse bulk first.
	if available && l.id == record.Interactive {
		l.writer.throttle.pressure.Store(uint32(l.tracker.ComputePressure()))
	}
}
