package proxy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/protocol"
)

// finalWriteTimeout bounds the wait of Close for an adapter's last bytes.
const finalWriteTimeout = 5 * time.Second

// capturedConn is the attacker's socket under the output commit rule: nothing is sent
// until everything that was read is durable on two machines. Every adapter does its I/O
// through it, so the rule also covers handshakes, echo and errors. In the handshake,
// Write waits for that. From the success of the login on, it queues its data for the relay's next commit.
type capturedConn struct {
	*gate.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	log    *writer.Stream
	// capacityContext ends with ctx, or with errInputComplete.
	capacityContext           context.Context
	cancelCapacityWait        context.CancelCauseFunc
	capacityWait, barrierWait waitCounter
	// writeMutex keeps the handshake's writes from interleaving, and guards loginReply and the change of committer.
	writeMutex sync.Mutex
	// isLoginAccepted makes the rest of the handshake write to loginReply.
	isLoginAccepted atomic.Bool
	loginReply      []byte
	committer       atomic.Pointer[relay]
	queue           sendQueue
	// barrier is the sequence number that must be durable before a write.
	barrier atomic.Uint64
	// wireSize counts the logged bytes.
	wireSize    atomic.Uint64
	waitSeconds prometheus.Observer
}

func (c *capturedConn) raiseBarrier(sequence uint64) {
	for {
		current := c.barrier.Load()
		if sequence <= current || c.barrier.CompareAndSwap(current, sequence) {
			return
		}
	}
}

// appendOutput makes later writes wait for the record of output, so that a proxy's
// crash cannot leave the attacker with a reply that the log lacks.
func (c *capturedConn) appendOutput(output protocol.Message) {
	c.raiseBarrier(c.log.AppendMessage(protocol.Output, output))
}

// waitForCapacity parks the reader.
func (c *capturedConn) waitForCapacity() error {
	c.ParkReader()
	c.capacityWait.beginWait()
	defer c.capacityWait.endWait()
	if err := c.log.WaitCapacity(c.capacityContext); !errors.Is(err, errInputComplete) {
		return err
	}
	return nil
}

func (c *capturedConn) prepareRead() error {
	if err := c.sendLoginReply(); err != nil {
		return err
	}
	return c.waitForCapacity()
}

// sendLoginReply serves a handshake that continues or fails after its login was accepted.
func (c *capturedConn) sendLoginReply() (err error) {
	if !c.isLoginAccepted.Load() {
		return nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(c.loginReply) > 0 {
		_, err = c.writeDirectly(c.loginReply)
	}
	c.loginReply = nil
	return err
}

func (c *capturedConn) Read(buffer []byte) (int, error) {
	defer c.ResumeReader()
	if err := c.prepareRead(); err != nil {
		return 0, err
	}
	length, err := c.Conn.Read(buffer)
	c.log.ReportRead(buffer[:length])
	return length, err
}

// ReadBuffer implements netio.BufferReader.
func (c *capturedConn) ReadBuffer() (*netio.Buffer, int, error) {
	defer c.ResumeReader()
	if err := c.prepareRead(); err != nil {
		return nil, 0, err
	}
	buffer, length, err := c.Conn.ReadBuffer()
	if length > 0 {
		c.log.ReportRead(buffer[:length])
	}
	return buffer, length, err
}

// ParkReader implements gate.Log.
func (c *capturedConn) ParkReader() {
	if r := c.committer.Load(); r != nil {
		r.parkReader()
	}
}

// ResumeReader implements gate.Log.
func (c *capturedConn) ResumeReader() {
	if r := c.committer.Load(); r != nil {
		r.resumeReader()
	}
}

// setCommitter ends the handshake.
func (c *capturedConn) setCommitter(r *relay) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.committer.Store(r)
	c.isLoginAccepted.Store(false)
	_, _ = c.writeToQueue(r, c.loginReply) // It fails only after a close.
	c.loginReply = nil
}

func (c *capturedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	r := c.committer.Load()
	if r == nil {
		defer c.writeMutex.Unlock()
		if c.isLoginAccepted.Load() {
			c.loginReply = append(c.loginReply, data...)
			return len(data), nil
		}
		return c.writeDirectly(data)
	}
	c.writeMutex.Unlock()
	return c.writeToQueue(r, data)
}

func (c *capturedConn) writeToQueue(r *relay, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	isFirst, err := c.queue.appendData(data)
	if err != nil {
		return 0, err
	}
	if isFirst {
		c.barrierWait.beginWait()
	}
	r.requestCommit()
	return len(data), nil
}

func (c *capturedConn) writeDirectly(data []byte) (int, error) {
	c.ExpectWrite()
	if err := c.waitForBarrier(); err != nil {
		return 0, errors.Join(err, c.WriteExpected(nil))
	}
	c.queue.keepWritten(data)
	if err := c.WriteExpected(data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *capturedConn) waitForBarrier() error {
	c.barrierWait.beginWait()
	defer c.barrierWait.endWait()
	startTime := time.Now()
	if err := c.log.WaitDurable(c.ctx, c.barrier.Load()); err != nil {
		return err
	}
	c.waitSeconds.Observe(time.Since(startTime).Seconds())
	return nil
}

// releaseWhenDurable sends what precedes point, once the record sequence is durable. It starts no flush.
func (c *capturedConn) releaseWhenDurable(sequence uint64, point releasePoint) {
	c.log.WatchDurable(sequence, func() {
		callbacks, wait, needsSender := c.queue.release(point)
		if wait > 0 {
			c.waitSeconds.Observe(wait.Seconds())
			if c.barrierWait.endWait(); !c.queue.isReleased() {
				c.barrierWait.beginWait()
			}
		}
		if needsSender {
			c.ExpectWrite()
		}
		for _, callback := range callbacks {
			callback()
		}
		if r := c.committer.Load(); needsSender {
			r.server.workers.Go(r.sendReleased)
		}
	})
}

// sendReleased follows ExpectWrite.
func (r *relay) sendReleased() {
	defer r.recoverPanic()
	socket := &r.socket
	data, deliveredSize := socket.queue.takeChunk(nil, nil)
	for err := socket.WriteExpected(data); ; _, err = socket.Conn.Write(data) {
		var size int
		if data != nil {
			data, size = socket.queue.takeChunk(data, err)
		}
		if deliveredSize += size; deliveredSize > 0 || data == nil {
			r.reportDelivered(deliveredSize, err)
		}
		if deliveredSize = 0; data == nil {
			return
		}
	}
}

// Close is an adapter's. It first sends the queued bytes.
func (c *capturedConn) Close() error {
	_ = c.sendLoginReply() // The connection closes in either case.
	if r := c.committer.Load(); r != nil && !c.queue.isWritten() {
		r.endReplication()
		defer time.AfterFunc(finalWriteTimeout, c.queue.close).Stop()
		_ = c.queue.waitUntilWritten() // The connection closes in either case.
	}
	c.closeAtOnce()
	return nil
}

// closeAtOnce discards the queued bytes. The close is silent unless no standby can continue the connection.
func (c *capturedConn) closeAtOnce() {
	c.queue.close()
	if r := c.committer.Load(); r != nil && !r.waitForEndOfReplication() {
		c.abandon()
	}
	c.cancel(nil)
	c.Conn.Close()
}

// abandon precedes the close of a connection that may continue on another proxy.
func (c *capturedConn) abandon() {
	c.Abandon()
	c.queue.close()
	c.queue.discardCallbacks()
}

// AppendWire implements gate.Log.
func (c *capturedConn) AppendWire(data []byte, handleDurable func()) {
	if len(data) > 0 {
		c.raiseBarrier(c.log.AppendWire(data))
		c.wireSize.Add(uint64(len(data)))
	}
	c.notifyCommitted(handleDurable)
}

// notifyCommitted calls callback, which must not block, after the next commit, or without a standby
// once the barrier is durable. It requests neither.
func (c *capturedConn) notifyCommitted(callback func()) {
	if point, needsRelease := c.queue.addCallback(callback); needsRelease {
		c.releaseWhenDurable(c.barrier.Load(), point)
	}
}

// AppendSegment implements gate.Log.
func (c *capturedConn) AppendSegment(offset int32, data []byte) {
	c.raiseBarrier(c.log.AppendSegment(offset, data))
}

// WaitCapacity implements gate.Log.
func (c *capturedConn) WaitCapacity() error { return c.log.WaitCapacity(c.ctx) }

// WaitDurable implements gate.Log. It waits for a commit too, since a successor's records void those after the last one.
func (c *capturedConn) WaitDurable() error {
	done := make(chan struct{})
	c.notifyCommitted(func() { close(done) })
	c.log.StartFlush()
	if r := c.committer.Load(); r != nil {
		r.requestCommit()
	}
	select {
	case <-done:
		return nil
	case <-c.ctx.Done():
		return context.Cause(c.ctx)
	}
}

// StartFlush implements gate.Log.
func (c *capturedConn) StartFlush() {
	if r := c.committer.Load(); r == nil || !r.scheduleAcknowledgement() {
		c.log.ScheduleFlush()
	}
}

// WaitMemory implements gate.Log.
func (c *capturedConn) WaitMemory() error { return c.log.WaitMemory(c.ctx) }
