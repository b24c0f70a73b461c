// Package steer carries attackers' packets between switches and proxies with
// both addresses intact.
//
//	uplink -> switch: hash or conntrack gives a mark -> policy route -> VXLAN
//	       -> proxy: TPROXY -> one transparent listener
//
// Replies return through the switch that sent the flow's latest packet. All of
// it is kernel state, which outlives the process that installed it.
package steer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
)

const (
	// TunnelName is the VXLAN device of a switch or proxy.
	TunnelName = "steer0"
	// TableName is the nftables table of a switch or proxy.
	TableName = "decoysplice_steer"
	// ReplyMark on a proxy's packet routes it through the tunnel to the attacker.
	ReplyMark = 0x5c000001

	tunnelVNI = 0xdec0
	// peerMarkPrefix is the high byte of the mark of each tunnel peer.
	peerMarkPrefix = 0x5d000000
	// localTable is the routing table that delivers every packet locally.
	localTable = 0x5c000002

	outerRulePriority = 99
	localRulePriority = 100
	markRulePriority  = 101
)

var (
	matchTCP          = nftrule.MatchTransport(unix.IPPROTO_TCP)
	matchTunnelInput  = nftrule.MatchInput(TunnelName)
	countPacket       = nftrule.Clause{&expr.Counter{}}
	loadPacketMark    = nftrule.LoadMeta(expr.MetaKeyMARK)
	storePacketMark   = nftrule.Clause{&expr.Meta{Key: expr.MetaKeyMARK, SourceRegister: true, Register: nftrule.Register}}
	loadFlowMark      = nftrule.LoadConntrack(expr.CtKeyMARK)
	storeFlowMark     = nftrule.Clause{&expr.Ct{Key: expr.CtKeyMARK, SourceRegister: true, Register: nftrule.Register}}
	loadSenderAddress = nftrule.LoadPayload(expr.PayloadBaseLLHeader, 6, 6)
)

// peer is one end of a tunnel. Its identifiers derive from its address, so a
// restarted process understands the conntrack entries of its predecessor.
type peer struct{ address netip.Addr }

// getMark returns the packet mark, which is also the routing table's number.
func (p peer) getMark() uint32 { return peerMarkPrefix | config.GetTunnelID(p.address) }

func (p peer) encodeMark() []byte { return binary.NativeEndian.AppendUint32(nil, p.getMark()) }

func (p peer) getHardwareAddress() net.HardwareAddr {
	return binary.BigEndian.AppendUint32([]byte{0x02, 0}, p.getMark())
}

// getGateway returns the key of the peer's neighbor entry. It is in no packet.
func (p peer) getGateway(family int) net.IP {
	gateway := net.ParseIP("fe80::")
	if family == unix.AF_INET {
		gateway = net.IP{240, 0, 0, 0}
	}
	copy(gateway[len(gateway)-3:], p.getHardwareAddress()[3:])
	return gateway
}

func indexByMark(peers []peer) map[uint32]peer {
	routes := map[uint32]peer{}
	for _, destination := range peers {
		routes[destination.getMark()] = destination
	}
	return routes
}

// tunnel manages the VXLAN device, the routes through it and its rules.
type tunnel struct {
	handle    *netlink.Handle
	linkIndex int
	port      uint16
	mtu       int
	families  []int
	table     *nftrule.Table
	// routes is what installRoutes last installed.
	routes map[uint32]peer
}

// openTunnel creates the device in the calling thread's namespace, or adopts
// that of an earlier process. A new device is down until installRoutes.
func openTunnel(local netip.Addr, steering config.Steering) (*tunnel, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	t := &tunnel{handle: handle, port: steering.TunnelPort, mtu: int(steering.MTU), families: []int{unix.AF_INET}}
	if namespace.SupportsIPv6() {
		t.families = append(t.families, unix.AF_INET6)
	}
	if err := t.createDevice(peer{local}); err != nil {
		handle.Close()
		return nil, fmt.Errorf("create VXLAN device %s on UDP port %d, which needs CAP_NET_ADMIN: %w", TunnelName, t.port, err)
	}
	if t.table, err = nftrule.OpenTable(TableName); err != nil {
		handle.Close()
		return nil, err
	}
	return t, nil
}

// close leaves all kernel state in place.
func (t *tunnel) close() error {
	t.handle.Close()
	return t.table.Close()
}

// restrictPeers adds input rules that drop the tunnel packets of all other hosts.
func (t *tunnel) restrictPeers(input nftrule.Chain, peers []peer) {
	var addresses [][]byte
	for _, allowed := range peers {
		addresses = append(addresses, allowed.address.AsSlice())
	}
	family, keyType := nftrule.GetFamily(peers[0].address), nftables.TypeIP6Addr
	if family == nftrule.IPv4 {
		keyType = nftables.TypeIPAddr
	}
	input.AddRule(t.matchPort(), nftrule.MatchFamily(family),
		nftrule.LoadPayload(expr.PayloadBaseNetworkHeader, family.SourceOffset, family.AddressLength),
		t.table.MatchSet(keyType, addresses), nftrule.Accept)
	input.AddRule(t.matchPort(), countPacket, nftrule.Drop)
}

// bypassConntrack keeps tunnel packets out of the conntrack table. Their source
// port varies with the inner flow, so each flow would take three entries.
func (t *tunnel) bypassConntrack() {
	for name, hook := range map[string]*nftables.ChainHook{"raw_prerouting": nftables.ChainHookPrerouting, "raw_output": nftables.ChainHookOutput} {
		chain := t.table.AddChain(nftables.Chain{Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityRaw})
		chain.AddRule(t.matchPort(), nftrule.Clause{&expr.Notrack{}})
	}
}

func (t *tunnel) matchPort() nftrule.Clause {
	return append(nftrule.MatchTransport(unix.IPPROTO_UDP), nftrule.MatchDestinationPort(t.port)...)
}

func (t *tunnel) createDevice(local peer) error {
	device := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), VxlanId: tunnelVNI, SrcAddr: local.address.AsSlice(), Port: int(t.port), UDPCSum: true}
	device.Name, device.MTU, device.HardwareAddr = TunnelName, t.mtu, local.getHardwareAddress()
	if link, err := t.handle.LinkByName(TunnelName); err == nil {
		if existing, ok := link.(*netlink.Vxlan); ok && existing.Port == device.Port && existing.SrcAddr.Equal(device.SrcAddr) {
			t.linkIndex = existing.Index
			return t.handle.LinkSetMTU(existing, t.mtu)
		}
		if err := t.handle.LinkDel(link); err != nil {
			return err
		}
	}
	err := t.handle.LinkAdd(device)
	t.linkIndex = device.Index
	return err
}

// getSysctls returns what both ends of a tunnel need.
func (t *tunnel) getSysctls() map[string]string {
	values := map[string]string{
		// No route without a mark leads back into the tunnel.
		"ipv4/conf/all/rp_filter":                "0",
		"ipv4/conf/" + TunnelName + "/rp_filter": "0",
		// The proxy's TCP stack judges sequence numbers, as a real host's would.
		"netfilter/nf_conntrack_tcp_be_liberal": "1",
		// A flow can move to another switch in mid-stream.
		"netfilter/nf_conntrack_tcp_loose": "1",
	}
	if len(t.families) > 1 {
		values["ipv6/conf/"+TunnelName+"/disable_ipv6"] = "0"
	}
	return values
}

// installRoutes routes each mark to its peer and removes the routes of all
// other marks.
func (t *tunnel) installRoutes(routes map[uint32]peer) error {
	if maps.Equal(routes, t.routes) {
		return nil
	}
	t.routes = nil
	if err := t.handle.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: t.linkIndex}}); err != nil {
		return fmt.Errorf("enable %s: %w", TunnelName, err)
	}
	for _, family := range t.families {
		// An encapsulated packet keeps its mark, which would route it into the
		// tunnel again.
		outer := netlink.NewRule()
		outer.Family, outer.Priority, outer.Table = family, outerRulePriority, unix.RT_TABLE_MAIN
		outer.IPProto, outer.Dport = unix.IPPROTO_UDP, netlink.NewRulePortRange(t.port, t.port)
		if err := t.addRule(outer); err != nil {
			return fmt.Errorf("add the routing rule for tunnel packets: %w", err)
		}
		for mark, destination := range routes {
			if err := t.addRoute(family, mark, destination); err != nil {
				return fmt.Errorf("add the tunnel route to %s: %w", destination.address, err)
			}
		}
	}
	if err := t.pruneRoutes(routes); err != nil {
		return fmt.Errorf("remove obsolete tunnel routes: %w", err)
	}
	t.routes = routes
	return nil
}

func (t *tunnel) addRoute(family int, mark uint32, destination peer) error {
	hardwareAddress, gateway := destination.getHardwareAddress(), destination.getGateway(family)
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.Mark, rule.Table = family, markRulePriority, mark, int(mark)
	return errors.Join(
		t.handle.NeighSet(&netlink.Neigh{LinkIndex: t.linkIndex, Family: unix.AF_BRIDGE, Flags: unix.NTF_SELF, State: unix.NUD_PERMANENT, HardwareAddr: hardwareAddress, IP: destination.address.AsSlice()}),
		t.handle.NeighSet(&netlink.Neigh{LinkIndex: t.linkIndex, Family: family, State: unix.NUD_PERMANENT, HardwareAddr: hardwareAddress, IP: gateway}),
		t.handle.RouteReplace(&netlink.Route{LinkIndex: t.linkIndex, Table: int(mark), Gw: gateway, Flags: unix.RTNH_F_ONLINK}),
		t.addRule(rule))
}

func (t *tunnel) addRule(rule *netlink.Rule) error {
	if err := t.handle.RuleAdd(rule); !errors.Is(err, unix.EEXIST) {
		return err
	}
	return nil
}

// pruneRoutes removes the rules, routes and neighbors that routes does not need.
func (t *tunnel) pruneRoutes(routes map[uint32]peer) error {
	var failures []error
	for _, family := range t.families {
		rules, err := t.handle.RuleList(family)
		failures = append(failures, err)
		for _, rule := range rules {
			if _, ok := routes[rule.Mark]; !ok && rule.Priority == markRulePriority && rule.Mark&0xff000000 == peerMarkPrefix {
				failures = append(failures, t.handle.RuleDel(&rule), t.handle.RouteDel(&netlink.Route{Table: rule.Table, Dst: getDefaultPrefix(family)}))
			}
		}
	}
	needed := map[string]bool{}
	for _, destination := range routes {
		needed[destination.getHardwareAddress().String()] = true
	}
	for _, family := range append([]int{unix.AF_BRIDGE}, t.families...) {
		neighbors, err := t.handle.NeighList(t.linkIndex, family)
		failures = append(failures, err)
		for _, neighbor := range neighbors {
			if neighbor.State&unix.NUD_PERMANENT != 0 && !needed[neighbor.HardwareAddr.String()] {
				failures = append(failures, t.handle.NeighDel(&neighbor))
			}
		}
	}
	return errors.Join(failures...)
}

// deliverLocally makes every packet from the tunnel local, whatever its
// destination address.
func (t *tunnel) deliverLocally() error {
	const loopbackIndex = 1
	for _, family := range t.families {
		rule := netlink.NewRule()
		rule.Family, rule.Priority, rule.IifName, rule.Table = family, localRulePriority, TunnelName, localTable
		route := &netlink.Route{LinkIndex: loopbackIndex, Table: localTable, Type: unix.RTN_LOCAL, Scope: unix.RT_SCOPE_HOST, Dst: getDefaultPrefix(family)}
		if err := errors.Join(t.handle.RouteReplace(route), t.addRule(rule)); err != nil {
			return fmt.Errorf("add the local route for %s: %w", TunnelName, err)
		}
	}
	return nil
}

func getDefaultPrefix(family int) *net.IPNet {
	length := net.IPv6len
	if family == unix.AF_INET {
		length = net.IPv4len
	}
	return &net.IPNet{IP: make(net.IP, length), Mask: make(net.IPMask, length)}
}
