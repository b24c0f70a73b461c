package contain

import (
	"encoding/binary"
	"net/netip"
	"strconv"

	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/egress"
	"decoysplice/internal/decoy/fakeserver"
	"decoysplice/internal/protocol/event"
)

const (
	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	// snapshotLength covers the longest IPv4 header and a transport header.
	snapshotLength = 96
	// querySnapshotLength also covers a DNS query.
	querySnapshotLength = snapshotLength + fakeserver.QuerySizeLimit
	udpHeaderSize       = 8
	tcpFlagsOffset      = 13
	tcpFlagSYN          = 0x02
	tcpFlagRST          = 0x04
	tcpFlagACK          = 0x10
)

var transportNames = map[byte]string{
	unix.IPPROTO_TCP: "tcp", unix.IPPROTO_UDP: "udp", unix.IPPROTO_ICMP: "icmp", unix.IPPROTO_ICMPV6: "icmpv6",
}

// packetSummary is what an event says about a packet.
type packetSummary struct {
	destination netip.Addr
	transport   byte
	port        uint16 // 0 if the packet has none
	tcpFlags    byte
	// client and data are set for a UDP datagram. data aliases the packet.
	client netip.AddrPort
	data   []byte
}

// summarizePacket parses a prefix of an untrusted IP packet.
func summarizePacket(packet []byte) (summary packetSummary, ok bool) {
	var payload []byte
	var source netip.Addr
	switch {
	case len(packet) >= ipv4HeaderSize && packet[0]>>4 == 4:
		summary = packetSummary{destination: netip.AddrFrom4([4]byte(packet[16:])), transport: packet[9]}
		source = netip.AddrFrom4([4]byte(packet[12:]))
		if fragmentOffset := binary.BigEndian.Uint16(packet[6:]) & 0x1fff; fragmentOffset == 0 {
			payload = packet[min(4*int(packet[0]&0x0f), len(packet)):]
		}
	case len(packet) >= ipv6HeaderSize && packet[0]>>4 == 6:
		summary = packetSummary{destination: netip.AddrFrom16([16]byte(packet[24:])), transport: packet[6]}
		source, payload = netip.AddrFrom16([16]byte(packet[8:])), packet[ipv6HeaderSize:]
	default:
		return summary, false
	}
	if (summary.transport == unix.IPPROTO_TCP || summary.transport == unix.IPPROTO_UDP) && len(payload) >= 4 {
		summary.port = binary.BigEndian.Uint16(payload[2:])
	}
	if summary.transport == unix.IPPROTO_TCP && len(payload) > tcpFlagsOffset {
		summary.tcpFlags = payload[tcpFlagsOffset]
	}
	if summary.transport == unix.IPPROTO_UDP && len(payload) >= udpHeaderSize {
		summary.client, summary.data = netip.AddrPortFrom(source, binary.BigEndian.Uint16(payload)), payload[udpHeaderSize:]
	}
	return summary, true
}

// isAttempt excludes what a kernel sends by itself: neighbor and group
// discovery, and late segments of closed connections.
func (s packetSummary) isAttempt() bool {
	return !s.destination.IsLinkLocalMulticast() && s.tcpFlags&(tcpFlagACK|tcpFlagRST) == 0
}

func (s packetSummary) buildEvent() event.Egress {
	attempt := event.Egress{Action: egress.Blocked, Protocol: transportNames[s.transport], Destination: s.destination.String()}
	if attempt.Protocol == "" {
		attempt.Protocol = "ip-" + strconv.Itoa(int(s.transport))
	}
	if s.port != 0 {
		attempt.Destination = netip.AddrPortFrom(s.destination, s.port).String()
	}
	return attempt
}
