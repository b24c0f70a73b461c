package link

import (
	"context"
	"slices"
)

// ForwardedConn is implemented by a session that may be a leg of another link.
// The readers of the two links' lanes then pass its messages on without decoding
// them or waking a goroutine. Read and Write carry only those that have to wait.
type ForwardedConn interface {
	// GetLeg returns nil if the session is not a leg. No message is forwarded
	// after lease has ended.
	GetLeg() (leg *Leg, lease context.Context)
}

// route is the destination of a channel's messages.
type route struct {
	target *channel
	lease  context.Context
}

// joinChannels sets up forwarding if connection and session are both channels.
func joinChannels(connection frameConn, session ForwardedConn) {
	leg, lease := session.GetLeg()
	inbound, isShared := connection.(*channel)
	if leg == nil || !isShared {
		return
	}
	if outbound, isShared := leg.connection.(*channel); isShared {
		inbound.route.Store(&route{outbound, lease})
		outbound.route.Store(&route{inbound, lease})
	}
}

// forwardMessage copies payload to a lane of the channel's route, and returns
// that lane unflushed. It returns nil if the message must be queued instead.
func (c *channel) forwardMessage(sequence uint32, payload []byte) *lane {
	c.mutex.Lock()
	// A reader that waits on an empty queue has passed on all earlier frames.
	destination, isNext := c.route.Load(), sequence == c.receiveSequence && c.isReaderWaiting && len(c.queue) == 0 && c.err == nil
	// The opposite direction takes the two mutexes in reverse order. Later frames
	// stay in outOfOrder until receiveSequence advances.
	c.mutex.Unlock()
	if destination.target == nil || !isNext || destination.lease.Err() != nil {
		return nil
	}
	used := destination.target.tryQueueEncoded(payload)
	if used != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.receiveSequence++
		c.countReadLocked(frameOverhead + len(payload))
		if next, found := c.outOfOrder[c.receiveSequence]; found {
			c.enqueueLocked(next)
		}
	}
	return used
}

func (c *channel) tryQueueEncoded(payload []byte) *lane {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil || c.credit <= 0 || c.hasSentEnd {
		return nil
	}
	return c.queuePayloadLocked(frameMessage, payload)
}

// laneSet holds the lanes to which one reader has forwarded since its last flush.
type laneSet []*lane

func (s *laneSet) addLane(added *lane) {
	if !slices.Contains(*s, added) {
		*s = append(*s, added)
	}
}

// flushLanes does not block: a lane whose socket is full is left to its sender.
func (s *laneSet) flushLanes() {
	for _, l := range *s {
		if !l.stream.Load().tryFlush() {
			l.wakeSender()
		}
	}
	*s = slices.Delete(*s, 0, len(*s))
}
