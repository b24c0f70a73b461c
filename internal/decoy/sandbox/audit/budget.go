package audit

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The bytes that a host records per second and in a burst, and a source's share of both.
const hostContentRate, hostContentBurst, sourceDivisor = 1 << 20, 256 << 20, 4

// contentBudget bounds the CPU time and log space of all recordings. A source that has
// used its share leaves half of the burst to the others. It is safe for concurrent use.
type contentBudget struct {
	mutex   sync.Mutex
	host    *rate.Limiter
	sources map[netip.Addr]*rate.Limiter
}

var hostContentBudget = newContentBudget()

func newContentBudget() *contentBudget {
	return &contentBudget{host: rate.NewLimiter(hostContentRate, hostContentBurst), sources: map[netip.Addr]*rate.Limiter{}}
}

func (b *contentBudget) reserveBytes(now time.Time, source netip.Addr, size int) (isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remainingSize := int(b.host.TokensAt(now)) - size
	if remainingSize < 0 {
		return false
	}
	if b.sources[source] == nil {
		maps.DeleteFunc(b.sources, func(_ netip.Addr, share *rate.Limiter) bool { return int(share.TokensAt(now)) == share.Burst() })
		b.sources[source] = rate.NewLimiter(hostContentRate/sourceDivisor, hostContentBurst/sourceDivisor)
	}
	return (b.sources[source].AllowN(now, size) || remainingSize >= hostContentBurst/2) && b.host.AllowN(now, size)
}
