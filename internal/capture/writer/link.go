package writer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// maxInlineSize is the largest batch that a lane sends itself. The copies of a
	// larger one are encrypted in parallel, or one core would limit the lane.
	maxInlineSize = 64 << 10
)

// link keeps a lane connected to one node.
type link struct {
	lane   *lane
	node   config.Node
	cancel context.CancelFunc

	// The lane's stateMutex guards the rest.
	connection *connection
	// failed is true from an error until the next connection.
	failed   bool
	pressure uint8
}

// linkEvent is an acknowledgement on a connection, or the error that ended or
// prevented one. A connection's first acknowledgement announces it.
type linkEvent struct {
	link       *link
	connection *connection
	ack        transport.Ack
	err        error
}

// connection is the send queue of one socket. The tracker bounds it, because
// it stops sending to a stalled node unless the batch cannot complete without it.
type connection struct {
	conn   *transport.Conn
	abort  context.CancelCauseFunc
	wakeup chan struct{}
	mutex  sync.Mutex
	queue  []*batch
	// isBacklogged is true while sendBatches, and not enqueue, writes to conn.
	isBacklogged bool
}

func (l *lane) startLink(ctx context.Context, node config.Node) *link {
	ctx, cancel := context.WithCancel(ctx)
	started := &link{lane: l, node: node, cancel: cancel}
	l.writer.goroutines.Go(func() { started.run(ctx) })
	return started
}

func (k *link) run(ctx context.Context) {
	retry := backoff.Backoff{Minimum: minRedialDelay, Maximum: maxRedialDelay}
	for {
		startTime := time.Now()
		k.report(ctx, linkEvent{link: k, err: k.serveConnection(ctx)})
		if time.Since(startTime) > maxRedialDelay {
			retry.RecordSuccess()
		}
		delay := retry.RecordFailure()
		if !sleep.For(ctx, delay+rand.N(delay)) {
			return
		}
	}
}

// serveConnection connects and reports acknowledgements until an error occurs.
func (k *link) serveConnection(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	current := &connection{abort: abort, wakeup: make(chan struct{}, 1)}
	conn, ack, err := transport.OpenAppend(ctx, k.lane.writer.tls, k.node, k.lane.id, k.lane.listDurable())
	if err != nil {
		return err
	}
	defer conn.Close()
	current.conn = conn
	k.lane.writer.goroutines.Go(func() { abort(current.sendBatches(ctx)) })
	for ; err == nil; ack, err = conn.ReadAck() {
		k.report(ctx, linkEvent{link: k, connection: current, ack: ack})
	}
	abort(err)
	return context.Cause(ctx)
}

func (k *link) report(ctx context.Context, reported linkEvent) {
	if ctx.Err() != nil {
		return
	}
	select {
	case k.lane.events <- reported:
		k.lane.tryAdvance()
	case <-ctx.Done():
	}
}

// enqueue sends a small batch at once if the socket has room, and never blocks.
func (c *connection) enqueue(queued *batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var isBuffered, isSent bool
	if !c.isBacklogged && len(queued.data) <= maxInlineSize {
		isBuffered, isSent = c.conn.TrySendFrame(transport.KindBatch, queued.data)
	}
	if !isBuffered {
		queued.referenceCount.Add(1)
		c.queue = append(c.queue, queued)
	}
	if c.isBacklogged = !isSent; c.isBacklogged {
		signal(c.wakeup)
	}
}

func (c *connection) sendBatches(ctx context.Context) error {
	var batches []*batch
	for {
		select {
		case <-c.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mutex.Lock()
		batches, c.queue, c.isBacklogged = c.queue, batches[:0], true
		c.mutex.Unlock()
		for _, sent := range batches {
			if err := c.conn.WriteFrame(transport.KindBatch, sent.data); err != nil {
				return err
			}
			sent.release()
		}
		clear(batches)
		if err := c.conn.Flush(); err != nil {
			return err
		}
		c.mutex.Lock()
		c.isBacklogged = len(c.queue) > 0
		c.mutex.Unlock()
	}
}
