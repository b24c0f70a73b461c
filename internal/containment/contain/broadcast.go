package contain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mdlayher/socket"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol/event"
)

// The kernel delivers packets to 0.0.0.0, 255.255.255.255 and 224.0.0.0/4 without
// consulting routing rules, so an ingress filter drops them. It also drops the frames that a
// bridge would forward, except broadcast ARP. It precedes nftables, so a packet socket reports them.

// buildBroadcastFilter returns a program whose result is broadcastResult for these
// packets, routedResult for other IP and ARP packets, and otherResult for the rest,
// such as nested VLAN tags.
func buildBroadcastFilter(broadcastResult, routedResult, otherResult uint32) []bpf.Instruction {
	const networkHeader = 1<<32 - 0x100000 // SKF_NET_OFF
	return []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtProto},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_ARP, SkipTrue: 2},
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: unix.PACKET_BROADCAST, SkipTrue: 13, SkipFalse: 11},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_IPV6, SkipTrue: 2},
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.PACKET_HOST, SkipTrue: 8, SkipFalse: 9},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.ETH_P_IP, SkipTrue: 9},
		bpf.LoadExtension{Num: bpf.ExtType},
		bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: unix.PACKET_HOST, SkipTrue: 6},
		bpf.LoadAbsolute{Off: networkHeader + 16, Size: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0, SkipTrue: 4},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0xffffffff, SkipTrue: 3},
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 28},
		bpf.JumpIf{Cond: bpf.JumpEqual, Val: 0xe, SkipTrue: 1},
		bpf.RetConstant{Val: routedResult},
		bpf.RetConstant{Val: broadcastResult},
		bpf.RetConstant{Val: otherResult},
	}
}

// confirmIngressFilter attaches the filter unless device has it. Classic BPF needs no CAP_BPF.
func (f *Firewall) confirmIngressFilter(device netlink.Link) error {
	const filterHandle, filterPriority = 0xdec0, 1
	name, index := device.Attrs().Name, device.Attrs().Index
	filters, _ := f.links.FilterList(device, netlink.HANDLE_MIN_INGRESS) // After an error the filter is replaced.
	// A device without the group can have the filter of an earlier release.
	if device.Attrs().Group == interfaceGroup && slices.ContainsFunc(filters, func(filter netlink.Filter) bool { return filter.Attrs().Handle == filterHandle }) {
		return nil
	}
	err := f.links.QdiscAdd(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}})
	if err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add the clsact qdisc to %s: %w", name, err)
	}
	const drop, pass = uint32(netlink.TC_ACT_SHOT), 1<<32 - 1          // TC_ACT_UNSPEC continues with other filters
	program, _ := bpf.Assemble(buildBroadcastFilter(drop, pass, drop)) // The program is constant and valid.
	encoded, _ := binary.Append(nil, binary.NativeEndian, program)
	request := nl.NewNetlinkRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_ACK)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: f.filters}
	request.AddData(&nl.TcMsg{Ifindex: int32(index), Handle: filterHandle, Parent: netlink.HANDLE_MIN_INGRESS, Info: netlink.MakeHandle(filterPriority, nl.Swap16(unix.ETH_P_ALL))})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(uint16(len(program))))
	options.AddRtAttr(nl.TCA_BPF_OPS, encoded)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request.AddData(options)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("attach a cls_bpf filter to %s: %w", name, err)
	}
	return nil
}

func openBroadcastObserver() (*socket.Conn, error) {
	conn, err := openObserver(buildBroadcastFilter(snapshotLength, 0, 0))
	if err != nil {
		return nil, err
	}
	if err := conn.SetsockoptInt(unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

// readBroadcasts is readBlocked for the socket of openBroadcastObserver.
func readBroadcasts(conn *socket.Conn, report func(interfaceName string, attempt event.Egress)) {
	limiter, packet := rate.NewLimiter(logRate, logRate), make([]byte, snapshotLength)
	for ; ; time.Sleep(limiter.Reserve().Delay()) {
		length, address, err := conn.Recvfrom(context.Background(), packet, 0)
		if err != nil {
			return
		}
		device, hasDevice := address.(*unix.SockaddrLinklayer)
		summary, ok := summarizePacket(packet[:length])
		// Other packets can precede the socket's filter.
		if !hasDevice || !ok || !summary.isAttempt() || summary.destination.IsGlobalUnicast() && (device.Pkttype == unix.PACKET_HOST || device.Pkttype == unix.PACKET_OUTGOING) {
			continue
		}
		if name := getInterfaceName(conn, uint32(device.Ifindex)); strings.HasPrefix(name, config.DecoyInterfacePrefix) {
			report(name, summary.buildEvent())
			if dropCount := takeDropCount(conn); dropCount > 0 {
				report(name, buildOverflowEvent(dropCount))
			}
		}
	}
}
