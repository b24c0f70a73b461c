package observer

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/net/bpf"
)

// Replies describes the only IPv4 traffic that may leave the honeynet: TCP
// segments from a public address to an attacker that do not open a connection.
type Replies struct {
	FirstPublic, LastPublic netip.Addr
	Attackers               netip.Prefix
}

// buildEscapeFilter drops replies and the packets of interface attackerLink in
// the kernel, which then queues nothing in a correct run.
func buildEscapeFilter(attackerLink int, replies Replies) []bpf.Instruction {
	const (
		protocolOffset, sourceOffset, destinationOffset = 9, 12, 16
		tcpFlagsOffset, ackOrResetFlags                 = 13, 0x14
	)
	convertAddress := func(address netip.Addr) uint32 { return binary.BigEndian.Uint32(address.AsSlice()) }
	filter := []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(layers.EthernetTypeIPv4)},
		bpf.LoadAbsolute{Off: protocolOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(layers.IPProtocolTCP)},
		bpf.LoadAbsolute{Off: sourceOffset, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: convertAddress(replies.FirstPublic)},
		bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: convertAddress(replies.LastPublic)},
		bpf.LoadAbsolute{Off: destinationOffset, Size: 4},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint32 << (32 - replies.Attackers.Bits())},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: convertAddress(replies.Attackers.Addr())},
		bpf.LoadMemShift{},
		bpf.LoadIndirect{Off: tcpFlagsOffset, Size: 1},
		bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: ackOrResetFlags},
		bpf.RetConstant{},
	}
	// A packet that fails any test is not a reply, and skips the final drop.
	for index, instruction := range filter {
		if test, ok := instruction.(bpf.JumpIf); ok {
			test.SkipFalse = uint8(len(filter) - 1 - index)
			filter[index] = test
		}
	}
	return slices.Concat([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtInterfaceIndex},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(attackerLink), SkipFalse: 1},
		bpf.RetConstant{},
	}, filter, []bpf.Instruction{bpf.RetConstant{Val: snapshotLength}})
}

// NewEscapeInspector returns an inspector for the lab's internet namespace, which
// routes between the attackers, on interface index attackerLink, and the switches.
// It reports every IP packet from a switch except replies and link-local ICMPv6.
func NewEscapeInspector(attackerLink int, replies Replies) Inspector {
	return Inspector{
		filter: buildEscapeFilter(attackerLink, replies),
		inspect: func(packet gopacket.Packet) string {
			switch header := packet.NetworkLayer().(type) {
			case *layers.IPv4:
				return fmt.Sprintf("%s from %s to %s", header.Protocol, header.SrcIP, header.DstIP)
			case *layers.IPv6:
				if header.SrcIP.IsGlobalUnicast() || header.DstIP.IsGlobalUnicast() || packet.Layer(layers.LayerTypeICMPv6) == nil {
					return fmt.Sprintf("%s from %s to %s", header.NextHeader, header.SrcIP, header.DstIP)
				}
			}
			return ""
		},
	}
}

// NewHeaderInspector returns an inspector for the attacker's namespace. In one
// of 16 connections, it reports the segments that passive fingerprinting would
// attribute to another host than the SYN-ACK.
func NewHeaderInspector() Inspector {
	const destinationPortOffset, sampledPortMask = 2, 0x1e // Linux prefers even ephemeral ports.
	tracker := headerTracker{}
	return Inspector{
		filter: []bpf.Instruction{
			bpf.LoadMemShift{},
			bpf.LoadIndirect{Off: destinationPortOffset, Size: 2},
			bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: sampledPortMask, SkipTrue: 1},
			bpf.RetConstant{Val: snapshotLength},
			bpf.RetConstant{},
		},
		inspect: func(packet gopacket.Packet) string { return tracker.inspectSegment(packet, time.Now()) },
	}
}

const (
	// trackedFlowLimit bounds the connections whose end was never seen.
	trackedFlowLimit = 1 << 17
	// timestampTolerance covers queueing. Another host's timestamp clock has a
	// random offset of up to 49 days.
	timestampTolerance = time.Minute
)

// headerTracker holds the SYN-ACK of each open connection.
type headerTracker map[[2]gopacket.Flow]segmentTraits

type segmentTraits struct {
	ttl          uint8
	flags        layers.IPv4Flag
	hasTimestamp bool
	timestamp    uint32 // milliseconds
	arrivalTime  time.Time
}

func (h headerTracker) inspectSegment(packet gopacket.Packet, now time.Time) string {
	header, isIPv4 := packet.NetworkLayer().(*layers.IPv4)
	segment, isTCP := packet.TransportLayer().(*layers.TCP)
	if !isIPv4 || !isTCP {
		return ""
	}
	current := segmentTraits{ttl: header.TTL, flags: header.Flags, arrivalTime: now}
	hasMSS := false
	for _, option := range segment.Options {
		hasMSS = hasMSS || option.OptionType == layers.TCPOptionKindMSS
		if option.OptionType == layers.TCPOptionKindTimestamps && len(option.OptionData) >= 4 {
			current.hasTimestamp, current.timestamp = true, binary.BigEndian.Uint32(option.OptionData)
		}
	}
	flow := [2]gopacket.Flow{header.NetworkFlow(), segment.TransportFlow()}
	if segment.SYN && !hasMSS { // A switch provokes the reset of a lost proxy's flow. No connection starts with that.
		return ""
	}
	if segment.SYN {
		if len(h) == trackedFlowLimit {
			clear(h)
		}
		h[flow] = current
	}
	first, isTracked := h[flow]
	if !isTracked {
		return ""
	}
	change := describeChange(first, current, segment.RST)
	if segment.FIN || segment.RST || change != "" {
		delete(h, flow)
	}
	if change == "" {
		return ""
	}
	return fmt.Sprintf("%s ports %s: %s", flow[0], flow[1], change)
}

func describeChange(first, current segmentTraits, isReset bool) string {
	jump := time.Duration(int32(current.timestamp-first.timestamp))*time.Millisecond - current.arrivalTime.Sub(first.arrivalTime)
	switch {
	case current.ttl != first.ttl:
		return fmt.Sprintf("the TTL changed from %d to %d", first.ttl, current.ttl)
	case current.flags != first.flags:
		return fmt.Sprintf("the IP flags changed from %q to %q", first.flags, current.flags)
	case isReset: // A reset for a closed socket has no options.
		return ""
	case current.hasTimestamp != first.hasTimestamp:
		return "the timestamp option appeared or disappeared"
	case current.hasTimestamp && jump.Abs() > timestampTolerance:
		return fmt.Sprintf("the timestamp clock jumped by %s", jump)
	default:
		return ""
	}
}
