package gate

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/dataplane/rawtcp"
)

// Log stores the bytes that one connection receives.
type Log interface {
	// AppendWire appends a copy of data, which may be empty, without blocking.
	// It calls handleDurable when data and all earlier bytes are durable. Those
	// calls run one at a time, in order.
	AppendWire(data []byte, handleDurable func())
	// StartFlush reports, without blocking, that a segment waits for the appended
	// bytes. Until then the log may delay them.
	StartFlush()
	// WaitMemory blocks while the log cannot buffer more bytes.
	WaitMemory() error
	// AppendSegment appends a copy of an out-of-order segment's payload, without
	// blocking. offset is its position relative to the end of the data of AppendWire.
	AppendSegment(offset int32, data []byte)
	// WaitCapacity is WaitMemory for bytes that no receive window bounds.
	WaitCapacity() error
	// WaitDurable blocks until all appended bytes are durable.
	WaitDurable() error
}

// Conn is a gated connection. It appends each received byte to its Log exactly
// once, whether or not Read is being called.
type Conn struct {
	*netio.Conn
	socket *net.TCPConn
	raw    syscall.RawConn
	gate   *Gate
	flow   *flow
	log    Log
	// heldOffset is the stream offset of the latest ACK that had to wait.
	heldOffset      atomic.Uint32
	isPeekScheduled atomic.Bool
	isReading       atomic.Bool
	// loggedOffset is loggedCount, plus 1 for a FIN, for callers that do not hold the mutex.
	loggedOffset  atomic.Uint32
	resetsOnClose atomic.Bool
	isDetached    atomic.Bool
	// wasEmpty is set if the last read found no data. Changing it takes both the
	// socket's read lock and the mutex.
	wasEmpty bool
	delayed  delayedInput

	// mutex makes taking bytes from the socket and logging them one step.
	mutex sync.Mutex
	// loggedCount exceeds readCount by the logged bytes that are still in the socket.
	readCount, loggedCount uint64
	// isComplete is set when the log has all bytes that can ever be acknowledged.
	isComplete bool
	// isClosing is set when Close begins, and isClosed after its wait for revokeCopy.
	isClosing, isClosed bool
	// revokeCopy is that of the latest CopyState. acknowledgeFIN is set if the ACK of the
	// peer's FIN had to wait for it. Each runs once.
	revokeCopy, acknowledgeFIN func()
	// isSilenced is set while a close would send nothing and leave no socket.
	// isAbandoned makes that final.
	isSilenced, isAbandoned bool
	freeze                  freezeState
}

// Attach gates socket, which must not have been read or written. Until then,
// the peer gets no ACK for its data. The result must be closed.
func (g *Gate) Attach(socket *net.TCPConn, log Log) (*Conn, error) {
	c, err := g.newConn(socket, log)
	if err == nil {
		err = c.registerFlow()
	}
	if err != nil {
		return nil, fmt.Errorf("gate the connection from %s: %w", socket.RemoteAddr(), err)
	}
	return c, nil
}

// registerFlow holds the mutex, so that no watermark advances before the early segments are logged.
func (c *Conn) registerFlow() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.gate.registerSocket(c.flow)
	if err == nil && len(c.flow.earlySegments) > 0 {
		for _, segment := range c.flow.earlySegments {
			c.appendSegmentLocked(segment)
		}
		c.appendLocked(nil, false)
	}
	c.flow.earlySegments = nil
	return err
}

func (g *Gate) newConn(socket *net.TCPConn, log Log) (*Conn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: netio.Wrap(socket).(*netio.Conn), socket: socket, raw: raw, gate: g, log: log}
	c.flow = &flow{tuple: rawtcp.GetTuple(socket), socket: raw, conn: c, notifyHeld: c.handleHeldAck}
	return c, nil
}

// Reject closes a socket that was not attached, and acknowledges none of its bytes.
func (g *Gate) Reject(socket *net.TCPConn) {
	defer socket.Close()
	raw, err := socket.SyscallConn()
	if f := (&flow{tuple: rawtcp.GetTuple(socket), socket: raw}); err == nil && g.registerSocket(f) == nil {
		if len(f.earlySegments) > 0 {
			_ = socket.SetLinger(0) // A reset has no SACK block. The call fails only for a closed socket.
		}
		f.earlySegments = nil
		g.retireFlow(f)
	}
}

func (g *Gate) registerSocket(f *flow) error {
	return rawtcp.Control(f.socket, func(fd int) error {
		parameters, err := rawtcp.GetParameters(fd)
		if err = errors.Join(err, inlineUrgentData(fd)); err != nil {
			return err
		}
		if f.firstSendSequence, f.firstReceiveSequence, err = rawtcp.GetFirstSequences(fd); err != nil {
			return err
		}
		return g.addFlow(f, parameters)
	})
}

// inlineUrgentData keeps an urgent byte from taking a sequence number without being read.
func inlineUrgentData(fd int) error {
	return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
}

// Read returns only bytes that it has appended to the log.
func (c *Conn) Read(buffer []byte) (length int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	waitErr := c.readWhenReady(func(fd uintptr) bool {
		length, err = c.readAvailable(int(fd), buffer)
		return !errors.Is(err, unix.EAGAIN)
	})
	return length, c.explainReadResult(length, err, waitErr)
}

// ReadBuffer is Read for a netio.BufferReader.
func (c *Conn) ReadBuffer() (buffer *netio.Buffer, length int, err error) {
	waitErr := c.readWhenReady(func(fd uintptr) bool {
		buffer = netio.GetBuffer()
		if length, err = c.readAvailable(int(fd), buffer[:]); length == 0 {
			buffer.Release()
			buffer = nil
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return buffer, length, c.explainReadResult(length, err, waitErr)
}

func (c *Conn) readWhenReady(read func(fd uintptr) (isDone bool)) error {
	c.isReading.Store(true)
	err := c.raw.Read(read)
	c.isReading.Store(false)
	c.schedulePeek()
	return err
}

func (c *Conn) explainReadResult(length int, readErr, waitErr error) error {
	switch {
	case length > 0:
		return nil
	case c.isDetached.Load():
		return ErrDetached
	case waitErr != nil:
		return waitErr
	case readErr != nil:
		return os.NewSyscallError("read", readErr)
	default:
		return io.EOF
	}
}

func (c *Conn) readAvailable(fd int, buffer []byte) (int, error) {
	if c.wasEmpty {
		c.gate.rounds.admitRead()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waitUntilThawedLocked()
	if c.isDetached.Load() || c.isClosing {
		return 0, net.ErrClosed
	}
	if len(c.freeze.unread) > 0 {
		return c.takeUnreadLocked(buffer), nil
	}
	length, err := c.readSocketLocked(fd, buffer)
	c.wasEmpty = length == 0
	return length, err
}

func (c *Conn) readSocketLocked(fd int, buffer []byte) (int, error) {
	length, err := netio.Read(fd, buffer)
	if err != nil {
		return 0, err
	}
	c.readCount += uint64(length)
	if c.readCount > c.loggedCount {
		c.appendLocked(buffer[length-int(c.readCount-c.loggedCount):length], false)
	} else if length == 0 {
		c.appendLocked(nil, true)
	}
	return length, nil
}

// appendLocked logs data, and advances the watermark once it is durable.
func (c *Conn) appendLocked(data []byte, isLast bool) {
	if c.isComplete {
		return
	}
	c.loggedCount, c.isComplete = c.loggedCount+uint64(len(data)), isLast
	byteCount := c.loggedCount
	if c.loggedOffset.Store(uint32(byteCount)); isLast {
		c.loggedOffset.Add(1)
	}
	if isLast && c.needsRevocationLocked() {
		c.log.AppendWire(data, c.deferFINAcknowledgementLocked(byteCount))
	} else {
		c.log.AppendWire(data, func() { c.flow.advanceWatermark(byteCount, isLast) })
	}
	if c.flow.hasHeld.Load() {
		c.log.StartFlush()
	}
}

// deferFINAcknowledgementLocked returns the handleDurable for a stream of byteCount bytes. The peer
// does not repeat an acknowledged FIN, so a connection restored from a copy would never receive it.
func (c *Conn) deferFINAcknowledgementLocked(byteCount uint64) (handleDurable func()) {
	revokeCopy, acknowledgeFIN := c.revokeCopy, sync.OnceFunc(func() { c.flow.advanceWatermark(byteCount, true) })
	c.acknowledgeFIN = acknowledgeFIN
	return func() {
		c.flow.advanceWatermark(byteCount, false)
		go func() {
			revokeCopy()
			acknowledgeFIN()
		}()
	}
}

func (c *Conn) isOwnerLocked() bool { return c.freeze.saved == nil && !c.isAbandoned }

func (c *Conn) needsRevocationLocked() bool {
	return c.revokeCopy != nil && c.isOwnerLocked() && !c.isClosed && !c.isDetached.Load()
}

// WriteAfter writes data if waitDurable succeeds. An ACK that becomes due meanwhile
// travels with data instead of in a segment of its own.
func (c *Conn) WriteAfter(waitDurable func() error, data []byte) (length int, err error) {
	c.flow.pendingReplyCount.Add(1)
	if err = waitDurable(); err == nil {
		// An ACK that is being released must not be overtaken by data.
		c.flow.mutex.Lock()
		length = c.TryWrite(data)
		c.flow.mutex.Unlock()
	}
	if c.flow.pendingReplyCount.Add(-1); c.flow.hasHeld.Load() {
		c.flow.releaseSegments()
	}
	if err != nil || length == len(data) {
		return length, err
	}
	restLength, err := c.Write(data[length:])
	if err != nil {
		length += restLength
		restLength, err = c.bufferUnwritten(data[length:], err)
	}
	return length + restLength, err
}

// SetLinger is that of net.TCPConn.
func (c *Conn) SetLinger(seconds int) error {
	c.resetsOnClose.Store(seconds == 0)
	return c.socket.SetLinger(seconds)
}

// Close revokes the results of CopyState, logs the unread bytes and closes the socket.
func (c *Conn) Close() error {
	c.mutex.Lock()
	c.isClosing = true
	if revokeCopy := c.revokeCopy; c.needsRevocationLocked() {
		c.mutex.Unlock()
		revokeCopy()
		c.mutex.Lock()
	}
	if c.isClosed { // Only the first call knows when the socket has sent its last segment.
		c.mutex.Unlock()
		return net.ErrClosed
	}
	c.isClosed = true
	c.wakeReaderLocked()
	isOwner := c.isOwnerLocked()
	if isOwner {
		c.flow.state.dropSegments(0)
	} else {
		// Only the close is silent. If the next owner is lost, this kernel may have to reset the peer.
		defer c.flow.state.dropSegments(0)
	}
	if isOwner && c.isSilenced && !c.resetsOnClose.Load() {
		_ = c.socket.SetLinger(-1) // It fails only for a closed socket.
	}
	if isOwner && !c.isDetached.Load() {
		_ = rawtcp.Control(c.raw, c.completeLogLocked) // A failed socket acknowledges nothing more.
	}
	if c.acknowledgeFIN != nil { // The watermark must be final before retireFlow.
		c.log.AppendWire(nil, c.acknowledgeFIN)
	}
	c.log.AppendWire(nil, func() { c.gate.retireFlow(c.flow) })
	c.mutex.Unlock()
	return c.Conn.Close()
}

// completeLogLocked lets the kernel acknowledge a FIN that arrives after the
// close. A socket that is shut down answers data with a reset, so from then on
// only a FIN can take the next sequence number.
func (c *Conn) completeLogLocked(fd int) error {
	if c.isComplete {
		return nil
	}
	if err := c.logUnreadLocked(fd); err != nil || c.loggedCount > c.readCount || c.resetsOnClose.Load() {
		return err // The close sends a reset.
	}
	if err := errors.Join(unix.Shutdown(fd, unix.SHUT_RDWR), c.logUnreadLocked(fd)); err != nil {
		return err
	}
	c.appendLocked(nil, true)
	return nil
}
