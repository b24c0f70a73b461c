package gate

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/dataplane/rawtcp"
)

// ErrClosing reports a connection that either side has begun to close.
var ErrClosing = errors.New("the connection is closing")

// freezeState is guarded by the mutex of its Conn.
type freezeState struct {
	// thawed is not nil while the connection is frozen, and is closed afterwards.
	thawed chan struct{}
	// unread holds logged bytes that have left the socket, and unwritten holds
	// bytes that were written while the connection was frozen.
	unread, unwritten []byte
	isIsolated        bool
	saved             *rawtcp.State
}

// State is a connection that moves to another gate.
type State struct {
	rawtcp.State
	// Unread is logged, and precedes ReceiveSequence.
	Unread []byte
}

// Freeze makes Read block and WriteAfter buffer its data, until Thaw or Close.
func (c *Conn) Freeze() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosing || c.isComplete || c.isDetached.Load() {
		return ErrClosing
	}
	c.freeze.thawed = make(chan struct{})
	return c.SetWriteDeadline(time.Unix(1, 0))
}

// IsAwaitingInput reports whether a Read is blocked.
func (c *Conn) IsAwaitingInput() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.wasEmpty && c.isReading.Load() && !c.isComplete
}

func (c *Conn) waitUntilThawedLocked() {
	for c.freeze.thawed != nil {
		thawed := c.freeze.thawed
		c.wasEmpty = true
		c.mutex.Unlock()
		<-thawed
		c.mutex.Lock()
	}
}

func (c *Conn) takeUnreadLocked(buffer []byte) int {
	length := copy(buffer, c.freeze.unread)
	c.freeze.unread, c.wasEmpty = c.freeze.unread[length:], false
	if len(c.freeze.unread) == 0 {
		c.freeze.unread = nil
	}
	return length
}

// bufferUnwritten returns writeErr, unless Freeze has caused it.
func (c *Conn) bufferUnwritten(data []byte, writeErr error) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.freeze.thawed == nil || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		return 0, writeErr
	}
	c.freeze.unwritten = append(c.freeze.unwritten, data...)
	return len(data), nil
}

// SaveState logs all that a frozen connection has received, and makes it ignore
// further segments. No write may be running. Close then sends nothing.
func (c *Conn) SaveState() (state State, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err = rawtcp.Control(c.raw, func(fd int) error {
		c.freeze.isIsolated = true
		if err := errors.Join(rawtcp.DropInput(fd), c.drainSocketLocked(fd)); err != nil {
			return err
		}
		saved, err := rawtcp.SaveState(fd, c.flow.tuple, c.flow.firstReceiveSequence+uint32(c.loggedCount))
		c.freeze.saved, state = &saved, State{State: saved, Unread: c.freeze.unread}
		return err
	})
	state.Unsent = append(state.Unsent, c.freeze.unwritten...)
	return state, err
}

// CopyState is SaveState for a connection that continues, and has sent all its
// output. From then on, the peer does not notice if the process ends before Close.
// The connection sends no FIN or RST, and acknowledges no FIN, until revokeCopy has returned.
// That must keep this and all earlier copies from being restored, and needs a timeout.
func (c *Conn) CopyState(revokeCopy func()) (state State, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosing || c.isComplete || c.loggedCount > c.readCount {
		return state, ErrUnconsumed
	}
	state.Unread = c.freeze.unread
	err = rawtcp.Control(c.raw, func(fd int) (err error) {
		state.State, err = rawtcp.CopyState(fd, c.flow.tuple, c.flow.firstReceiveSequence+uint32(c.loggedCount))
		return err
	})
	if err == nil {
		c.revokeCopy = sync.OnceFunc(revokeCopy)
		c.silenceCloseLocked()
	}
	return state, err
}

// silenceCloseLocked also frees the tuple at once, since the connection may return.
func (c *Conn) silenceCloseLocked() {
	if !c.isSilenced && !c.isClosed {
		c.isSilenced = true
		c.flow.state.dropSegments(rawtcp.FIN | rawtcp.RST)
		_ = c.socket.SetLinger(0) // It fails only for a closed socket.
	}
}

// Abandon precedes the Close of a connection that continues on another gate.
func (c *Conn) Abandon() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silenceCloseLocked()
	c.isAbandoned = true
}

func (c *Conn) drainSocketLocked(fd int) error {
	buffer := netio.GetBuffer()
	defer buffer.Release()
	defer func(wasEmpty bool) { c.wasEmpty = wasEmpty }(c.wasEmpty)
	for !c.isComplete && !c.isClosed {
		length, err := c.readSocketLocked(fd, buffer[:])
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		if err != nil {
			return err
		}
		c.freeze.unread = append(c.freeze.unread, buffer[:length]...)
	}
	return ErrClosing
}

// Thaw undoes Freeze and SaveState. The caller must write the result before
// any other data.
func (c *Conn) Thaw() (unwritten []byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.freeze.isIsolated {
		err = rawtcp.Control(c.raw, rawtcp.AcceptInput)
	}
	if c.freeze.saved != nil {
		err = errors.Join(err, rawtcp.Control(c.raw, c.freeze.saved.EndRepair))
	}
	unwritten = c.freeze.unwritten
	c.wakeReaderLocked()
	c.freeze = freezeState{unread: c.freeze.unread}
	return unwritten, errors.Join(err, c.SetWriteDeadline(time.Time{}))
}

func (c *Conn) wakeReaderLocked() {
	if c.freeze.thawed != nil {
		close(c.freeze.thawed)
		c.freeze.thawed = nil
	}
}

// Restore returns a connection in the condition in which SaveState left the
// original. socket is the result of state.RestoreSocket, and all bytes that were
// received must be durable.
func (g *Gate) Restore(socket *net.TCPConn, state State, log Log) (*Conn, error) {
	c, err := g.newConn(socket, log)
	if err != nil {
		return nil, err
	}
	c.freeze = freezeState{unread: state.Unread, unwritten: state.Unsent, saved: &rawtcp.State{}}
	c.flow.firstSendSequence, c.flow.firstReceiveSequence = state.SendSequence+uint32(len(state.Unacknowledged)), state.ReceiveSequence
	if err := errors.Join(c.Freeze(), rawtcp.Control(c.raw, inlineUrgentData)); err != nil {
		return nil, err
	}
	g.mutex.Lock()
	g.earlyInput.takeSegments(c.flow.tuple) // They did not reach this socket.
	g.mutex.Unlock()
	return c, g.addFlow(c.flow, state.Parameters)
}
