// Package fairshare decides which source yields a scarce resource, such as slots
// or connections. It has no effect while the resource has free capacity.
package fairshare

import (
	"net/netip"
	"time"
)

const (
	// IdleBudget is the result of WeighIdleTime from which a connected client yields.
	IdleBudget = 3 * time.Minute
	// minDominantCount keeps chance from making a source dominant in a small pool.
	minDominantCount = 8
)

// GetSourceKey groups IPv6 sources by /64, which one host can use entirely. An
// IPv4 address is its own key.
func GetSourceKey(source netip.Addr) netip.Addr {
	source = source.Unmap()
	return netip.PrefixFrom(source, min(source.BitLen(), 64)).Masked().Addr()
}

// Usage counts the units of a resource by the result of GetSourceKey.
type Usage map[netip.Addr]int

// AddUnits changes the count of source by delta.
func (u Usage) AddUnits(source netip.Addr, delta int) {
	u[source] += delta
	if u[source] == 0 {
		delete(u, source)
	}
}

// IsDominant reports whether source has more than half of capacity. Its clients
// then yield to other sources even if they are active.
func (u Usage) IsDominant(source netip.Addr, capacity int) bool {
	return u[source] >= max(minDominantCount, capacity/2+1)
}

// WeighIdleTime multiplies idleTime by the number of units that holder has in
// excess of requester, if any.
func (u Usage) WeighIdleTime(idleTime time.Duration, holder, requester netip.Addr) time.Duration {
	return idleTime * time.Duration(max(u[holder]-u[requester], 1))
}
