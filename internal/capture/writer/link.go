package writer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"decoysplice/internal/capture/transport"
	"decoysplice/internal/config"
	"decoysplice/internal/sleep"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
)

// link keeps a lane connected to one node.
type link struct {
	lane   *lane
	node   config.Node
	cancel context.CancelFunc

	// The lane's goroutine owns the rest.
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
	abort  context.CancelCauseFunc
	wakeup chan struct{}
	mutex  sync.Mutex
	queue  []*batch
}

func (l *lane) startLink(ctx context.Context, node config.Node) *link {
	ctx, cancel := context.WithCancel(ctx)
	started := &link{lane: l, node: node, cancel: cancel}
	l.writer.goroutines.Go(func() { started.run(ctx) })
	return started
}

func (k *link) run(ctx context.Context) {
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		k.report(ctx, linkEvent{link: k, err: k.serveConnection(ctx)})
		if !sleep.For(ctx, delay+rand.N(delay)) {
			return
		}
	}
}

// serveConnection connects and reports acknowledgements until an error occurs.
func (k *link) serveConnection(ctx context.Context) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	conn, ack, err := transport.OpenAppend(ctx, k.lane.writer.tls, k.node, k.lane.id)
	if err != nil {
		return err
	}
	defer conn.Close()
	current := &connection{abort: abort, wakeup: make(chan struct{}, 1)}
	k.lane.writer.goroutines.Go(func() { abort(current.sendBatches(ctx, conn)) })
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
	case <-ctx.Done():
	}
}

func (c *connection) enqueue(queued *batch) {
	queued.referenceCount.Add(1)
	c.mutex.Lock()
	c.queue = append(c.queue, queued)
	c.mutex.Unlock()
	signal(c.wakeup)
}

func (c *connection) sendBatches(ctx context.Context, conn *transport.Conn) error {
	var batches []*batch
	for {
		select {
		case <-c.wakeup:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mutex.Lock()
		batches, c.queue = c.queue, batches[:0]
		c.mutex.Unlock()
		for _, sent := range batches {
			if err := conn.WriteFrame(transport.KindBatch, sent.data); err != nil {
				return err
			}
			sent.release()
		}
		clear(batches)
		if err := conn.Flush(); err != nil {
			return err
		}
	}
}
