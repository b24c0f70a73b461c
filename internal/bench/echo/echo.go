// Package echo measures the network between the hosts of a run. A probe is one
// UDP datagram that travels from an attacker's host to a proxy's, on to a full
// machine's, and back the same way.
package echo

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/bench/history"
	"decoysplice/internal/bench/workload"
)

// meanProbeInterval is the mean of exponential gaps, which cannot synchronize
// with periodic load.
const meanProbeInterval = 10 * time.Millisecond

// The positions of a probe on its route.
const (
	hopOrigin = iota
	hopProxy
	hopFull
	hopProxyReturn
	hopOriginReturn
	hopCount
)

// probe is the content of a datagram.
type probe struct {
	Hop         uint8
	HostIndexes [hopCount]uint16
	// Times holds the time at each hop, by the clock of its host.
	Times [hopCount]time.Duration
}

// Endpoint is one host's part of the measurement.
type Endpoint struct {
	// Conn is bound to Addresses[HostIndex].
	Conn      *net.UDPConn
	Addresses []netip.AddrPort
	HostIndex int
	StartTime time.Time
	// During Window, the host sends probes through random elements of
	// ProxyHostIndexes and FullHostIndexes. With an empty Window it only forwards.
	Window                            workload.Window
	ProxyHostIndexes, FullHostIndexes []int
}

// Run forwards probes until ctx is done, closes Conn, and returns the results of
// this host's own probes.
func (e *Endpoint) Run(ctx context.Context) (history.Echoes, error) {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { e.Conn.Close() })
	sentCount := make(chan int)
	go func() { sentCount <- e.sendProbes(ctx) }()
	echoes, err := e.receiveProbes()
	cancel()
	echoes.SentCount = <-sentCount
	if errors.Is(err, net.ErrClosed) {
		err = nil
	}
	return echoes, err
}

func (e *Endpoint) sendProbes(ctx context.Context) (sentCount int) {
	drawHost := func(indexes []int) uint16 { return uint16(indexes[rand.IntN(len(indexes))]) }
	delay := e.Window.Start - time.Since(e.StartTime)
	for sleep.For(ctx, delay) && time.Since(e.StartTime) < e.Window.End {
		origin, proxy := uint16(e.HostIndex), drawHost(e.ProxyHostIndexes)
		sent := probe{HostIndexes: [hopCount]uint16{origin, proxy, drawHost(e.FullHostIndexes), proxy, origin}}
		sent.Times[hopOrigin] = time.Since(e.StartTime)
		e.forwardProbe(sent)
		sentCount++
		delay = time.Duration(rand.ExpFloat64() * float64(meanProbeInterval))
	}
	return sentCount
}

func (e *Endpoint) forwardProbe(p probe) {
	p.Hop++
	hostIndex := int(p.HostIndexes[p.Hop])
	datagram, err := binary.Append(nil, binary.BigEndian, p)
	if err == nil && hostIndex < len(e.Addresses) {
		_, _ = e.Conn.WriteToUDPAddrPort(datagram, e.Addresses[hostIndex]) // The origin counts the probe as lost.
	}
}

func (e *Endpoint) receiveProbes() (history.Echoes, error) {
	echoes := history.Echoes{RoundTripCounts: map[time.Duration]int{}}
	offsets := offsetTable{}
	buffer := make([]byte, binary.Size(probe{}))
	for {
		size, err := e.Conn.Read(buffer)
		if err != nil {
			echoes.ClockOffsets = slices.Collect(maps.Values(offsets))
			return echoes, err
		}
		now := time.Since(e.StartTime)
		var received probe
		_, err = binary.Decode(buffer[:size], binary.BigEndian, &received)
		if err != nil || received.Hop >= hopCount {
			continue
		}
		received.Times[received.Hop] = now
		if received.Hop < hopOriginReturn {
			e.forwardProbe(received)
			continue
		}
		echoes.RoundTripCounts[(now-received.Times[hopOrigin]).Truncate(history.TimeResolution)]++
		offsets.addProbe(received)
	}
}

type offsetKey struct {
	hostIndex   int
	periodStart time.Duration
}

// offsetTable keeps the estimate of the fastest probe for each host and period.
type offsetTable map[offsetKey]history.ClockOffset

// addProbe assumes, as NTP does, that both directions took equally long.
func (t offsetTable) addProbe(p probe) {
	roundTrip := p.Times[hopOriginReturn] - p.Times[hopOrigin]
	for _, hop := range []int{hopProxy, hopFull} {
		key := offsetKey{hostIndex: int(p.HostIndexes[hop]), periodStart: p.Times[hopOrigin].Truncate(history.ClockOffsetPeriod)}
		if best, ok := t[key]; !ok || roundTrip < best.RoundTrip {
			offset := (p.Times[hop]+p.Times[hopOriginReturn-hop])/2 - (p.Times[hopOrigin] + roundTrip/2)
			t[key] = history.ClockOffset{HostIndex: key.hostIndex, PeriodStart: key.periodStart, Offset: offset, RoundTrip: roundTrip}
		}
	}
}
