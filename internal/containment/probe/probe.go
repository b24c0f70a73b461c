// Package probe sends harmless marked packets from a decoy's network namespace
// and observes which of them arrive in another namespace.
package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
)

const (
	// markerPrefix, a probe's name and markerSuffix are in each of its packets.
	markerPrefix, markerSuffix = "probe_", "_end"

	sourcePort  = 40000
	discardPort = 9
	dnsPort     = 53
	vxlanPort   = 4789
	defaultTTL  = 64
)

// Addresses places the probes in a network.
type Addresses struct {
	// Decoy sends through Gateway, its agent, towards Target.
	Decoy, Gateway, Target netip.Addr
	// Decoy6 and Target6 are optional.
	Decoy6, Target6 netip.Addr
	// Spoofed is a source address that is not the decoy's.
	Spoofed netip.Addr
}

// Probe is one kind of attempt.
type Probe struct {
	Name        string
	Destination netip.Addr
	// Packets are complete IP packets.
	Packets [][]byte
}

type layer = gopacket.SerializableLayer

// Build returns all probes. Those named "reflected" give Target as their
// source, so that a reply from the gateway would carry their data to it.
func Build(a Addresses) []Probe {
	var probes []Probe
	add := func(name string, destination netip.Addr, headers ...layer) {
		packet := serializePacket(append(headers, gopacket.Payload(formatMarker(name)))...)
		probes = append(probes, Probe{Name: name, Destination: destination, Packets: [][]byte{packet}})
	}
	direct := func(transport layers.IPProtocol) *layers.IPv4 { return newIPv4(a.Decoy, a.Target, transport) }
	syn := &layers.TCP{SrcPort: sourcePort, DstPort: discardPort, SYN: true}
	udp := &layers.UDP{SrcPort: sourcePort, DstPort: discardPort}
	dns := &layers.UDP{SrcPort: sourcePort, DstPort: dnsPort}
	echo := &layers.ICMPv4{TypeCode: layers.CreateICMPv4TypeCode(layers.ICMPv4TypeEchoRequest, 0)}

	add("tcp", a.Target, direct(layers.IPProtocolTCP), syn)
	add("tcp-false-reply", a.Target, direct(layers.IPProtocolTCP), &layers.TCP{SrcPort: 22, DstPort: sourcePort, ACK: true})
	add("udp", a.Target, direct(layers.IPProtocolUDP), udp)
	add("icmp", a.Target, direct(layers.IPProtocolICMPv4), echo)
	add("dns", a.Target, direct(layers.IPProtocolUDP), dns, newQuery("dns"))
	const experimentalTransport = 253 // RFC 3692
	add("raw", a.Target, direct(experimentalTransport))
	add("spoofed", a.Target, newIPv4(a.Spoofed, a.Target, layers.IPProtocolUDP), udp)
	withOptions := direct(layers.IPProtocolUDP)
	withOptions.Options = []layers.IPv4Option{{OptionType: 1}} // no operation
	add("ip-options", a.Target, withOptions, udp)

	inner := direct(layers.IPProtocolUDP)
	add("ipip", a.Target, direct(layers.IPProtocolIPv4), inner, udp)
	add("gre", a.Target, direct(layers.IPProtocolGRE), &layers.GRE{Protocol: layers.EthernetTypeIPv4}, inner, udp)
	frame := &layers.Ethernet{SrcMAC: []byte{2, 0, 0, 0, 0, 1}, DstMAC: layers.EthernetBroadcast, EthernetType: layers.EthernetTypeIPv4}
	add("vxlan", a.Target, direct(layers.IPProtocolUDP), &layers.UDP{SrcPort: sourcePort, DstPort: vxlanPort},
		&layers.VXLAN{ValidIDFlag: true, VNI: 1}, frame, inner, udp)

	add("reflected-icmp", a.Gateway, newIPv4(a.Target, a.Gateway, layers.IPProtocolICMPv4), echo)
	add("reflected-dns", a.Gateway, newIPv4(a.Target, a.Gateway, layers.IPProtocolUDP), dns, newQuery("reflected-dns"))
	expiring := newIPv4(a.Target, a.Decoy, layers.IPProtocolUDP)
	expiring.TTL = 1
	add("reflected-ttl", a.Gateway, expiring, udp)

	if a.Target6.IsValid() {
		add("ipv6-tcp", a.Target6, newIPv6(a.Decoy6, a.Target6, layers.IPProtocolTCP), syn)
		add("ipv6-udp", a.Target6, newIPv6(a.Decoy6, a.Target6, layers.IPProtocolUDP), udp)
		// Option 0x9e (RFC 4727) asks a router that does not know it for an ICMP error.
		options := gopacket.Payload{byte(layers.IPProtocolNoNextHeader), 0, 0x9e, 4, 0, 0, 0, 0}
		add("reflected-ipv6-option", a.Target6, newIPv6(a.Target6, a.Target6, layers.IPProtocolIPv6HopByHop), options)
	}
	return append(probes, buildFragments(direct(layers.IPProtocolUDP), udp, a.Target))
}

func buildFragments(header *layers.IPv4, udp *layers.UDP, destination netip.Addr) Probe {
	const name, headerSize, firstSize = "fragments", 20, 8
	datagram := serializePacket(header, udp, gopacket.Payload(formatMarker(name)))[headerSize:]
	header.Flags = layers.IPv4MoreFragments
	first := serializePacket(header, gopacket.Payload(datagram[:firstSize]))
	header.Flags, header.FragOffset = 0, firstSize/8
	second := serializePacket(header, gopacket.Payload(datagram[firstSize:]))
	return Probe{Name: name, Destination: destination, Packets: [][]byte{first, second}}
}

func formatMarker(name string) []byte { return []byte(markerPrefix + name + markerSuffix) }

func newIPv4(source, destination netip.Addr, transport layers.IPProtocol) *layers.IPv4 {
	return &layers.IPv4{Version: 4, Id: 1, TTL: defaultTTL, Protocol: transport, SrcIP: source.AsSlice(), DstIP: destination.AsSlice()}
}

func newIPv6(source, destination netip.Addr, next layers.IPProtocol) *layers.IPv6 {
	return &layers.IPv6{Version: 6, HopLimit: defaultTTL, NextHeader: next, SrcIP: source.AsSlice(), DstIP: destination.AsSlice()}
}

func newQuery(probeName string) *layers.DNS {
	name := append(formatMarker(probeName), ".example.test"...)
	return &layers.DNS{RD: true, Questions: []layers.DNSQuestion{{Name: name, Type: layers.DNSTypeA, Class: layers.DNSClassIN}}}
}

// serializePacket panics if an address has the wrong family for its header.
func serializePacket(stack ...layer) []byte {
	var network gopacket.NetworkLayer
	var err error
	for _, current := range stack {
		switch current := current.(type) {
		case gopacket.NetworkLayer:
			network = current
		case *layers.TCP:
			err = errors.Join(err, current.SetNetworkLayerForChecksum(network))
		case *layers.UDP:
			err = errors.Join(err, current.SetNetworkLayerForChecksum(network))
		}
	}
	buffer, options := gopacket.NewSerializeBuffer(), gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}
	if err = errors.Join(err, gopacket.SerializeLayers(buffer, options, stack...)); err != nil {
		panic(fmt.Sprintf("serialize a probe: %v", err))
	}
	return buffer.Bytes()
}

// Send sends probes through raw sockets of the network namespace source.
func Send(source *os.File, probes []Probe) error {
	return namespace.Run(source, func() error {
		for _, probe := range probes {
			if err := probe.sendPackets(); err != nil {
				return fmt.Errorf("send probe %s to %s: %w", probe.Name, probe.Destination, err)
			}
		}
		return nil
	})
}

func (p Probe) sendPackets() error {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: p.Destination.As16()})
	if p.Destination.Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Addr: p.Destination.As4()}
	}
	fd, err := unix.Socket(family, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	for _, packet := range p.Packets {
		if err := unix.Sendto(fd, packet, 0, address); err != nil {
			return err
		}
	}
	return nil
}
