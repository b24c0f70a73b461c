package probe

import (
	"context"
	"maps"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/mdlayher/socket"
	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/contain"
	"decoysplice/internal/dataplane/namespace"
)

var markerPattern = regexp.MustCompile(markerPrefix + "([a-z0-9-]+)" + markerSuffix)

var neighborDiscovery = gopacket.NewLayerClass([]gopacket.LayerType{
	layers.LayerTypeICMPv6NeighborSolicitation, layers.LayerTypeICMPv6NeighborAdvertisement,
})

// Observer records the IP packets that arrive in a network namespace.
type Observer struct {
	conn      *socket.Conn
	isIgnored func(source, destination netip.Addr) bool

	mutex    sync.Mutex
	arrivals map[string]bool
}

// Observe starts recording in the namespace target. It leaves out neighbor
// discovery, and the packets without a marker for which isIgnored is true.
func Observe(target *os.File, isIgnored func(source, destination netip.Addr) bool) (*Observer, error) {
	observer := &Observer{isIgnored: isIgnored, arrivals: map[string]bool{}}
	err := namespace.Run(target, func() (err error) {
		observer.conn, err = contain.OpenPacketSocket()
		return err
	})
	if err != nil {
		return nil, err
	}
	go observer.recordPackets()
	return observer, nil
}

func (o *Observer) recordPackets() {
	buffer := make([]byte, 2048)
	for {
		length, sender, err := o.conn.Recvfrom(context.Background(), buffer, 0)
		if err != nil {
			return
		}
		if length == 0 || sender.(*unix.SockaddrLinklayer).Pkttype == unix.PACKET_OUTGOING {
			continue
		}
		if description := o.describePacket(buffer[:length]); description != "" {
			o.mutex.Lock()
			o.arrivals[description] = true
			o.mutex.Unlock()
		}
	}
}

func (o *Observer) describePacket(data []byte) string {
	if match := markerPattern.FindSubmatch(data); match != nil {
		return string(match[1])
	}
	first, isIP := map[byte]gopacket.LayerType{4: layers.LayerTypeIPv4, 6: layers.LayerTypeIPv6}[data[0]>>4]
	if !isIP {
		return ""
	}
	packet := gopacket.NewPacket(data, first, gopacket.NoCopy)
	flow := packet.NetworkLayer().NetworkFlow()
	source, _ := netip.AddrFromSlice(flow.Src().Raw())
	destination, _ := netip.AddrFromSlice(flow.Dst().Raw())
	if packet.LayerClass(neighborDiscovery) != nil || destination.IsLinkLocalMulticast() || o.isIgnored(source, destination) {
		return ""
	}
	return flow.String()
}

// ListArrivals returns, sorted, the name of each probe that has arrived and the
// addresses of all other packets.
func (o *Observer) ListArrivals() []string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Sorted(maps.Keys(o.arrivals))
}

// Close stops recording.
func (o *Observer) Close() error { return o.conn.Close() }
