package contain_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/protocol/event"
)

func TestEveryPacketOfAHostFloodIsCounted(t *testing.T) {
	// A dropped packet can also be one of the kernel's neighbor discovery.
	const packetCount, maxDiscoveryCount = 30_000, 10
	network, _ := installFirewall(t)
	var reportedCount atomic.Int64
	var watcher io.Closer
	testenv.RequireNoError(t, namespace.Run(network.Isolated, func() (err error) {
		watcher, err = contain.WatchBlocked(func(interfaceName string, attempt event.Egress) {
			if interfaceName == probe.DecoyInterface {
				reportedCount.Add(1 + int64(attempt.SuppressedCount))
			}
		})
		return err
	}))
	defer watcher.Close()
	testenv.RequireNoError(t, namespace.Run(network.Decoy, func() error {
		conn, err := net.ListenUDP("udp4", nil)
		for count := 0; err == nil && count < packetCount; count++ {
			_, err = conn.WriteToUDPAddrPort([]byte{0}, netip.MustParseAddrPort("203.0.113.2:9"))
		}
		return errors.Join(err, conn.Close())
	}))
	testenv.WaitUntil(t, "all packets are counted", func() bool { return reportedCount.Load() >= packetCount })
	if count := reportedCount.Load(); count > packetCount+maxDiscoveryCount {
		t.Errorf("the events count %d packets, expected %d", count, packetCount)
	}
}
