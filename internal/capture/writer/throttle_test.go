package writer

import (
	"math"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestDebtOutlivesTheStreamsOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Writer
		w.throttle.pressure.Store(math.MaxUint8)
		address := netip.MustParseAddr("192.0.2.1")
		heavy := w.throttle.acquireSource(address)
		w.throttle.addUsage(heavy, 30*minSourceRate, time.Now())
		w.throttle.releaseSource(heavy)
		if w.AdmitsSource(address) || !w.AdmitsSource(address.Next()) {
			t.Error("expected a refusal of only the source with a debt")
		}
		time.Sleep(sourceSweepInterval)
		if !w.AdmitsSource(address.Next()) || len(w.throttle.sources) != 0 {
			t.Errorf("%d sources remain after their debt is paid", len(w.throttle.sources))
		}
	})
}

func TestThrottleDelaysOnlyASourceAboveItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limits throttle
		limits.pressure.Store(math.MaxUint8)
		idle := limits.acquireSource(netip.MustParseAddr("2001:db8:1::1"))
		heavy := limits.acquireSource(netip.MustParseAddr("2001:db8::1"))
		samePrefix := limits.acquireSource(netip.MustParseAddr("2001:db8::2"))
		limits.addUsage(heavy, 10*minSourceRate, time.Now())
		if delay := limits.computeDelay(idle); delay > 0 {
			t.Errorf("a source that was never charged waits %s", delay)
		}
		if delay, expected := limits.computeDelay(samePrefix), 10*time.Second-sourceBurst; delay != expected {
			t.Errorf("the heavy prefix waits %s, expected %s", delay, expected)
		}
		time.Sleep(10 * time.Second) // The debt is paid.
		for _, acquired := range []*source{idle, heavy, samePrefix} {
			limits.releaseSource(acquired)
		}
		if len(limits.sources) != 0 {
			t.Errorf("%d sources remain after their release", len(limits.sources))
		}
	})
}
