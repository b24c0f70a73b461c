package splice

import (
	"testing"
	"time"

	"decoysplice/internal/dataplane/rawtcp"
)

func TestActivityCountsNewDataAndUnansweredSegments(t *testing.T) {
	newTestPeer := func() *peer { return newPeer(&endpoint{}, nil, rawtcp.Segment{Sequence: 100, Ack: 100}) }
	s := &Splice{log: &inputLog{}, attacker: newTestPeer(), decoy: newTestPeer()}
	for _, step := range []struct {
		name                   string
		isFromAttacker, hasFIN bool
		sequence, ack          uint32
		payload                string
		isActive               bool
		unansweredCount        uint8
	}{
		{name: "request", isFromAttacker: true, sequence: 100, ack: 100, payload: "a", isActive: true},
		{name: "its ACK", sequence: 100, ack: 101},
		{name: "reply", sequence: 100, ack: 101, payload: "bc", isActive: true},
		{name: "retransmission", sequence: 100, ack: 101, payload: "bc", unansweredCount: 1},
		{name: "second retransmission", sequence: 100, ack: 101, payload: "bc", unansweredCount: 2},
		{name: "its ACK", isFromAttacker: true, sequence: 101, ack: 102},
		{name: "window probe", sequence: 101, ack: 101, unansweredCount: 1},
		{name: "keepalive", isFromAttacker: true, sequence: 100, ack: 102, payload: "a"},
		{name: "FIN", sequence: 102, ack: 101, hasFIN: true},
		{name: "retransmitted FIN", sequence: 102, ack: 101, hasFIN: true, unansweredCount: 1},
	} {
		from, to := s.decoy, s.attacker
		if step.isFromAttacker {
			from, to = to, from
		}
		segment := rawtcp.Segment{Sequence: step.sequence, Ack: step.ack, Flags: rawtcp.ACK, Payload: []byte(step.payload)}
		if step.hasFIN {
			segment.Flags |= rawtcp.FIN
		}
		s.activity.DataTime = time.Time{}
		_, err := s.translateSegment(from, to, segment)
		if actual := s.GetActivity(); err != nil || actual.DataTime.IsZero() == step.isActive || actual.UnansweredCount != step.unansweredCount {
			t.Errorf("the activity is %+v (error: %v) after %+v", actual, err, step)
		}
	}
}
