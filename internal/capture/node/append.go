package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// bufferPools holds *[]byte. A lane's batches have similar sizes.
var bufferPools [record.LaneCount]sync.Pool

// appendSession is the node's side of one append connection.
type appendSession struct {
	store                      *store.Store
	conn                       *transport.Conn
	lane                       record.Lane
	abort                      context.CancelCauseFunc
	wakeup                     chan struct{}
	receivedCount, syncedCount atomic.Uint64
	// unstored holds the batches that await storeBatches, in buffers. The receiving goroutine owns both.
	unstored []record.Batch
	buffers  []*[]byte
	// writeMutex is held while writing to conn, and keeps acknowledgements ascending.
	writeMutex sync.Mutex
}

func (n *Node) serveAppend(ctx context.Context, conn *transport.Conn, request transport.Request) error {
	if err := n.store.CheckWritable(request.Lane); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	session := &appendSession{store: n.store, conn: conn, lane: request.Lane, abort: abort, wakeup: make(chan struct{}, 1)}
	var receiver sync.WaitGroup
	receiver.Go(func() { abort(session.receiveBatches(ctx)) })
	err := session.sendAcks(ctx)
	abort(err)
	session.writeMutex.Lock() // It stays locked, so that no acknowledgement follows.
	conn.SendError(err)
	receiver.Wait()
	return err
}

// receiveBatches stores together the batches that one system call has read.
func (s *appendSession) receiveBatches(ctx context.Context) error {
	hasHook := s.conn.SetReadHook(func() { s.storeBatches(ctx) })
	for ctx.Err() == nil {
		buffer, ok := bufferPools[s.lane].Get().(*[]byte)
		if !ok {
			buffer = new([]byte)
		}
		s.conn.SetReadBuffer(*buffer)
		body, err := s.conn.ReadBody(transport.KindBatch)
		if err != nil {
			return err
		}
		*buffer = body
		batch, err := record.ParseBatch(body)
		if err != nil {
			return err
		}
		s.receivedCount.Add(1)
		s.unstored, s.buffers = append(s.unstored, batch), append(s.buffers, buffer)
		if !hasHook {
			s.storeBatches(ctx)
		}
	}
	return context.Cause(ctx)
}

// storeBatches commits the unstored batches itself if the store is idle. Otherwise it
// queues them, and the next ones are received during their sync.
func (s *appendSession) storeBatches(ctx context.Context) {
	batches, buffers := s.unstored, s.buffers
	s.unstored, s.buffers = batches[:0], buffers[:0]
	defer clear(batches)
	defer clear(buffers)
	// A commit must not overtake an earlier batch, because acknowledgements are cumulative.
	if len(batches) > 0 && s.syncedCount.Load()+uint64(len(batches)) == s.receivedCount.Load() {
		if isDone, err := s.store.TryCommit(s.lane, batches); isDone {
			s.completeBatches(ctx, err, buffers...)
			return
		}
	}
	for index, buffer := range buffers {
		if err := s.store.Append(ctx, s.lane, batches[index], func(err error) { s.completeBatches(ctx, err, buffer) }); err != nil {
			return
		}
	}
}

func (s *appendSession) completeBatches(ctx context.Context, err error, buffers ...*[]byte) {
	for _, buffer := range buffers {
		bufferPools[s.lane].Put(buffer)
	}
	if err != nil {
		s.abort(err)
	}
	// Acknowledgements are cumulative, so no batch counts after a failed one.
	if ctx.Err() != nil {
		return
	}
	// Waking sendAcks pays only if it can combine the acknowledgements of several batches.
	if s.syncedCount.Add(uint64(len(buffers))) == s.receivedCount.Load() && s.trySendAck() {
		return
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *appendSession) getAck() transport.Ack {
	return transport.Ack{SyncedCount: s.syncedCount.Load(), Pressure: s.store.GetPressure()}
}

func (s *appendSession) trySendAck() bool {
	if !s.writeMutex.TryLock() {
		return false
	}
	defer s.writeMutex.Unlock()
	return s.conn.TrySendAck(s.getAck())
}

func (s *appendSession) sendAck() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.conn.SendAck(s.getAck())
}

func (s *appendSession) sendAcks(ctx context.Context) error {
	heartbeat := time.NewTicker(transport.HeartbeatInterval)
	defer heartbeat.Stop()
	for due := true; ; {
		if due {
			if err := s.sendAck(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.wakeup:
			due = true
		case <-heartbeat.C:
			if err := s.store.CheckWritable(s.lane); err != nil {
				return err
			}
			// A node whose disk hangs falls silent, so that writers abandon it.
			due = s.receivedCount.Load() == s.syncedCount.Load()
		}
	}
}
