package contain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/mdlayher/socket"
	"github.com/vishvananda/netlink"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"decoysplice/internal/containment/egress"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/decoy/fakeserver"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	loopbackIndex = 1
	// slotConnectionLimit bounds the descriptors that a slot can take from its host.
	slotConnectionLimit = 32
	// slotConnectionTimeout is that of an SMTP server.
	slotConnectionTimeout = 5 * time.Minute
	// The limit on one slot's events for blocked attempts, per second and in a burst.
	slotEventRate, slotEventBurst = 5, 300
	// slotRequestRate delays a slot's requests to each protocol of the sinkhole, so
	// that all of them get an event.
	slotRequestRate = 100
)

// observerFilter keeps the bulk of a slot's traffic in the kernel: it drops the
// outgoing copy of each loopback packet, TCP segments that have ACK set, and packets
// to loopback addresses other than DNS queries. It passes those queries whole.
var observerFilter = []bpf.Instruction{
	bpf.LoadExtension{Num: bpf.ExtType},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.PACKET_OUTGOING, SkipTrue: 2},
	bpf.LoadExtension{Num: bpf.ExtInterfaceIndex},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: loopbackIndex, SkipTrue: 21},
	// X becomes the header length, and A the transport.
	bpf.LoadExtension{Num: bpf.ExtProto},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_IPV6, SkipTrue: 3},
	bpf.LoadMemShift{Off: 0},
	bpf.LoadAbsolute{Off: 9, Size: 1},
	bpf.Jump{Skip: 2},
	bpf.LoadConstant{Dst: bpf.RegX, Val: ipv6HeaderSize},
	bpf.LoadAbsolute{Off: 6, Size: 1},

	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.IPPROTO_UDP, SkipTrue: 3},
	bpf.LoadIndirect{Off: 2, Size: 2},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: fakeserver.DNSPort, SkipTrue: 4},
	bpf.RetConstant{Val: querySnapshotLength},
	bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.IPPROTO_TCP, SkipTrue: 2},
	bpf.LoadIndirect{Off: tcpFlagsOffset, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: tcpFlagACK, SkipTrue: 7},
	// The start of the destination address.
	bpf.LoadExtension{Num: bpf.ExtProto},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.ETH_P_IPV6, SkipTrue: 2},
	bpf.LoadAbsolute{Off: 16, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: 127, SkipTrue: 3, SkipFalse: 2},
	bpf.LoadAbsolute{Off: 24, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0, SkipTrue: 1},

	bpf.RetConstant{Val: snapshotLength},
	bpf.RetConstant{Val: 0},
}

// Slot is the network of one sandbox. Every address is local to it, so that an
// attempt reaches the slot's own sinkhole or is refused by its own kernel stack.
// It implements machine.Attachment.
type Slot struct {
	namespace *os.File
	sinkhole  *sinkhole.Server
	observer  *socket.Conn
	events    *egress.Limiter
	record    func(event.Egress)
	binding   atomic.Pointer[protocol.Binding]
	expected  recentEndpoints
}

// AttachSlot prepares a network namespace that has only a loopback interface.
// record receives the rate-limited attempts that follow Bind, concurrently. file
// must stay open until Close.
func AttachSlot(file *os.File, sinkholeDirectory string, record func(event.Egress)) (*Slot, error) {
	slot := &Slot{namespace: file, events: egress.NewLimiter(slotEventRate, slotEventBurst, egress.AcceptAll(record)), record: record}
	err := namespace.Run(file, func() (err error) {
		if err := addLocalDefaultRoutes(); err != nil {
			return err
		}
		slot.observer, err = openObserver(observerFilter)
		return err
	})
	if err != nil {
		return nil, err
	}
	slot.sinkhole = sinkhole.NewServer(sinkhole.Options{
		Directory:         sinkholeDirectory,
		ConnectionLimit:   slotConnectionLimit,
		ConnectionTimeout: slotConnectionTimeout,
		RequestsPerSecond: slotRequestRate,
		Report:            func(_ netip.Addr, attempt event.Egress) { slot.reportAttempt(attempt, slot.record) },
	})
	go slot.observePackets()
	return slot, nil
}

func addLocalDefaultRoutes() error {
	err := addLocalRoute(netip.PrefixFrom(netip.IPv4Unspecified(), 0))
	if err == nil && namespace.SupportsIPv6() {
		err = addLocalRoute(netip.PrefixFrom(netip.IPv6Unspecified(), 0))
	}
	return err
}

// addLocalRoute gives attempts a loopback source address, which distinguishes
// the replies to them from further attempts.
func addLocalRoute(destination netip.Prefix) error {
	err := netlink.RouteReplace(&netlink.Route{
		Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
		Dst: namespace.ConvertPrefix(destination), Src: getLoopbackAddress(destination.Addr()).AsSlice(), LinkIndex: loopbackIndex,
	})
	if err != nil {
		return fmt.Errorf("add local route %s: %w", destination, err)
	}
	return nil
}

// getLoopbackAddress returns the loopback address of the family of address.
func getLoopbackAddress(address netip.Addr) netip.Addr {
	if address.Is4() {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return netip.IPv6Loopback()
}

func openObserver(filter []bpf.Instruction) (*socket.Conn, error) {
	program, err := bpf.Assemble(filter)
	if err != nil {
		return nil, err
	}
	conn, err := OpenPacketSocket()
	if err != nil {
		return nil, err
	}
	if err := conn.SetBPF(program); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// OpenPacketSocket returns a socket that receives, without link headers, all
// packets of the calling thread's network namespace.
func OpenPacketSocket() (*socket.Conn, error) {
	allProtocols := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	return socket.Socket(unix.AF_PACKET, unix.SOCK_DGRAM, int(allProtocols), "packet", nil)
}

func (s *Slot) observePackets() {
	packet := make([]byte, querySnapshotLength)
	for packetCount := 1; ; packetCount++ {
		length, address, err := s.observer.Recvfrom(context.Background(), packet, 0)
		if err != nil {
			return
		}
		if packetCount%overflowCheckInterval == 0 {
			s.reportOverflow()
		}
		device, ok := address.(*unix.SockaddrLinklayer)
		isLoopback := ok && device.Ifindex == loopbackIndex
		if summary, ok := summarizePacket(packet[:length]); ok && summary.isAttempt() {
			s.handleAttempt(summary, isLoopback)
		}
	}
}

// handleAttempt reports what the sinkhole does not. That receives nothing that is sent through eth0.
func (s *Slot) handleAttempt(summary packetSummary, isLoopback bool) {
	if isAnswered := isLoopback && (s.isExpected(summary) || s.answerQuery(summary)); !isAnswered && s.isRemote(summary.destination) {
		s.reportAttempt(summary.buildEvent(), s.events.Report)
	}
}

// isRemote is false for all addresses before Bind.
func (s *Slot) isRemote(address netip.Addr) bool {
	binding := s.binding.Load()
	return binding != nil && !address.IsLoopback() && address != binding.Target.Addr()
}

func (s *Slot) reportAttempt(attempt event.Egress, record func(event.Egress)) {
	if binding := s.binding.Load(); binding != nil {
		attempt.SessionID, attempt.Cause.Leg = binding.SessionID, binding.Leg
		record(attempt)
	}
}

// Bind attributes later attempts to the session of binding.
func (s *Slot) Bind(binding protocol.Binding) error {
	s.binding.Store(&binding)
	return nil
}

// Close releases the sockets that keep the namespace alive.
func (s *Slot) Close() error {
	s.sinkhole.Close()
	return s.observer.Close()
}
