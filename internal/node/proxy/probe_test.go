package proxy

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestProbesAreBoundedInNumberAndRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit, portCount = 8000, 65535
		// countAdmitted scans all ports from each of sourceCount sources at once.
		countAdmitted := func(l *probeLimiter, sourceCount int, closesAtOnce bool) (count int) {
			for index := range portCount {
				source := netip.AddrFrom4([4]byte{192, 0, 2, byte(index % sourceCount)})
				if l.tryAcquire(source, connectionLimit) {
					if count++; closesAtOnce {
						l.releaseProbe(source)
					}
				}
			}
			return count
		}
		for _, test := range []struct {
			sourceCount                  int
			closesAtOnce                 bool
			firstCount, countAfterSecond int
		}{{1, true, 250, 50}, {1, false, 250, 0}, {200, true, 1000, 500}, {200, false, 1000, 0}} {
			var limiter probeLimiter
			firstCount := countAdmitted(&limiter, test.sourceCount, test.closesAtOnce)
			time.Sleep(time.Second)
			if count := countAdmitted(&limiter, test.sourceCount, test.closesAtOnce); firstCount != test.firstCount || count != test.countAfterSecond {
				t.Errorf("%d and then %d probes are admitted, expected %+v", firstCount, count, test)
			}
		}
	})
}
