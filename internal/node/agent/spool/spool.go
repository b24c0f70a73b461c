// Package spool keeps an agent's events on its disk until the capture log has them.
//
// Events are stored as sealed batches. A restarted agent sends those again with the same
// identifiers, so the log has each event once.
package spool

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

const (
	fileName = "spool.db"
	// memoryLimit bounds the events that wait for a commit.
	memoryLimit = 256 << 20
	// A batch exceeds targetBatchSize by less than one event.
	targetBatchSize = 256 << 10
	// maxInteractiveSize is the size of the largest event on record.Interactive.
	maxInteractiveSize = 16 << 10
)

// Log is the destination of the events. *writer.Writer implements it.
type Log interface {
	// WriteBatches fails only when ctx has ended.
	WriteBatches(ctx context.Context, lane record.Lane, batches []record.Batch) error
}

// Spool is an agent's stream of events, with values that are stored in the same
// transactions. It is safe for concurrent use.
type Spool struct {
	log      Log
	database database
	queues   map[queueKey]*queue
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	// Each of these channels holds a token while its work is due.
	commitRequests, urgentRequests chan struct{}

	// commitMutex is locked to start a commit. It is taken before mutex.
	commitMutex sync.RWMutex

	mutex sync.Mutex
	// lastRecords has the identifier and the sequence of the stream to each cell.
	lastRecords map[string]record.Record
	values      map[string]string
	pending     changeSet
	// size counts the batches that the log does not have, and pendingSize those in pending.
	size, pendingSize int64
	// nextCommit is closed when pending has been stored.
	nextCommit chan struct{}
}

// Open starts to forward the events that are stored in directory, and all later ones.
// While the disk fails, events count as stored only once log has them.
func Open(directory string, log Log) *Spool {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Spool{
		log: log, queues: map[queueKey]*queue{}, lastRecords: map[string]record.Record{}, cancel: cancel, values: map[string]string{}, pending: newChangeSet(),
		commitRequests: make(chan struct{}, 1), urgentRequests: make(chan struct{}, 1), nextCommit: make(chan struct{}),
	}
	if err := s.loadFile(filepath.Join(directory, fileName)); err != nil {
		slog.Error("events are kept only in memory until the capture log has them", "directory", directory, "error", err)
	}
	keys, _ := s.database.listQueues() // loadFile has read them.
	for _, key := range keys {
		s.openQueue(ctx, key)
	}
	s.workers.Go(func() { (&committer{Spool: s}).run(ctx) })
	return s
}

// AppendEvent adds details unless the events that the log lacks have sizeLimit bytes. It does not block.
func (s *Spool) AppendEvent(details event.Event, sizeLimit int64) (isAppended bool) {
	payload, err := record.EncodeEvent(details)
	key := queueKey{cell: s.findCell(record.Record{Type: record.Event, Payload: payload})}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || s.size >= sizeLimit || s.pendingSize >= memoryLimit {
		return false
	}
	addedSize := int64(record.HeaderSize + len(payload))
	if addedSize > maxInteractiveSize {
		key.lane = record.Bulk
	}
	batches := s.pending.batches[key]
	if len(batches) == 0 || len(batches[len(batches)-1]) >= targetBatchSize {
		batches, addedSize = append(batches, record.NewBatch(nil)), addedSize+record.BatchHeaderSize
	}
	entry, hasStream := s.lastRecords[key.cell]
	if !hasStream {
		entry.Session = record.NewSessionID()
	}
	entry.Sequence++
	s.lastRecords[key.cell] = entry
	last := &batches[len(batches)-1]
	*last = record.Append(*last, record.Record{Session: entry.Session, Sequence: entry.Sequence, Time: time.Now(), Type: record.Event, Payload: payload})
	s.pending.batches[key], s.size, s.pendingSize = batches, s.size+addedSize, s.pendingSize+addedSize
	sendToken(s.commitRequests)
	return true
}

// GetSize returns the size in bytes of the events that the log does not have yet.
func (s *Spool) GetSize() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.size
}

// SetValue stores value for key, or removes key if value is empty. It does not block.
func (s *Spool) SetValue(key, value string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.values[key], s.pending.values[key] = value, value; value == "" {
		delete(s.values, key)
	}
	sendToken(s.commitRequests)
}

// GetValue returns the latest value of key, which may not be stored yet.
func (s *Spool) GetValue(key string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.values[key]
}

// ListValues returns a copy of all values.
func (s *Spool) ListValues() map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.values)
}

// RunAtomically puts the events and values of update, which must not block, in one transaction.
func (s *Spool) RunAtomically(update func()) {
	s.commitMutex.RLock()
	defer s.commitMutex.RUnlock()
	update()
}

// WaitStored returns nil when all earlier events would survive a crash.
func (s *Spool) WaitStored(ctx context.Context) error { return s.waitForCommit(ctx, false) }

// Sync is WaitStored without the interval between commits.
func (s *Spool) Sync(ctx context.Context) error { return s.waitForCommit(ctx, true) }

func (s *Spool) waitForCommit(ctx context.Context, isUrgent bool) error {
	s.mutex.Lock()
	committed := s.nextCommit
	s.mutex.Unlock()
	if sendToken(s.commitRequests); isUrgent {
		sendToken(s.urgentRequests)
	}
	select {
	case <-committed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close stops the spool. Events that are not stored yet are lost.
func (s *Spool) Close() error {
	s.cancel()
	s.workers.Wait()
	return s.database.closeFile()
}

func sendToken(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}
