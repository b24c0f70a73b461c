package gate

import (
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/rawtcp"
)

const (
	// retransmittedSegmentCount is below the initial congestion window.
	retransmittedSegmentCount = 8
	// probeAnswerMargin is added to two round trips.
	probeAnswerMargin = 30 * time.Millisecond
	// windowPollInterval bounds the stall of restored output after the peer has opened its window.
	windowPollInterval = 200 * time.Millisecond
)

// RestoreSocket returns a socket for Gate.Restore.
func (state *State) RestoreSocket(route rawtcp.Route, keepAlive net.KeepAliveConfig) (*net.TCPConn, error) {
	return state.State.RestoreSocket(route, keepAlive, joinChunks(state.Output))
}

// Restore continues the connection of state on socket, the result of state.RestoreSocket. No segment leaves
// before start is called, and log has called back. Byte 0 of the output is the first of state.Output.
func (g *Gate) Restore(socket *net.TCPConn, state State, log Log) (_ *Conn, start func(), _ error) {
	c, err := g.newConn(socket, log)
	if err != nil {
		return nil, nil, err
	}
	output := joinChunks(state.Output)
	c.first, c.isSilenced, c.restoredOutputSize = state.State, true, uint64(len(output))
	c.unread = unreadInput{chunks: state.Unread, skippedSize: state.SkippedSize, restoredSize: len(joinChunks(state.Unread)) - state.SkippedSize}
	c.unread.endsWithFIN = state.HasPeerClosed
	c.flow.firstSendSequence, c.flow.firstReceiveSequence, c.flow.isRestored = state.SendSequence+uint32(len(output)), state.ReceiveSequence, true
	if err := errors.Join(socket.SetLinger(0), rawtcp.Control(c.raw, inlineUrgentData)); err != nil {
		return nil, nil, err
	}
	if err := g.addFlow(c.flow, state.Parameters); err != nil {
		return nil, nil, err
	}
	c.flow.state.dropSegments(rawtcp.ACK | silencedFlags)
	return c, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.appendLocked(nil, false)
		log.AppendWire(nil, func() { c.startSending(output) })
	}, nil
}

// startSending sends a window probe, whose answer shows how much of output the peer has.
func (c *Conn) startSending(output []byte) {
	c.flow.state.dropSegments(silencedFlags)
	c.repairMutex.Lock()
	defer c.repairMutex.Unlock()
	if rawtcp.Control(c.raw, rawtcp.SendWindowProbe) == nil && len(output) > 0 { // It fails only for a closed socket.
		time.AfterFunc(2*c.first.Parameters.RoundTrip+probeAnswerMargin, func() { c.superviseOutput(output) })
	}
}

// superviseOutput returns once the peer has acknowledged output, or the socket has closed. The kernel counts all of output
// as sent, so it answers a closed window with the backoff of a retransmission, and ignores its reopening until that timer fires.
func (c *Conn) superviseOutput(output []byte) {
	// Each state of the peer gets one retransmission, so a silent one gets no more.
	type peerState struct {
		ackedSize  uint64
		windowSize uint32
	}
	var previous peerState
	for isFirst, isDone := true, false; !isDone; isFirst = false {
		err := rawtcp.Control(c.raw, func(fd int) error {
			info, err := unix.GetsockoptTCPInfo(fd, unix.SOL_TCP, unix.TCP_INFO)
			if isDone = err != nil || info.Bytes_acked >= uint64(len(output)) || info.State == unix.BPF_TCP_CLOSE; isDone {
				return err
			}
			current := peerState{info.Bytes_acked, info.Snd_wnd}
			needsRetransmission := isFirst || current != previous && info.Backoff > 0
			if previous = current; !needsRetransmission {
				return nil
			}
			return c.retransmitOutput(fd, info.Bytes_acked, output[info.Bytes_acked:min(info.Bytes_acked+uint64(info.Snd_wnd), uint64(len(output)))])
		})
		if err != nil {
			slog.Debug("a restored connection waits for its retransmission timeout", "destination", c.flow.tuple.Destination, "error", err)
			return
		}
		time.Sleep(windowPollInterval)
	}
}

// retransmitOutput sends the start and the end of data, which is at offset in the restored output. The kernel has no
// round-trip time yet, and would wait for a second. The SACK of the last segment makes it send those in between.
func (c *Conn) retransmitOutput(fd int, offset uint64, data []byte) error {
	segment, err := c.first.BuildHeader(fd)
	segment.Sequence, segment.Ack = c.first.SendSequence+uint32(offset), c.flow.dataWatermark.Load()
	payloads := slices.Collect(slices.Chunk(data, c.first.Parameters.MaxPayloadSize))
	for index, payload := range payloads {
		if segment.Payload = payload; err == nil && (index < retransmittedSegmentCount || index == len(payloads)-1) {
			err = c.gate.sender.Send(segment)
		}
		segment.Sequence += uint32(len(payload))
	}
	return err
}
