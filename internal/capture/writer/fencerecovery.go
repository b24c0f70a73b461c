package writer

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

const listFencesTimeout = 3 * time.Second

// fenceRecovery covers the fences that a new, replaced or restored disk lacks.
//
// A fence is on all machines but one, so any two include a holder, unless that has lost it.
// No record of a stream that is older than such a disk therefore counts as durable
// until two other machines, or all nodes, have listed the writer's fences.
type fenceRecovery struct {
	// startTime precedes all streams.
	startTime time.Time
	nodes     atomic.Pointer[replica.Ring]
	// requests holds a token after a change of gap.
	requests chan struct{}
	// gap is nil unless fences may be missing. It is replaced while mutex is held.
	gap atomic.Pointer[fenceGap]

	mutex sync.Mutex
	// disks is keyed by the node's name.
	disks    map[string]transport.Disk
	deferred []deferredCompletion
	// cancelAttempt, unless nil, ends the latest attempt to shrink gap.
	cancelAttempt context.CancelFunc
}

// fenceGap says which nodes may lack the fences of which streams.
type fenceGap struct {
	// nodeEndTimes is keyed by the name of a node that may lack the fences of streams opened before that time.
	nodeEndTimes map[string]time.Time
	// endTime limits nodeEndTimes: the writer has the fences of streams that were not opened before it.
	endTime time.Time
}

type deferredCompletion struct {
	stream      *Stream
	placeholder *batch
}

// startConnection returns the handler of the transport.KindDisk frames of a new connection to node.
func (r *fenceRecovery) startConnection(node config.Node) func(encoded []byte) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The other lane may see a later counter before this one sees its first.
	previous, isKnown := r.disks[node.Name]
	return func(encoded []byte) error {
		var current transport.Disk
		if err := json.Unmarshal(encoded, &current); err != nil {
			return err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if !isKnown {
			r.extendGapLocked(node.Name, time.Now().Add(-current.Age))
		} else if hasLostData(previous, current) {
			slog.Warn("a capture node has lost data, so earlier sessions wait for the fences of the others", "capture_node", node.Name)
			r.extendGapLocked(node.Name, time.Now())
		}
		r.disks[node.Name], previous, isKnown = current, current, true
		return nil
	}
}

func (r *fenceRecovery) extendGapLocked(nodeName string, endTime time.Time) {
	if endTime.Before(r.startTime) {
		return
	}
	nodeEndTimes := map[string]time.Time{}
	if current := r.gap.Load(); current != nil {
		for name, nodeEndTime := range current.nodeEndTimes {
			nodeEndTimes[name] = slices.MinFunc([]time.Time{nodeEndTime, current.endTime}, time.Time.Compare)
		}
	}
	if endTime.After(nodeEndTimes[nodeName]) {
		nodeEndTimes[nodeName] = endTime
	}
	r.gap.Store(&fenceGap{nodeEndTimes, slices.MaxFunc(slices.Collect(maps.Values(nodeEndTimes)), time.Time.Compare)})
	if r.cancelAttempt != nil {
		r.cancelAttempt()
	}
	signal(r.requests)
}

func (g *fenceGap) coversStream(stream *Stream) bool {
	return g != nil && stream.openTime.Before(g.endTime)
}

func (w *Writer) completeUnlessFenced(stream *Stream, durable *batch) {
	// The gap is read first, because it ends only after the recovered fences apply.
	if !w.recovery.deferCompletion(stream, durable) && !w.fences.isFenced(stream) {
		stream.completeBatch(durable)
	}
}

func (r *fenceRecovery) deferCompletion(stream *Stream, durable *batch) (isDeferred bool) {
	if !r.gap.Load().coversStream(stream) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isDeferred = r.gap.Load().coversStream(stream); isDeferred {
		r.deferred = append(r.deferred, deferredCompletion{stream, stream.detachBatch(durable)})
	}
	return isDeferred
}

// detachBatch replaces durable, whose buffer is reused, by a placeholder that is still pending.
func (s *Stream) detachBatch(durable *batch) *batch {
	placeholder := &batch{lane: durable.lane}
	placeholder.submitted.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending[s.findPendingLocked(durable)].batch = placeholder
	return placeholder
}

// recoverFences shrinks and closes each gap, until ctx ends.
func (w *Writer) recoverFences(ctx context.Context) {
	r := &w.recovery
	for w.waitClosed(ctx, r.requests) == nil {
		for r.gap.Load() != nil && ctx.Err() == nil {
			w.attemptRecovery(ctx)
		}
	}
}

// attemptRecovery returns when the gap has changed or ctx has ended. The gap must not be nil.
func (w *Writer) attemptRecovery(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &w.recovery
	r.mutex.Lock()
	gap := r.gap.Load()
	r.cancelAttempt = cancel
	r.mutex.Unlock()
	retry := backoff.Backoff{Minimum: minRedialDelay, Maximum: transport.HeartbeatInterval}
	for ctx.Err() == nil {
		if endTime := w.collectFences(ctx, gap); endTime.Before(gap.endTime) {
			for _, completion := range r.shrinkGap(gap, endTime) {
				w.completeUnlessFenced(completion.stream, completion.placeholder)
			}
			return
		}
		sleep.For(ctx, retry.RecordFailure())
	}
}

// shrinkGap makes gap end at endTime, or closes it if that is zero. It has no effect if gap has been extended.
func (r *fenceRecovery) shrinkGap(gap *fenceGap, endTime time.Time) (deferred []deferredCompletion) {
	var next *fenceGap
	if !endTime.IsZero() {
		next = &fenceGap{gap.nodeEndTimes, endTime}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.gap.CompareAndSwap(gap, next) {
		deferred, r.deferred = r.deferred, nil
	}
	return deferred
}

// findDisk returns the disk of the node nodeName that the gap accounts for.
func (r *fenceRecovery) findDisk(nodeName string) (disk transport.Disk, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	disk, isKnown = r.disks[nodeName]
	return disk, isKnown
}

// fetchFences applies the fences of node, which may lack those of the streams opened before endTime.
// A node can answer before its link reports a new disk. In a larger ring, it may never get a link.
func (w *Writer) fetchFences(ctx context.Context, node config.Node, gap *fenceGap, nodeCount int) (endTime time.Time, err error) {
	previous, isKnown := w.recovery.findDisk(node.Name)
	fences, current, err := transport.ListFences(ctx, w.tls, node)
	if err != nil {
		return time.Time{}, err
	}
	w.fences.applyFences(fences)
	switch {
	case current == nil:
		if _, isKnown = w.recovery.findDisk(node.Name); !isKnown && nodeCount <= replica.SubsetSize {
			return gap.endTime, nil
		}
	case !isKnown:
		if creationTime := time.Now().Add(-current.Age); !creationTime.Before(w.recovery.startTime) {
			return creationTime, nil
		}
	case hasLostData(previous, *current):
		return gap.endTime, nil
	}
	return gap.nodeEndTimes[node.Name], nil
}

func hasLostData(previous, current transport.Disk) bool {
	return current.ID != previous.ID || current.Counter < previous.Counter
}

// collectFences returns a time such that the writer now has each fence of the streams that were not opened before it.
func (w *Writer) collectFences(ctx context.Context, gap *fenceGap) (endTime time.Time) {
	ctx, cancel := context.WithTimeout(ctx, listFencesTimeout)
	defer cancel()
	nodes := *w.recovery.nodes.Load()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	// machineEndTimes holds the earliest end time among each machine's nodes that have answered.
	answerCount, machineEndTimes := 0, map[string]time.Time{}
	endTime = gap.endTime
	for _, node := range nodes {
		calls.Go(func() {
			nodeEndTime, err := w.fetchFences(ctx, node, gap, len(nodes))
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if earliest, hasAnswered := machineEndTimes[node.Machine]; !hasAnswered || nodeEndTime.Before(earliest) {
				machineEndTimes[node.Machine] = nodeEndTime
			}
			if answerCount++; answerCount == len(nodes) {
				endTime = time.Time{}
			} else if len(machineEndTimes) >= replica.CopyCount {
				endTime = slices.SortedFunc(maps.Values(machineEndTimes), time.Time.Compare)[replica.CopyCount-1]
			}
			if endTime.Before(gap.endTime) {
				cancel()
			}
		})
	}
	calls.Wait()
	return endTime
}
