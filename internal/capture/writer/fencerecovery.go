package writer

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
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
}

// fenceGap says that the named nodes may lack the fences of streams that were opened before endTime.
type fenceGap struct {
	nodeNames map[string]bool
	endTime   time.Time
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
		} else if current.ID != previous.ID || current.Counter < previous.Counter {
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
	next := &fenceGap{nodeNames: map[string]bool{nodeName: true}, endTime: endTime}
	if current := r.gap.Load(); current != nil {
		if maps.Copy(next.nodeNames, current.nodeNames); current.endTime.After(endTime) {
			next.endTime = current.endTime
		}
	}
	r.gap.Store(next)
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

// recoverFences closes each gap, until ctx ends.
func (w *Writer) recoverFences(ctx context.Context) {
	r := &w.recovery
	for w.waitClosed(ctx, r.requests) == nil {
		retry := backoff.Backoff{Minimum: minRedialDelay, Maximum: transport.HeartbeatInterval}
		for gap := r.gap.Load(); gap != nil && ctx.Err() == nil; gap = r.gap.Load() {
			if !w.collectFences(ctx, gap) {
				sleep.For(ctx, retry.RecordFailure())
				continue
			}
			for _, completion := range r.closeGap(gap) {
				w.completeUnlessFenced(completion.stream, completion.placeholder)
			}
		}
	}
}

// closeGap has no effect if gap has been extended.
func (r *fenceRecovery) closeGap(gap *fenceGap) (deferred []deferredCompletion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.gap.CompareAndSwap(gap, nil) {
		deferred, r.deferred = r.deferred, nil
	}
	return deferred
}

// collectFences reports whether the writer now has each fence that any node has.
func (w *Writer) collectFences(ctx context.Context, gap *fenceGap) (isComplete bool) {
	ctx, cancel := context.WithTimeout(ctx, listFencesTimeout)
	defer cancel()
	nodes := *w.recovery.nodes.Load()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	answerCount, intactMachines := 0, map[string]bool{}
	for _, node := range nodes {
		calls.Go(func() {
			fences, err := callNode[record.Fences](ctx, w, node, transport.Request{Operation: transport.OperationListFences})
			if err != nil {
				return
			}
			w.fences.applyFences(fences)
			mutex.Lock()
			defer mutex.Unlock()
			if answerCount++; !gap.nodeNames[node.Name] {
				intactMachines[node.Machine] = true
			}
			if isComplete = answerCount == len(nodes) || len(intactMachines) >= replica.CopyCount; isComplete {
				cancel()
			}
		})
	}
	calls.Wait()
	return isComplete
}
