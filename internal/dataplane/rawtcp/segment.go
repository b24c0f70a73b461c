// Package rawtcp handles TCP below the socket interface: it parses, intercepts
// and sends single segments, and reads the kernel's state of a connection.
package rawtcp

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Flags holds the control bits of a TCP header.
type Flags uint8

// The control bits.
const (
	FIN Flags = 1 << iota
	SYN
	RST
	PSH
	ACK
)

const (
	// MaxHeaderSize holds an IP and a TCP header, both with options.
	MaxHeaderSize = 120

	ipv4HeaderSize = 20
	ipv6HeaderSize = 40
	tcpHeaderSize  = 20

	optionEnd       = 0
	optionNoOp      = 1
	optionSACK      = 5
	optionTimestamp = 8
	timestampSize   = 8
	blockSize       = 8
)

// ErrMalformed reports a packet that has no complete IP and TCP header.
var ErrMalformed = errors.New("the packet is not a well-formed TCP segment")

// IsAfter compares sequence numbers or timestamps modulo 2^32.
func IsAfter(a, b uint32) bool { return int32(a-b) > 0 }

// Tuple identifies one direction of a connection.
type Tuple struct{ Source, Destination netip.AddrPort }

// Reverse returns the tuple of the other direction.
func (t Tuple) Reverse() Tuple { return Tuple{Source: t.Destination, Destination: t.Source} }

// Block is a selectively acknowledged range. End is exclusive.
type Block struct{ Start, End uint32 }

// Network holds the fields of an IP header that differ between hosts.
type Network struct {
	TrafficClass, HopLimit uint8
	// ID exists in IPv4 and FlowLabel in IPv6.
	ID        uint16
	FlowLabel uint32
}

// Segment is a TCP segment. Options other than timestamps and SACK are omitted.
type Segment struct {
	Tuple
	Network
	Sequence, Ack            uint32
	Flags                    Flags
	Window                   uint16
	HasTimestamp             bool
	Timestamp, TimestampEcho uint32
	Blocks                   []Block
	// Payload lacks its last TruncatedSize bytes if the packet was cut short.
	Payload       []byte
	TruncatedSize int
}

// Has reports whether the segment has any of flags.
func (s Segment) Has(flags Flags) bool { return s.Flags&flags != 0 }

// GetEnd returns the sequence number that follows the segment.
func (s Segment) GetEnd() uint32 {
	end := s.Sequence + uint32(len(s.Payload)+s.TruncatedSize)
	if s.Has(SYN | FIN) {
		end++
	}
	return end
}

// Parse decodes an IP packet, whose payload may be truncated. The result's
// Payload is a subslice of packet.
func Parse(packet []byte) (Segment, error) {
	var s Segment
	source, destination, tcp := s.parseNetwork(packet)
	if len(tcp) < tcpHeaderSize {
		return s, ErrMalformed
	}
	headerSize := int(tcp[12]>>4) * 4
	if headerSize < tcpHeaderSize || headerSize > len(tcp) {
		return s, ErrMalformed
	}
	s.Source = netip.AddrPortFrom(source, binary.BigEndian.Uint16(tcp))
	s.Destination = netip.AddrPortFrom(destination, binary.BigEndian.Uint16(tcp[2:]))
	s.Sequence, s.Ack = binary.BigEndian.Uint32(tcp[4:]), binary.BigEndian.Uint32(tcp[8:])
	s.Flags, s.Window, s.Payload = Flags(tcp[13]), binary.BigEndian.Uint16(tcp[14:]), tcp[headerSize:]
	s.parseOptions(tcp[tcpHeaderSize:headerSize])
	return s, nil
}

// parseNetwork returns a nil tcp unless packet is an unfragmented TCP packet.
func (s *Segment) parseNetwork(packet []byte) (source, destination netip.Addr, tcp []byte) {
	const fragmentMask, flowLabelMask = 0x3fff, 0xfffff
	var headerSize, totalSize int
	switch {
	case len(packet) >= ipv4HeaderSize && packet[0]>>4 == 4 && packet[9] == unix.IPPROTO_TCP && binary.BigEndian.Uint16(packet[6:])&fragmentMask == 0:
		headerSize, totalSize = int(packet[0]&0xf)*4, int(binary.BigEndian.Uint16(packet[2:]))
		s.Network = Network{TrafficClass: packet[1], HopLimit: packet[8], ID: binary.BigEndian.Uint16(packet[4:])}
		source, destination = netip.AddrFrom4([4]byte(packet[12:])), netip.AddrFrom4([4]byte(packet[16:]))
	case len(packet) >= ipv6HeaderSize && packet[0]>>4 == 6 && packet[6] == unix.IPPROTO_TCP:
		headerSize, totalSize = ipv6HeaderSize, ipv6HeaderSize+int(binary.BigEndian.Uint16(packet[4:]))
		first := binary.BigEndian.Uint32(packet)
		s.Network = Network{TrafficClass: uint8(first >> 20), HopLimit: packet[7], FlowLabel: first & flowLabelMask}
		source, destination = netip.AddrFrom16([16]byte(packet[8:])), netip.AddrFrom16([16]byte(packet[24:]))
	}
	if size := min(totalSize, len(packet)); headerSize >= ipv4HeaderSize && headerSize <= size {
		tcp, s.TruncatedSize = packet[headerSize:size], totalSize-size
	}
	return source, destination, tcp
}

// parseOptions stops at a malformed option, as Linux does.
func (s *Segment) parseOptions(options []byte) {
	for len(options) >= 2 && options[0] != optionEnd {
		kind, size := options[0], int(options[1])
		if kind == optionNoOp {
			options = options[1:]
			continue
		}
		if size < 2 || size > len(options) {
			return
		}
		switch value := options[2:size]; {
		case kind == optionTimestamp && len(value) == timestampSize:
			s.HasTimestamp, s.Timestamp, s.TimestampEcho = true, binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:])
		case kind == optionSACK && len(value)%blockSize == 0:
			for ; len(value) > 0; value = value[blockSize:] {
				s.Blocks = append(s.Blocks, Block{binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:])})
			}
		}
		options = options[size:]
	}
}
