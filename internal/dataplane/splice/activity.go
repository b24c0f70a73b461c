package splice

import (
	"math"
	"time"

	"decoysplice/internal/dataplane/rawtcp"
)

// Activity replaces the TCP_INFO of the attacker's socket, which the splice has frozen.
type Activity struct {
	// DataTime is when the latest new byte of either direction arrived, or else when the splice began.
	DataTime time.Time
	// UnansweredCount is the number of retransmissions and probes since the attacker's latest segment.
	UnansweredCount uint8
}

// GetActivity may be called concurrently with Forward.
func (s *Splice) GetActivity() Activity {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.activity
}

// updateActivityLocked must precede the addition of input to from's stream.
func (s *Splice) updateActivityLocked(from *peer, input rawtcp.Segment) {
	sent, hasData := &from.stream, len(input.Payload) > 0
	isNew := hasData && rawtcp.IsAfter(input.Sequence+uint32(len(input.Payload)), sent.end)
	if isNew {
		s.activity.DataTime = time.Now()
	}
	isRetransmission := input.Sequence == sent.acknowledged && (hasData && !isNew || input.Has(rawtcp.FIN) && sent.hasFIN)
	isProbe := input.Sequence == sent.acknowledged-1
	switch {
	case from == s.attacker:
		s.activity.UnansweredCount = 0
	case (isRetransmission || isProbe) && s.activity.UnansweredCount < math.MaxUint8:
		s.activity.UnansweredCount++
	}
}
