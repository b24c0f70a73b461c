package contain

import (
	"github.com/mdlayher/socket"
	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/egress"
	"decoysplice/internal/protocol/event"
)

// overflowCheckInterval is fewer packets than the observer's buffer holds, so a
// check follows each overflow.
const overflowCheckInterval = 16

func (s *Slot) reportOverflow() {
	if dropCount := takeDropCount(s.observer); dropCount > 0 {
		s.reportAttempt(buildOverflowEvent(dropCount), s.events.Report)
	}
}

// takeDropCount counts the packets that the kernel has dropped since the last call
// because the buffer of observer was full.
func takeDropCount(observer *socket.Conn) uint32 {
	statistics, err := observer.GetsockoptTpacketStats(unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0
	}
	return statistics.Drops
}

func buildOverflowEvent(dropCount uint32) event.Egress {
	return event.Egress{
		Action: egress.Blocked, Protocol: "ip", Destination: "unknown", Detail: "sent too fast to be examined, and possibly local",
		SuppressedCount: int(dropCount) - 1,
	}
}
