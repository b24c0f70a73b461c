package gate

import (
	"errors"
	"log/slog"
	"net"
	"slices"

	"decoysplice/internal/dataplane/rawtcp"
)

// retransmittedSegmentCount is below the initial congestion window.
const retransmittedSegmentCount = 8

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
	c.first, c.isSilenced = state.State, true
	c.unread = unreadInput{chunks: state.Unread, skippedSize: state.SkippedSize, restoredSize: len(joinChunks(state.Unread)) - state.SkippedSize}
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
		log.AppendWire(nil, func() { c.startSending(output) })
		c.appendLocked(nil, false)
	}, nil
}

// startSending sends a window probe, which the watermark does not cover yet. Its header is that of the retransmission.
func (c *Conn) startSending(output []byte) {
	c.flow.mutex.Lock()
	c.flow.notifyReleased = func(header rawtcp.Segment) { c.retransmitOutput(header, output) }
	c.flow.mutex.Unlock()
	c.flow.state.dropSegments(silencedFlags)
	c.repairMutex.Lock()
	defer c.repairMutex.Unlock()
	_ = rawtcp.Control(c.raw, rawtcp.SendWindowProbe) // It fails only for a closed socket.
}

// retransmitOutput sends the start and the end of what the former owner may not have sent. The kernel has no
// round-trip time yet, and would wait for a second. The SACK of the last segment makes it send those in between.
func (c *Conn) retransmitOutput(header rawtcp.Segment, output []byte) {
	unacknowledgedCount, err := c.CountUnacknowledged()
	offset := max(len(output)-unacknowledgedCount, 0)
	payloads := slices.Collect(slices.Chunk(output[offset:], c.first.Parameters.MaxPayloadSize))
	header.Flags, header.Blocks, header.TruncatedSize = rawtcp.ACK|rawtcp.PSH, nil, 0
	for index, payload := range payloads {
		if err == nil && (index < retransmittedSegmentCount || index == len(payloads)-1) {
			header.Sequence, header.Payload = c.first.SendSequence+uint32(offset), payload
			err = c.gate.sender.Send(header)
		}
		offset += len(payload)
	}
	if err != nil {
		slog.Debug("a restored connection waits for its retransmission timeout", "destination", header.Destination, "error", err)
	}
}
