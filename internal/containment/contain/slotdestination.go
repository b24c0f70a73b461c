package contain

import (
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/decoy/fakeserver"
)

// PrepareDestination makes the sinkhole answer a program's next TCP connection or DNS query to destination.
// If that fails, the slot's kernel stack refuses the attempt, and it is reported as blocked.
func (s *Slot) PrepareDestination(transport byte, destination netip.AddrPort) {
	address, isQuery := destination.Addr(), transport == unix.IPPROTO_UDP && destination.Port() == fakeserver.DNSPort
	isRemote := s.isRemote(address) && fakeserver.AnswersAddress(address)
	switch {
	case isQuery && (isRemote || address.IsLoopback()): // A resolver on loopback stands for a local cache.
		s.expectClient(transport, destination, getLoopbackAddress(address))
		// A program can also bind its socket to the slot's address.
		if binding := s.binding.Load(); binding != nil && binding.Target.Addr().BitLen() == address.BitLen() {
			s.expectClient(transport, destination, binding.Target.Addr())
		}
	case transport == unix.IPPROTO_TCP && isRemote && destination.Port() != 0:
		s.expectClient(transport, destination, netip.Addr{})
	}
}

func (s *Slot) expectClient(transport byte, destination netip.AddrPort, source netip.Addr) {
	if s.sinkhole.ExpectClient(s.namespace, sinkhole.Endpoint{Transport: transport, Address: destination, Source: source}) == nil {
		s.expected.addEndpoint(sinkhole.Endpoint{Transport: transport, Address: destination})
	}
}

// recentEndpoints remembers each endpoint for sinkhole.ClientTimeout. It is safe for concurrent use.
type recentEndpoints struct {
	mutex       sync.Mutex
	expiryTimes map[sinkhole.Endpoint]time.Time
	purgeTime   time.Time
}

func (r *recentEndpoints) addEndpoint(endpoint sinkhole.Endpoint) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.expiryTimes == nil {
		r.expiryTimes = map[sinkhole.Endpoint]time.Time{}
	}
	if r.expiryTimes[endpoint] = now.Add(sinkhole.ClientTimeout); now.After(r.purgeTime) {
		maps.DeleteFunc(r.expiryTimes, func(_ sinkhole.Endpoint, expiryTime time.Time) bool { return now.After(expiryTime) })
		r.purgeTime = now.Add(sinkhole.ClientTimeout)
	}
}

func (r *recentEndpoints) hasEndpoint(endpoint sinkhole.Endpoint) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.expiryTimes[endpoint])
}
