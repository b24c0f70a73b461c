package link

import (
	"context"

	"decoysplice/internal/protocol"
)

// ForwardedConn is implemented by a session that may be a leg of another link.
// If that leg was opened with a copy of the session's request, the readers of
// the two links pass frames on without decoding or keeping them. The session's
// Read and Write are then never called, and closing the leg ends the route.
type ForwardedConn interface {
	protocol.Conn
	// ObserveTraffic is called at least once for each activityInterval with
	// input, unless the leg is replaceable. It must not block.
	ObserveTraffic()
	// GetLeg returns nil if the session is not a leg.
	GetLeg() *Leg
}

// findRoute returns the leg that can continue the channel of request, or nil.
func findRoute(session protocol.Conn, request OpenRequest) *Leg {
	forwarded, ok := session.(ForwardedConn)
	if !ok || request.Detachable {
		return nil
	}
	if leg := forwarded.GetLeg(); leg != nil && leg.id == request.channelID {
		return leg
	}
	return nil
}

func (l *serverLeg) routeSession(session ForwardedConn, outbound *Leg) error {
	defer session.Close()
	l.startRoute(session, outbound)
	<-l.ctx.Done()
	return context.Cause(l.ctx)
}

// startRoute accepts the leg, and passes on the output that outbound already has.
func (l *serverLeg) startRoute(session ForwardedConn, outbound *Leg) {
	var batch flushBatch
	defer batch.flushLanes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outbound.mutex.Lock()
	defer outbound.mutex.Unlock()
	l.session, l.outbound, outbound.inbound = session, outbound, l
	l.acceptRouteLocked(&batch)
	routeStored := func(sequence uint32, frame Frame) {
		l.routeOutput(laneFrame{Frame: frame, channelHeader: channelHeader{id: l.id, epoch: l.epoch, sequence: sequence}}, false, &batch)
	}
	for index, frame := range outbound.queue[outbound.readIndex:] {
		routeStored(outbound.readCount+uint32(index), frame)
	}
	for sequence, frame := range outbound.outOfOrder {
		routeStored(sequence, frame)
	}
	outbound.queue, outbound.readIndex, outbound.outOfOrder = nil, 0, nil
	if outbound.err != nil {
		l.cancel(outbound.err)
	}
}

func (l *serverLeg) acceptRouteLocked(batch *flushBatch) {
	batch.sendFrame(l.control.connection.Load(), l.buildFrameLocked(Frame{Type: frameAccept, Payload: encodeAccept(true, l.outbound)}, 0))
}

// routeInputLocked does not defer a frame again: its batch is already formed.
func (l *serverLeg) routeInputLocked(frame laneFrame, batch *flushBatch) {
	if frame.readCount == 0 {
		l.acceptRouteLocked(batch) // The first one was lost.
	}
	l.session.ObserveTraffic()
	batch.sendFrameNow(l.outbound.client.connection.Load(), frame)
}

// routeOutput takes a frame from an untrusted host.
func (l *serverLeg) routeOutput(frame laneFrame, mayDefer bool, batch *flushBatch) {
	switch frame.Type {
	case frameMessage, frameEnd, frameAcknowledge, frameTakeOver:
		if len(frame.Payload) >= minBulkSize {
			frame.laneIndex = bulkLane
		}
		frame.isDeferred = frame.isDeferred && (mayDefer || frame.Type == frameAcknowledge)
		batch.sendFrame(l.owner.Load().control.connection.Load(), frame)
	default:
	}
}

// requestResume asks the client for the frames that the route's next hop lost.
func (l *serverLeg) requestResume() {
	owner := l.owner.Load()
	owner.control.connection.Load().sendFrame(laneFrame{Frame: Frame{Type: frameResume}, channelHeader: channelHeader{id: l.id, epoch: owner.epoch}})
}
