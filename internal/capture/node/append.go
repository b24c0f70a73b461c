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
}

func (n *Node) serveAppend(ctx context.Context, conn *transport.Conn, lane record.Lane) error {
	if err := n.store.CheckWritable(lane); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(ctx)
	session := &appendSession{store: n.store, conn: conn, lane: lane, abort: abort, wakeup: make(chan struct{}, 1)}
	var receiver sync.WaitGroup
	receiver.Go(func() { abort(session.receiveBatches(ctx)) })
	err := session.sendAcks(ctx)
	abort(err)
	conn.SendError(err)
	receiver.Wait()
	return err
}

func (s *appendSession) receiveBatches(ctx context.Context) error {
	for {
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
		err = s.store.Append(ctx, s.lane, batch, func(err error) {
			bufferPools[s.lane].Put(buffer)
			s.completeBatch(ctx, err)
		})
		if err != nil {
			return err
		}
	}
}

func (s *appendSession) completeBatch(ctx context.Context, err error) {
	if err != nil {
		s.abort(err)
	}
	// Acknowledgements are cumulative, so no batch counts after a failed one.
	if ctx.Err() != nil {
		return
	}
	s.syncedCount.Add(1)
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *appendSession) sendAcks(ctx context.Context) error {
	heartbeat := time.NewTicker(transport.HeartbeatInterval)
	defer heartbeat.Stop()
	for due := true; ; {
		if due {
			if err := s.conn.SendAck(transport.Ack{SyncedCount: s.syncedCount.Load(), Pressure: s.store.GetPressure()}); err != nil {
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
