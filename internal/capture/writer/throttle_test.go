package writer

import (
	"math"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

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
		for _, acquired := range []*source{idle, heavy, samePrefix} {
			limits.releaseSource(acquired)
		}
		if len(limits.sources) != 0 {
			t.Errorf("%d sources remain after their release", len(limits.sources))
		}
	})
}
