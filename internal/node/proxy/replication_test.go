package proxy

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

func TestProgressOfAFollowerWithdrawsNoCheckpoint(t *testing.T) {
	p := startTestProxy(t)
	log := p.capture.OpenStream(record.NewSessionID())
	defer log.Close()
	log.AppendEvent(event.Connect{Source: netip.MustParseAddrPort("198.51.100.1:40000")})
	r, limiter := &relay{connection: &connection{}}, rate.NewLimiter(0, sessionCheckpointRate)
	feed := &replicator{server: p.server, sessions: []replicatedSession{{
		relay: r, log: log, lastSequence: log.GetPosition().LastSequence, hasCheckpoint: true, limiter: limiter,
	}}}
	replicated := &feed.sessions[0]
	r.owner.hasNewExecutedEnd.Store(true)
	if !replicated.isCheckpointDue(time.Now()) {
		t.Error("no checkpoint is due after the progress, expected a replacement")
	}
	limiter.AllowN(time.Now(), sessionCheckpointRate-1)
	if replicated.isCheckpointDue(time.Now()) {
		t.Error("a replacement would take the last token, expected it to remain for the next record")
	}
	if batch := feed.sweepSessions(); len(batch.updates) != 0 || feed.validCount != 1 {
		t.Errorf("the sweep sent %d updates and left %d checkpoints, expected 0 and 1", len(batch.updates), feed.validCount)
	}
}
