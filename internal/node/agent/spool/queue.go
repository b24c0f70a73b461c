package spool

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"

	"decoysplice/internal/capture/record"
)

// Router is a Log of the agent's own cell that also reaches the others. An event about a session
// goes to that session's cell, whose index needs it, and which alone it then depends on.
type Router interface {
	Log
	// FindCell returns "" for the agent's own cell, and if the session has none.
	FindCell(record.SessionID) string
	// WriteCellBatches is WriteBatches for a result of FindCell, perhaps of an earlier process.
	WriteCellBatches(ctx context.Context, cell string, lane record.Lane, batches []record.Batch) error
}

// queueKey names batches that reach the log in order. A cell that is down delays only its own.
type queueKey struct {
	cell string
	lane record.Lane
}

func (k queueKey) getBucketName() []byte {
	return []byte(strings.TrimSuffix(k.lane.String()+"/"+k.cell, "/"))
}

func parseBucketName(name []byte) (key queueKey, isQueue bool) {
	laneName, cell, _ := strings.Cut(string(name), "/")
	for lane := range record.LaneCount {
		if lane.String() == laneName {
			return queueKey{cell: cell, lane: lane}, true
		}
	}
	return queueKey{}, false
}

// queue is the state of a queueKey in this process.
type queue struct {
	// nextBatch belongs to the committer.
	nextBatch record.BatchID
	// While reads fail, later events go to the log without being stored.
	isUnreadable atomic.Bool
	// forwardRequests holds a token while stored batches wait.
	forwardRequests chan struct{}
}

// openQueue starts to forward a queue at its first use. Only Open and the committer call it.
func (s *Spool) openQueue(ctx context.Context, key queueKey) *queue {
	if s.queues[key] == nil {
		opened := &queue{nextBatch: record.BatchID{Series: rand.Uint64()}, forwardRequests: make(chan struct{}, 1)}
		s.queues[key] = opened
		s.workers.Go(func() { s.forwardBatches(ctx, key, opened) })
	}
	return s.queues[key]
}

func (s *Spool) findCell(entry record.Record) string {
	subject, hasSubject := entry.FindSubject()
	if router, isRouter := s.log.(Router); isRouter && hasSubject {
		return router.FindCell(subject)
	}
	return ""
}

func (s *Spool) writeBatches(ctx context.Context, key queueKey, batches []record.Batch) error {
	if router, isRouter := s.log.(Router); isRouter && key.cell != "" {
		return router.WriteCellBatches(ctx, key.cell, key.lane, batches)
	}
	return s.log.WriteBatches(ctx, key.lane, batches)
}
