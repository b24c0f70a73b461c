package proxy

import (
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol/generic"
)

const (
	// probeRate and sourceProbeRate are probes a second. Each can also come in a burst of probeBurst.
	probeRate, sourceProbeRate, probeBurst = 500, 50, 1000
	// probeBucketCount bounds the memory of the sources' rates. Sources with one hash share a rate.
	probeBucketCount = 4096
	// probeShare divides connection_limit into the limit on open probes, and sourceProbeShare that into each source's.
	probeShare, sourceProbeShare = 8, 4
	// probeTimeout outlasts the 6 s for which nmap waits for a greeting before it sends a request.
	probeTimeout = 10 * time.Second
	// relayedProbeTimeout takes the place of the eviction of idle sessions.
	relayedProbeTimeout = 5 * time.Minute
	maxProbeSize        = 16 << 10
)

// probeLimiter admits probes: raw connections to a range of ports, or to a port without a decoy. A scan
// makes millions, so they have limits of their own, and neither evict a session nor wait in its queues.
type probeLimiter struct {
	mutex     sync.Mutex
	usage     fairshare.Usage
	openCount int
	total     *rate.Limiter
	sources   [probeBucketCount]*rate.Limiter
	seed      maphash.Seed
}

// tryAcquire must be followed by releaseProbe if it succeeds.
func (l *probeLimiter) tryAcquire(source netip.Addr, connectionLimit int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.total == nil {
		l.usage, l.total, l.seed = fairshare.Usage{}, rate.NewLimiter(probeRate, probeBurst), maphash.MakeSeed()
	}
	bucket := &l.sources[maphash.Comparable(l.seed, source)%probeBucketCount]
	if *bucket == nil {
		*bucket = rate.NewLimiter(sourceProbeRate, probeBurst/sourceProbeShare)
	}
	limit := max(connectionLimit/probeShare, sourceProbeShare)
	if l.openCount >= limit || l.usage[source] >= limit/sourceProbeShare || !(*bucket).Allow() || !l.total.Allow() {
		return false
	}
	l.openCount++
	l.usage.AddUnits(source, 1)
	return true
}

func (l *probeLimiter) releaseProbe(source netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openCount--
	l.usage.AddUnits(source, -1)
}

var errProbeTimeout = errors.New("probe: timeout")

// probeKind says whether a connection is a probe, and what answers it.
type probeKind uint8

const (
	probeNone probeKind = iota
	// probeRelayed is a raw session of the operator's decoy.
	probeRelayed
	// probeRecorded gets no reply.
	probeRecorded
)

func (s *settings) classifyProbe(endpoint config.Endpoint) probeKind {
	switch {
	case endpoint.Protocol != generic.RawName:
		return probeNone
	case !s.hasRawDecoys[endpoint.Persona]:
		return probeRecorded
	case endpoint.Ports.IsSingle():
		return probeNone
	}
	return probeRelayed
}

// admitProbe sheds probes before any work of a session.
func (s *server) admitProbe(source netip.Addr, current *settings) (release func(), isAdmitted bool) {
	key := fairshare.GetSourceKey(source)
	if s.pressure.IsOverloaded() || !s.capture.Available() || !s.capture.AdmitsSource(source) ||
		!s.probes.tryAcquire(key, current.deployment.Sessions.ConnectionLimit) {
		s.metrics.droppedProbes.Inc()
		return nil, false
	}
	return func() { s.probes.releaseProbe(key) }, true
}

// recordProbe reads as a server that never answers, and returns why it stopped. The socket logs the bytes.
func (c *connection) recordProbe() (reason string) {
	_ = c.socket.SetReadDeadline(time.Now().Add(probeTimeout)) // On a closed socket the read fails.
	data, err := io.ReadAll(io.LimitReader(&c.socket, maxProbeSize))
	generic.RecordFirstBytes(c, data)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errProbeTimeout.Error()
	case len(data) == maxProbeSize:
		return "probe: size limit"
	}
	return "probe: " + cmp.Or(err, io.EOF).Error()
}
