package proxy

import (
	"time"

	"decoysplice/internal/protocol/event"
)

// handoffStall measures how long a committed handoff holds its attacker: until the commit, and again from
// when the full machine's first output is ready until the socket has that. The relay's mutex guards it.
type handoffStall struct {
	// holdTime is zero unless a handoff awaits its first reply.
	holdTime  time.Duration
	readyTime time.Time
	// undeliveredSize is that of all outputs, and laterSize that of those after the first reply.
	undeliveredSize, laterSize int
	hasReply                   bool
}

func (s *handoffStall) markOutputReady() {
	if s.holdTime > 0 && s.readyTime.IsZero() {
		s.readyTime = time.Now()
	}
}

func (s *handoffStall) addOutput(size int) {
	s.markOutputReady()
	if s.undeliveredSize += size; s.hasReply {
		s.laterSize += size
	}
	s.hasReply = s.holdTime > 0
}

// timeDeliveryLocked takes the size of the outputs that the socket has got.
func (r *relay) timeDeliveryLocked(size int) {
	s := &r.handoffStall
	// A successor also delivers the outputs of the former owner.
	if s.undeliveredSize = max(s.undeliveredSize-size, 0); s.hasReply && s.undeliveredSize <= s.laterSize {
		delay := time.Since(s.readyTime)
		if r.closeReason == "" && r.owner.phase == ownerRunning {
			r.socket.log.AppendEvent(event.HandoffReply{Delay: delay})
		}
		r.countStallLocked(delay)
	}
}

// countStallLocked also runs at the end of the relay, for a handoff without a reply.
func (r *relay) countStallLocked(replyDelay time.Duration) {
	s := &r.handoffStall
	if s.holdTime == 0 {
		return
	}
	r.server.metrics.handoffStall.Observe((s.holdTime + replyDelay).Seconds())
	if s.holdTime+replyDelay <= event.MaxUnnoticedStall {
		r.server.metrics.fastHandoffs.Inc()
	}
	*s = handoffStall{undeliveredSize: s.undeliveredSize}
}
