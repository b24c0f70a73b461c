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

// capturedConn is the attacker's socket under the output commit rule: nothing
// is written until everything that was read is durable on two machines. Every
// adapter does its I/O through it, so the rule also covers handshakes, echo and
// errors.
type capturedConn struct {
	*gate.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	log    *writer.Stream
	// capacityContext ends with ctx, or with errInputComplete.
	capacityContext           context.Context
	cancelCapacityWait        context.CancelCauseFunc
	capacityWait, barrierWait waitCounter
	// writeMutex keeps concurrent writes from interleaving.
	writeMutex sync.Mutex
	// barrier is the sequence number that must be durable before a write.
	barrier atomic.Uint64
	// wireSequence is that of the latest wire or segment record. gate.Conn serializes its use.
	wireSequence uint64
	waitSeconds  prometheus.Observer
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

func (c *capturedConn) waitForCapacity() error {
	c.capacityWait.beginWait()
	defer c.capacityWait.endWait()
	if err := c.log.WaitCapacity(c.capacityContext); !errors.Is(err, errInputComplete) {
		return err
	}
	return nil
}

func (c *capturedConn) Read(buffer []byte) (int, error) {
	if err := c.waitForCapacity(); err != nil {
		return 0, err
	}
	length, err := c.Conn.Read(buffer)
	c.log.ReportRead(buffer[:length])
	return length, err
}

// ReadBuffer implements netio.BufferReader.
func (c *capturedConn) ReadBuffer() (*netio.Buffer, int, error) {
	if err := c.waitForCapacity(); err != nil {
		return nil, 0, err
	}
	buffer, length, err := c.Conn.ReadBuffer()
	if length > 0 {
		c.log.ReportRead(buffer[:length])
	}
	return buffer, length, err
}

func (c *capturedConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.WriteAfter(c.waitForBarrier, data)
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

func (c *capturedConn) Close() error {
	c.cancel(nil)
	return c.Conn.Close()
}

// AppendWire implements gate.Log.
func (c *capturedConn) AppendWire(data []byte, handleDurable func()) {
	if len(data) > 0 {
		c.wireSequence = c.log.AppendWire(data)
		c.raiseBarrier(c.wireSequence)
	}
	c.log.WatchDurable(c.wireSequence, handleDurable)
}

// AppendSegment implements gate.Log.
func (c *capturedConn) AppendSegment(offset int32, data []byte) {
	c.wireSequence = c.log.AppendSegment(offset, data)
	c.raiseBarrier(c.wireSequence)
}

// WaitCapacity implements gate.Log.
func (c *capturedConn) WaitCapacity() error { return c.log.WaitCapacity(c.ctx) }

// WaitDurable implements gate.Log.
func (c *capturedConn) WaitDurable() error { return c.log.WaitDurable(c.ctx, c.barrier.Load()) }

// StartFlush implements gate.Log.
func (c *capturedConn) StartFlush() { c.log.ScheduleFlush() }

// WaitMemory implements gate.Log.
func (c *capturedConn) WaitMemory() error { return c.log.WaitMemory(c.ctx) }
