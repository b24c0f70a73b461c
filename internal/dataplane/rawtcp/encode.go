package rawtcp

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// Encode returns s as an IP packet with the header layout of Linux. It reuses
// the storage of buffer.
func (s Segment) Encode(buffer []byte) []byte {
	source, destination := s.Source.Addr(), s.Destination.Addr()
	networkSize := ipv6HeaderSize
	if source.Is4() {
		networkSize = ipv4HeaderSize
	}
	packet := s.appendOptions(append(buffer[:0], make([]byte, networkSize+tcpHeaderSize)...))
	headerSize := len(packet) - networkSize
	packet = append(packet, s.Payload...)

	tcp := packet[networkSize:]
	binary.BigEndian.PutUint16(tcp, s.Source.Port())
	binary.BigEndian.PutUint16(tcp[2:], s.Destination.Port())
	binary.BigEndian.PutUint32(tcp[4:], s.Sequence)
	binary.BigEndian.PutUint32(tcp[8:], s.Ack)
	tcp[12], tcp[13] = byte(headerSize/4<<4), byte(s.Flags)
	binary.BigEndian.PutUint16(tcp[14:], s.Window)
	binary.BigEndian.PutUint16(tcp[16:], computeTCPChecksum(source, destination, tcp))

	if source.Is4() {
		const dontFragment = 0x40
		packet[0], packet[1], packet[6], packet[8], packet[9] = 4<<4|ipv4HeaderSize/4, s.TrafficClass, dontFragment, s.HopLimit, unix.IPPROTO_TCP
		binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)))
		binary.BigEndian.PutUint16(packet[4:], s.ID)
		copy(packet[12:], source.AsSlice())
		copy(packet[16:], destination.AsSlice())
		binary.BigEndian.PutUint16(packet[10:], foldSum(sumWords(packet[:ipv4HeaderSize])))
	} else {
		binary.BigEndian.PutUint32(packet, 6<<28|uint32(s.TrafficClass)<<20|s.FlowLabel)
		binary.BigEndian.PutUint16(packet[4:], uint16(len(tcp)))
		packet[6], packet[7] = unix.IPPROTO_TCP, s.HopLimit
		copy(packet[8:], source.AsSlice())
		copy(packet[24:], destination.AsSlice())
	}
	return packet
}

// GetSACKSize returns the number of header bytes that the SACK option takes.
// Blocks that do not fit in a header are omitted.
func (s Segment) GetSACKSize() int {
	const prefixSize, maxBlockCount = 4, 4
	switch {
	case len(s.Blocks) == 0:
		return 0
	case s.HasTimestamp:
		return prefixSize + blockSize*min(len(s.Blocks), maxBlockCount-1)
	default:
		return prefixSize + blockSize*min(len(s.Blocks), maxBlockCount)
	}
}

func (s Segment) appendOptions(packet []byte) []byte {
	if s.HasTimestamp {
		packet = append(packet, optionNoOp, optionNoOp, optionTimestamp, 2+timestampSize)
		packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packet, s.Timestamp), s.TimestampEcho)
	}
	if size := s.GetSACKSize(); size > 0 {
		packet = append(packet, optionNoOp, optionNoOp, optionSACK, byte(size-2))
		for _, block := range s.Blocks[:size/blockSize] {
			packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(packet, block.Start), block.End)
		}
	}
	return packet
}

// HasValidChecksum reports whether the TCP checksum of an IP packet is correct.
func HasValidChecksum(packet []byte) bool {
	source, destination, tcp := new(Segment).parseNetwork(packet)
	return tcp != nil && computeTCPChecksum(source, destination, tcp) == 0
}

func computeTCPChecksum(source, destination netip.Addr, tcp []byte) uint16 {
	return foldSum(sumWords(source.AsSlice()) + sumWords(destination.AsSlice()) + unix.IPPROTO_TCP + uint64(len(tcp)) + sumWords(tcp))
}

func sumWords(data []byte) (sum uint64) {
	for ; len(data) >= 4; data = data[4:] {
		sum += uint64(binary.BigEndian.Uint32(data))
	}
	var last [4]byte
	copy(last[:], data)
	return sum + uint64(binary.BigEndian.Uint32(last[:]))
}

func foldSum(sum uint64) uint16 {
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
