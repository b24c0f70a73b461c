package contain

import (
	"golang.org/x/sys/unix"

	"decoysplice/internal/agent/egress"
	"decoysplice/internal/protocol/event"
)

// overflowCheckInterval is fewer packets than the observer's buffer holds, so a
// check follows each overflow.
const overflowCheckInterval = 16

// reportOverflow counts the packets that the kernel has dropped since the last call
// because the observer's buffer was full.
func (s *Slot) reportOverflow() {
	statistics, err := s.observer.GetsockoptTpacketStats(unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil || statistics.Drops == 0 {
		return
	}
	s.reportAttempt(buildOverflowEvent(statistics.Drops), s.events.Report)
}

func buildOverflowEvent(dropCount uint32) event.Egress {
	return event.Egress{
		Action: egress.Blocked, Protocol: "ip", Destination: "unknown", Detail: "sent too fast to be examined, and possibly local",
		SuppressedCount: int(dropCount) - 1,
	}
}
