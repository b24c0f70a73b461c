package proxy

import (
	"sync/atomic"

	"decoysplice/internal/protocol"
)

// outbox queues messages for a connection whose Write may block. The machine
// bounds its size. It is guarded by the relay's mutex.
type outbox struct {
	conn protocol.Conn
	// handleWritten is called, with the mutex held, after each batch.
	handleWritten func(size int, err error)
	// writeAll is the task of the writer.
	writeAll func()
	// batch is being written.
	batch, queue, spare []protocol.Message
	// unwrittenCount includes the batch that is being written.
	unwrittenCount int
	hasWriter      bool
	// isWriting is !isEmpty for a caller without the mutex.
	isWriting atomic.Bool
}

func (r *relay) initializeOutbox(o *outbox, conn protocol.Conn, handleWritten func(size int, err error)) {
	o.conn, o.handleWritten, o.writeAll = conn, handleWritten, func() { r.writeOutbox(o) }
}

func (o *outbox) isEmpty() bool { return o.unwrittenCount == 0 }

func (r *relay) enqueueLocked(o *outbox, message protocol.Message) {
	o.queue = append(o.queue, message)
	o.unwrittenCount++
	o.isWriting.Store(true)
	if !o.hasWriter {
		o.hasWriter = true
		r.server.workers.Go(o.writeAll)
	}
}

func (r *relay) writeOutbox(o *outbox) {
	defer r.recoverPanic()
	for batch := r.exchangeBatch(o, nil, nil); len(batch) > 0; {
		batch = r.exchangeBatch(o, batch, o.conn.Write(batch...))
	}
}

// exchangeBatch reports the batch written, if any, and takes the next one.
func (r *relay) exchangeBatch(o *outbox, written []protocol.Message, err error) []protocol.Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(written) > 0 {
		size := 0
		for _, message := range written {
			size += message.Size()
		}
		o.unwrittenCount -= len(written)
		o.isWriting.Store(!o.isEmpty())
		clear(written)
		o.batch, o.spare = nil, written[:0]
		o.handleWritten(size, err)
	}
	if o.hasWriter = len(o.queue) > 0; !o.hasWriter {
		return nil
	}
	o.batch, o.queue, o.spare = o.queue, o.spare, nil
	return o.batch
}
