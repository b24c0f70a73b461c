package contain_test

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func TestEveryPacketOfAFloodIsCounted(t *testing.T) {
	const packetCount = 5000
	var reportedCount atomic.Int64
	file, floodEnded := createSlotNamespace(t), make(chan struct{})
	slot, err := contain.AttachSlot(file, "", func(attempt event.Egress) {
		<-floodEnded // The observer's buffer overflows meanwhile.
		reportedCount.Add(1 + int64(attempt.SuppressedCount))
	})
	testenv.RequireNoError(t, err)
	defer slot.Close()
	testenv.RequireNoError(t, slot.Bind(protocol.Binding{SessionID: "session"}))
	err = namespace.Run(file, func() error {
		conn, err := net.ListenUDP("udp4", nil)
		for port := uint16(1000); err == nil && port < 1000+packetCount; port++ {
			_, err = conn.WriteToUDPAddrPort([]byte{0}, netip.AddrPortFrom(netip.MustParseAddr("203.0.113.2"), port))
		}
		return errors.Join(err, conn.Close())
	})
	close(floodEnded)
	testenv.RequireNoError(t, err)
	testenv.WaitUntil(t, "all packets are counted", func() bool { return reportedCount.Load() >= packetCount })
	if count := reportedCount.Load(); count != packetCount {
		t.Errorf("the events count %d packets, expected %d", count, packetCount)
	}
}
