package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

func TestHostIsSlowOnlyWhileItLagsItsClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const typical = 5 * time.Millisecond
		p, shell, database := New(Options{}), newRequest(protocol.Full), newRequest(protocol.Full)
		database.Binding.Protocol = "postgres"
		peer, subject := &member{host: &host{}}, &member{host: &host{}}
		expectSlow := func(condition string, expected bool) {
			t.Helper()
			if actual := subject.host.slowness.isSlow(time.Now()); actual != expected || peer.host.slowness.isSlow(time.Now()) {
				t.Errorf("%s: isSlow is %t, expected %t and false for its peer", condition, actual, expected)
			}
		}
		observeOpens := func(request Request, peerLatency, subjectLatency time.Duration) {
			for range 2 * hostWindowSize {
				p.observeOpen(peer, request, peerLatency)
				p.observeOpen(subject, request, subjectLatency)
			}
		}
		observeOpens(shell, typical, typical)
		observeOpens(database, 10*typical, 10*typical)
		expectSlow("a class that is slow everywhere", false)
		p.observeOpen(subject, shell, 10*typical)
		expectSlow("one outlier", false)
		observeOpens(shell, typical, 3*typical)
		expectSlow("three times the latency", true)
		time.Sleep(2 * slownessHalfLife)
		expectSlow("no recent open", false)
	})
}
