package gate

import (
	"errors"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

// ErrClosing reports a connection that is closed or detached.
var ErrClosing = errors.New("the connection is closing")

// silencedFlags are dropped while another gate may continue a connection.
const silencedFlags = rawtcp.FIN | rawtcp.RST

// Chunk is a part of a stream. Its bytes never change.
type Chunk struct {
	Data []byte `snapshot:",immutable"`
}

func joinChunks(chunks []Chunk) (joined []byte) {
	for _, chunk := range chunks {
		joined = append(joined, chunk.Data...)
	}
	return joined
}

// unreadInput has copies of the logged bytes that Read has not returned. The first
// restoredSize of them are not in the socket.
type unreadInput struct {
	chunks []Chunk
	// skippedSize is the part of the first chunk that was read.
	skippedSize, restoredSize int
	// endsWithFIN is set if the peer's FIN follows the restored bytes.
	endsWithFIN bool
}

func (u *unreadInput) discardBytes(size int) {
	for u.skippedSize += size; len(u.chunks) > 0 && u.skippedSize >= len(u.chunks[0].Data); {
		u.skippedSize -= len(u.chunks[0].Data)
		u.chunks[0], u.chunks = Chunk{}, u.chunks[1:]
	}
}

func (u *unreadInput) takeRestored(buffer []byte) int {
	length := copy(buffer, u.chunks[0].Data[u.skippedSize:])
	u.restoredSize -= length
	u.discardBytes(length)
	return length
}

// State is a connection that may continue on another gate.
type State struct {
	rawtcp.State
	// Unread, without its first SkippedSize bytes, is logged and precedes ReceiveSequence.
	Unread      []Chunk
	SkippedSize int
	// Output starts at SendSequence. The peer may have any part of it.
	Output []Chunk
	// HasPeerClosed is set if the peer's FIN precedes ReceiveSequence. A restored socket does not know of that.
	HasPeerClosed bool
}

// CountUnacknowledged returns the number of written bytes that the peer has not acknowledged.
func (c *Conn) CountUnacknowledged() (count int, _ error) {
	err := rawtcp.Control(c.raw, func(fd int) error {
		size, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
		count = int(size)
		return err
	})
	return count, err
}

// HasUnsentOutput reports whether written bytes have yet to leave. Restored ones count until their acknowledgement.
func (c *Conn) HasUnsentOutput() (hasUnsent bool) {
	_ = rawtcp.Control(c.raw, func(fd int) error { // A closed socket sends nothing.
		info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
		hasUnsent = err == nil && info.State != unix.BPF_TCP_CLOSE && (info.Notsent_bytes > 0 || info.Bytes_acked < c.restoredOutputSize)
		return err
	})
	return hasUnsent
}

// CopyState calls use with the connection's state, while no byte is read or logged. output holds
// the bytes from number outputOffset on. From then on, the peer does not notice if the process ends before Close.
func (c *Conn) CopyState(output []Chunk, outputOffset uint64, use func(State)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.isDetached.Load() {
		return ErrClosing
	}
	if c.first.Time.IsZero() {
		if err := rawtcp.Control(c.raw, c.first.ReadClock); err != nil {
			return err
		}
	}
	c.silenceCloseLocked()
	state := State{State: c.first, Unread: c.unread.chunks, SkippedSize: c.unread.skippedSize, Output: output}
	state.SendSequence += uint32(outputOffset)
	state.ReceiveSequence += uint32(c.loggedCount)
	if state.HasPeerClosed = c.isComplete || c.unread.endsWithFIN; c.isComplete {
		state.ReceiveSequence++
	}
	use(state)
	return nil
}

// silenceCloseLocked also frees the tuple at once, since the connection may return.
func (c *Conn) silenceCloseLocked() {
	if !c.isSilenced && !c.isClosed {
		c.isSilenced = true
		c.flow.state.dropSegments(silencedFlags)
		_ = c.socket.SetLinger(0) // It fails only for a closed socket.
	}
}

// permitCloseLocked lets a FIN or reset leave, since no result of CopyState will be restored.
func (c *Conn) permitCloseLocked() {
	if !c.isSilenced || c.isAbandoned || c.isClosed {
		return
	}
	c.isSilenced = false
	if c.flow.state.dropSegments(0); !c.resetsOnClose.Load() {
		_ = c.socket.SetLinger(-1) // It fails only for a closed socket.
	}
}

// Abandon precedes the Close of a connection that may continue on another gate.
func (c *Conn) Abandon() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.silenceCloseLocked()
	if c.isAbandoned = true; !c.isClosed {
		c.flow.abandon()
	}
}
