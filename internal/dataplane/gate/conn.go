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
	// calls run one at a time, in order. After Conn.Abandon, it may omit earlier ones.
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
	// ResumeReader precedes each attempt of Read to take bytes, and may block.
	// ParkReader follows one that has taken none, before Read waits.
	ResumeReader()
	ParkReader()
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
	// wasEmpty is set if the last read found no data. The socket's read lock guards it.
	wasEmpty bool
	delayed  delayedInput
	// restoredOutputSize is that of State.Output in a restored connection. It is immutable.
	restoredOutputSize uint64
	// repairMutex keeps reads from failing in repair mode. No lock is taken under it.
	repairMutex sync.Mutex

	// mutex makes taking bytes from the socket and logging them one step.
	mutex sync.Mutex
	// loggedCount exceeds readCount by the logged bytes that are still in the socket.
	readCount, loggedCount uint64
	// isComplete is set when the log has all bytes that can ever be acknowledged.
	isComplete bool
	isClosed   bool
	// isSilenced is set while a close would send nothing and leave no socket.
	// isAbandoned makes that final.
	isSilenced, isAbandoned bool
	// first is the state before the first byte of each direction.
	first  rawtcp.State
	unread unreadInput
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
	var err error
	c.first, err = c.gate.registerSocket(c.flow)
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
	f := &flow{tuple: rawtcp.GetTuple(socket), socket: raw}
	if err == nil {
		_, err = g.registerSocket(f)
	}
	if err == nil {
		if len(f.earlySegments) > 0 {
			_ = socket.SetLinger(0) // A reset has no SACK block. The call fails only for a closed socket.
		}
		f.earlySegments = nil
		g.retireFlow(f)
	}
}

func (g *Gate) registerSocket(f *flow) (first rawtcp.State, _ error) {
	err := rawtcp.Control(f.socket, func(fd int) (err error) {
		first, err = rawtcp.ReadFirstState(fd, f.tuple)
		if err = errors.Join(err, inlineUrgentData(fd)); err != nil {
			return err
		}
		f.firstSendSequence, f.firstReceiveSequence = first.SendSequence, first.ReceiveSequence
		return g.addFlow(f, first.Parameters)
	})
	return first, err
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
	c.log.ResumeReader()
	length, err := c.readSocket(fd, buffer)
	if c.wasEmpty = length == 0; errors.Is(err, unix.EAGAIN) {
		c.log.ParkReader()
	}
	return length, err
}

func (c *Conn) readSocket(fd int, buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDetached.Load() || c.isClosed {
		return 0, net.ErrClosed
	}
	if c.unread.restoredSize > 0 {
		return c.unread.takeRestored(buffer), nil
	}
	if c.unread.endsWithFIN {
		return 0, nil
	}
	c.repairMutex.Lock()
	length, err := netio.Read(fd, buffer)
	c.repairMutex.Unlock()
	if err != nil {
		return 0, err
	}
	c.unread.discardBytes(min(length, int(c.loggedCount-c.readCount)))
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
	if c.isComplete || c.isAbandoned {
		return
	}
	c.loggedCount, c.isComplete = c.loggedCount+uint64(len(data)), isLast
	byteCount := c.loggedCount
	if c.loggedOffset.Store(uint32(byteCount)); isLast {
		c.loggedOffset.Add(1)
	}
	c.log.AppendWire(data, func() { c.flow.advanceWatermark(byteCount, isLast) })
	if c.flow.hasHeld.Load() {
		c.log.StartFlush()
	}
}

// ExpectWrite makes the ACKs that become due wait for the next WriteExpected, so that they
// travel with its data instead of in segments of their own.
func (c *Conn) ExpectWrite() { c.flow.pendingReplyCount.Add(1) }

// WriteExpected follows each ExpectWrite. data may be empty.
func (c *Conn) WriteExpected(data []byte) error {
	// An ACK that is being released must not be overtaken by data.
	c.flow.mutex.Lock()
	length := c.TryWrite(data)
	c.flow.mutex.Unlock()
	if c.flow.pendingReplyCount.Add(-1); c.flow.hasHeld.Load() {
		c.flow.releaseSegments()
	}
	if length == len(data) {
		return nil
	}
	_, err := c.Write(data[length:])
	return err
}

// SetLinger is that of net.TCPConn.
func (c *Conn) SetLinger(seconds int) error {
	c.resetsOnClose.Store(seconds == 0)
	return c.socket.SetLinger(seconds)
}

// Close logs the unread bytes and closes the socket. Unless Abandon precedes it,
// no result of CopyState may be restored afterwards.
func (c *Conn) Close() error {
	c.mutex.Lock()
	if c.isClosed { // Only the first call knows when the socket has sent its last segment.
		c.mutex.Unlock()
		return net.ErrClosed
	}
	c.permitCloseLocked()
	if c.isClosed = true; c.isAbandoned {
		// Only the close is silent. If the next owner is lost, this kernel may have to reset the peer.
		defer c.flow.state.dropSegments(0)
	} else if !c.isDetached.Load() {
		_ = rawtcp.Control(c.raw, c.completeLogLocked) // A failed socket acknowledges nothing more.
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
