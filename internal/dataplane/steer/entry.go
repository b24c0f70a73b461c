package steer

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"sync"

	"github.com/mdlayher/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/nftrule"
)

func readFlowMark(flow Flow) (uint32, error) {
	replies, err := callConntrack(nl.IPCTNL_MSG_CT_GET, 0, flow, nil)
	if err != nil {
		return 0, err
	}
	attributes, err := netlink.NewAttributeDecoder(replies[0][nftrule.RequestHeaderSize:])
	for err == nil && attributes.Next() {
		if attributes.Type() == nl.CTA_MARK {
			return binary.BigEndian.Uint32(attributes.Bytes()), nil
		}
	}
	return 0, err
}

func writeFlowMark(flow Flow, mark uint32) error {
	_, err := callConntrack(nl.IPCTNL_MSG_CT_NEW, 0, flow, func(entry *netlink.AttributeEncoder) { entry.Uint32(nl.CTA_MARK, mark) })
	return err
}

// createEntry adds flow as an established connection, which passes packets in both directions.
func createEntry(flow Flow, mark uint32) error {
	const seenReply, assured, confirmed = 1 << 1, 1 << 2, 1 << 3 // enum ip_conntrack_status
	// A packet restores the kernel's timeout. A switch that gets none would not see the flow end either.
	const timeoutSeconds = 60
	_, err := callConntrack(nl.IPCTNL_MSG_CT_NEW, unix.NLM_F_CREATE|unix.NLM_F_EXCL, flow, func(entry *netlink.AttributeEncoder) {
		entry.Nested(nl.CTA_TUPLE_REPLY, encodeTuple(flow.Target, flow.Source))
		entry.Uint32(nl.CTA_MARK, mark)
		entry.Uint32(nl.CTA_STATUS, seenReply|assured|confirmed)
		entry.Uint32(nl.CTA_TIMEOUT, timeoutSeconds)
		entry.Nested(nl.CTA_PROTOINFO, func(info *netlink.AttributeEncoder) error {
			info.Nested(nl.CTA_PROTOINFO_TCP, func(tcp *netlink.AttributeEncoder) error {
				tcp.Uint8(nl.CTA_PROTOINFO_TCP_STATE, nl.TCP_CONNTRACK_ESTABLISHED)
				return nil
			})
			return nil
		})
	})
	return err
}

func deleteEntry(flow Flow) error {
	_, err := callConntrack(nl.IPCTNL_MSG_CT_DELETE, 0, flow, nil)
	return err
}

func encodeTuple(source, destination netip.AddrPort) func(*netlink.AttributeEncoder) error {
	sourceType, destinationType := uint16(nl.CTA_IP_V6_SRC), uint16(nl.CTA_IP_V6_DST)
	if source.Addr().Is4() {
		sourceType, destinationType = nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	return func(tuple *netlink.AttributeEncoder) error {
		tuple.Nested(nl.CTA_TUPLE_IP, func(addresses *netlink.AttributeEncoder) error {
			addresses.Bytes(sourceType, source.Addr().AsSlice())
			addresses.Bytes(destinationType, destination.Addr().AsSlice())
			return nil
		})
		tuple.Nested(nl.CTA_TUPLE_PROTO, func(ports *netlink.AttributeEncoder) error {
			ports.Uint8(nl.CTA_PROTO_NUM, unix.IPPROTO_TCP)
			ports.Uint16(nl.CTA_PROTO_SRC_PORT, source.Port())
			ports.Uint16(nl.CTA_PROTO_DST_PORT, destination.Port())
			return nil
		})
		return nil
	}
}

// getConntrackSockets keeps its socket, since closing one after an nftables
// transaction waits for an RCU grace period.
var getConntrackSockets = sync.OnceValues(func() (map[int]*nl.SocketHandle, error) {
	socket, err := nl.Subscribe(unix.NETLINK_NETFILTER)
	return map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: {Socket: socket}}, err
})

// callConntrack applies operation to the entry of flow. addAttributes may be nil.
// Package netlink can only list the whole table, or replace an entry without its status.
func callConntrack(operation, flags int, flow Flow, addAttributes func(*netlink.AttributeEncoder)) ([][]byte, error) {
	message := nftrule.BuildRequest(unix.NFNL_SUBSYS_CTNETLINK, operation, nftrule.GetFamily(flow.Source.Addr()).Protocol, func(entry *netlink.AttributeEncoder) {
		entry.Nested(nl.CTA_TUPLE_ORIG, encodeTuple(flow.Source, flow.Target))
		if addAttributes != nil {
			addAttributes(entry)
		}
	})
	sockets, err := getConntrackSockets()
	if err != nil {
		return nil, err
	}
	request := nl.NewNetlinkRequest(int(message.Header.Type), unix.NLM_F_ACK|flags)
	request.Sockets = sockets
	request.AddRawData(message.Data)
	replies, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil {
		return nil, fmt.Errorf("conntrack entry of the flow from %s: %w", flow.Source, err)
	}
	return replies, nil
}
