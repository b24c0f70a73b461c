package gate

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/dataplane/rawtcp"
)

// peekDelay is the time that the next Read gets to log the bytes of a held ACK.
const peekDelay = time.Millisecond

func (c *Conn) handleHeldAck(ack uint32) {
	c.heldOffset.Store(ack - c.flow.firstReceiveSequence)
	c.log.StartFlush()
	c.schedulePeek()
}

// schedulePeek makes sure that the bytes of a held ACK are logged even if nothing
// reads them. They stay in the socket, so the peer sees the ACK with a smaller
// window, as from any busy server. A pending Read calls it again when it returns.
func (c *Conn) schedulePeek() {
	if !c.isReading.Load() && c.hasUnloggedBytes() && !c.isPeekScheduled.Swap(true) {
		time.AfterFunc(peekDelay, c.logHeldBytes)
	}
}

func (c *Conn) hasUnloggedBytes() bool {
	return rawtcp.IsAfter(c.heldOffset.Load(), c.loggedOffset.Load())
}

func (c *Conn) logHeldBytes() {
	if c.log.WaitMemory() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPeekScheduled.Store(false)
	if !c.isDetached.Load() && !c.isClosed && !c.isReading.Load() && c.hasUnloggedBytes() {
		_ = rawtcp.Control(c.raw, c.logUnreadLocked) // Read reports a failed socket.
	}
}

// logUnreadLocked logs the bytes in the socket, and the FIN if it has arrived.
func (c *Conn) logUnreadLocked(fd int) error {
	info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return err
	}
	unreadCount, err := unix.IoctlGetUint32(fd, unix.SIOCINQ)
	if err != nil {
		return err
	}
	for end := c.readCount + uint64(unreadCount); c.loggedCount < end && !c.isComplete && !c.isAbandoned; {
		if err := c.logNextChunkLocked(fd); err != nil {
			return err
		}
	}
	if info.State == unix.BPF_TCP_CLOSE_WAIT {
		c.appendLocked(nil, true)
	}
	return nil
}

func (c *Conn) logNextChunkLocked(fd int) error {
	buffer := netio.GetBuffer()
	defer buffer.Release()
	skipCount := int(c.loggedCount - c.readCount)
	// TCP has SO_PEEK_OFF since Linux 6.9.
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, skipCount) == nil {
		skipCount = 0
	}
	c.repairMutex.Lock()
	data, err := peekAfter(fd, skipCount, buffer[:])
	c.repairMutex.Unlock()
	if err == nil {
		c.unread.chunks = append(c.unread.chunks, Chunk{slices.Clone(data)})
		c.appendLocked(data, false)
	}
	return err
}

// peekAfter returns unread bytes that follow the first skipCount. The skipped
// ones are copied into buffer too, and overwritten.
func peekAfter(fd, skipCount int, buffer []byte) ([]byte, error) {
	var vectors [][]byte
	for remaining := skipCount; remaining > 0; remaining -= len(buffer) {
		vectors = append(vectors, buffer[:min(remaining, len(buffer))])
	}
	length, _, _, _, err := unix.RecvmsgBuffers(fd, append(vectors, buffer), nil, unix.MSG_PEEK)
	if err != nil {
		return nil, err
	}
	if length <= skipCount {
		return nil, fmt.Errorf("the socket has %d unread bytes, expected more than %d", length, skipCount)
	}
	return buffer[:length-skipCount], nil
}
