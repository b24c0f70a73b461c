package contain

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/decoy/fakeserver"
)

// PrepareDestination makes the sinkhole answer a program's next TCP connection or DNS query to destination.
// If that fails, the slot's kernel stack refuses the attempt, and it is reported as blocked.
func (s *Slot) PrepareDestination(transport byte, destination netip.AddrPort) {
	switch address := destination.Addr(); {
	case s.isResolver(transport, destination):
		for _, source := range s.listSourceAddresses(address) {
			s.expectClient(transport, destination, source)
		}
	case transport == unix.IPPROTO_TCP && s.isRemote(address) && fakeserver.AnswersAddress(address) && destination.Port() != 0:
		s.expectClient(transport, destination, netip.Addr{})
	}
}

// isResolver includes a resolver on loopback, which stands for a local cache.
func (s *Slot) isResolver(transport byte, destination netip.AddrPort) bool {
	address := destination.Addr()
	return transport == unix.IPPROTO_UDP && destination.Port() == fakeserver.DNSPort && (s.isRemote(address) && fakeserver.AnswersAddress(address) || address.IsLoopback())
}

// listSourceAddresses includes the slot's address, to which a program can bind its socket.
func (s *Slot) listSourceAddresses(destination netip.Addr) []netip.Addr {
	sources := []netip.Addr{getLoopbackAddress(destination)}
	if binding := s.binding.Load(); binding != nil && binding.Target.Addr().BitLen() == destination.BitLen() {
		sources = append(sources, binding.Target.Addr())
	}
	return sources
}

// isExpected reports whether a socket of the sinkhole has received a packet.
func (s *Slot) isExpected(summary packetSummary) bool {
	endpoint := sinkhole.Endpoint{Transport: summary.transport, Address: netip.AddrPortFrom(summary.destination, summary.port), Source: summary.client.Addr()}
	return s.expected.hasEndpoint(endpoint) || summary.transport == unix.IPPROTO_UDP && s.sinkhole.IsListening(endpoint)
}

// answerQuery serves a DNS query that PrepareDestination has not preceded.
func (s *Slot) answerQuery(summary packetSummary) (isAnswered bool) {
	destination := netip.AddrPortFrom(summary.destination, summary.port)
	return s.isResolver(summary.transport, destination) && slices.Contains(s.listSourceAddresses(summary.destination), summary.client.Addr()) &&
		s.sinkhole.AnswerUnexpectedQuery(s.namespace, summary.client, destination, summary.data)
}

func (s *Slot) expectClient(transport byte, destination netip.AddrPort, source netip.Addr) {
	if endpoint := (sinkhole.Endpoint{Transport: transport, Address: destination, Source: source}); s.sinkhole.ExpectClient(s.namespace, endpoint) == nil {
		s.expected.addEndpoint(endpoint)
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
