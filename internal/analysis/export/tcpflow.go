package export

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/protocol"
)

const (
	segmentSize = 16 << 10
	windowSize  = 1<<16 - 1
	hopLimit    = 64
	// maxCommentLength, in characters, keeps a comment within a pcapng option.
	maxCommentLength = 2000
	maxCommentCount  = 16
)

// tcpFlow generates the packets of one lossless TCP connection.
type tcpFlow struct {
	file           *pcapgo.NgWriter
	source, target netip.AddrPort
	// time is that of the next packets.
	time time.Time
	// nextSequences is indexed by protocol.Direction.
	nextSequences [2]uint32
	comments      []string
}

func (f *tcpFlow) writeHandshake() error {
	return errors.Join(
		f.writeSegment(protocol.Input, layers.TCP{SYN: true}, nil),
		f.writeSegment(protocol.Output, layers.TCP{SYN: true, ACK: true}, nil),
		f.writeSegment(protocol.Input, layers.TCP{ACK: true}, nil))
}

func (f *tcpFlow) writeShutdown() error {
	return errors.Join(
		f.writeSegment(protocol.Output, layers.TCP{FIN: true, ACK: true}, nil),
		f.writeSegment(protocol.Input, layers.TCP{FIN: true, ACK: true}, nil),
		f.writeSegment(protocol.Output, layers.TCP{ACK: true}, nil))
}

// addComment attaches comment to the next packet.
func (f *tcpFlow) addComment(comment string) error {
	if comment != "" {
		f.comments = append(f.comments, fmt.Sprintf("%.*s", maxCommentLength, sanitize.Escape(comment)))
	}
	if len(f.comments) < maxCommentCount {
		return nil
	}
	return f.flushComments()
}

// flushComments writes a duplicate ACK if comments are waiting for a packet.
func (f *tcpFlow) flushComments() error {
	if len(f.comments) == 0 {
		return nil
	}
	return f.writeSegment(protocol.Output, layers.TCP{ACK: true}, nil)
}

func (f *tcpFlow) writeData(direction protocol.Direction, data []byte) error {
	for payload := range slices.Chunk(data, segmentSize) {
		err := errors.Join(
			f.writeSegment(direction, layers.TCP{ACK: true, PSH: true}, payload),
			f.writeSegment(1-direction, layers.TCP{ACK: true}, nil))
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *tcpFlow) writeSegment(direction protocol.Direction, header layers.TCP, payload []byte) error {
	sender, receiver := f.source, f.target
	if direction == protocol.Output {
		sender, receiver = receiver, sender
	}
	header.SrcPort, header.DstPort, header.Window = layers.TCPPort(sender.Port()), layers.TCPPort(receiver.Port()), windowSize
	if header.Seq = f.nextSequences[direction]; header.ACK {
		header.Ack = f.nextSequences[1-direction]
	}
	if f.nextSequences[direction] += uint32(len(payload)); header.SYN || header.FIN {
		f.nextSequences[direction]++
	}
	var network interface {
		gopacket.NetworkLayer
		gopacket.SerializableLayer
	} = &layers.IPv6{Version: 6, HopLimit: hopLimit, NextHeader: layers.IPProtocolTCP, SrcIP: sender.Addr().AsSlice(), DstIP: receiver.Addr().AsSlice()}
	if sender.Addr().Is4() {
		network = &layers.IPv4{Version: 4, TTL: hopLimit, Protocol: layers.IPProtocolTCP, SrcIP: sender.Addr().AsSlice(), DstIP: receiver.Addr().AsSlice()}
	}
	packet := gopacket.NewSerializeBuffer()
	err := errors.Join(header.SetNetworkLayerForChecksum(network),
		gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, network, &header, gopacket.Payload(payload)))
	if err != nil {
		return err
	}
	options := pcapgo.NgPacketOptions{Comments: f.comments}
	f.comments = nil
	size := len(packet.Bytes())
	return f.file.WritePacketWithOptions(gopacket.CaptureInfo{Timestamp: f.time, CaptureLength: size, Length: size}, packet.Bytes(), options)
}
