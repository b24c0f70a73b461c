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
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
	"decoysplice/internal/dataplane/rawtcp"
	"decoysplice/internal/dataplane/routing"
)

const (
	// TunnelName is the VXLAN device of a switch or proxy.
	TunnelName = "steer0"
	// TableName is the nftables table of a switch or proxy.
	TableName = "decoysplice_steer"
	// ReplyMark on a proxy's packet routes it through the tunnel to the attacker.
	ReplyMark = 0x5c000001
	// RestoreInterval is the period at which kernel state is checked and restored.
	RestoreInterval = 250 * time.Millisecond

	tunnelVNI = 0xdec0
	// peerMarkPrefix is the high byte of the mark of each tunnel peer.
	peerMarkPrefix = 0x5d000000
	tunnelIDMask   = 0x00ffffff
	// localTable is the routing table that delivers every packet locally.
	localTable = 0x5c000002
	// exitMark lets a switch route a packet from the tunnel.
	exitMark = 0x5c000003

	outerRulePriority = 99
	localRulePriority = 100
	markRulePriority  = 101
	// A packet that the nftables table has not marked ends at this rule.
	blackholeRulePriority = 103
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
	loadTCPFlags      = nftrule.LoadPayload(expr.PayloadBaseTransportHeader, 13, 1)
	sendReset         = nftrule.Clause{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}}
)

// matchSYN matches the TCP segments whose SYN flag equals isSet.
func matchSYN(isSet bool) nftrule.Clause {
	operator := expr.CmpOpEq
	if isSet {
		operator = expr.CmpOpNeq
	}
	return slices.Concat(matchTCP, loadTCPFlags, nftrule.Clause{
		&expr.Bitwise{SourceRegister: nftrule.Register, DestRegister: nftrule.Register, Len: 1, Mask: []byte{byte(rawtcp.SYN)}, Xor: []byte{0}},
		&expr.Cmp{Op: operator, Register: nftrule.Register, Data: []byte{0}},
	})
}

// peer is one end of a tunnel. Its identifiers derive from its address, so a
// restarted process understands the conntrack entries of its predecessor.
type peer struct{ address netip.Addr }

// getMark returns the packet mark, which is also the routing table's number.
func (p peer) getMark() uint32 { return peerMarkPrefix | config.GetTunnelID(p.address) }

func (p peer) encodeMark() []byte { return binary.NativeEndian.AppendUint32(nil, p.getMark()) }

func (p peer) getHardwareAddress() net.HardwareAddr { return convertMarkToAddress(p.getMark()) }

// convertMarkToAddress also takes a flow's conntrack mark.
func convertMarkToAddress(mark uint32) net.HardwareAddr {
	return binary.BigEndian.AppendUint32([]byte{0x02, 0}, getOwnerMark(mark))
}

// getGateway returns the key of the peer's neighbor entry.
func (p peer) getGateway(family int) net.IP {
	gateway := net.ParseIP("fe80::")
	if family == unix.AF_INET {
		gateway = net.IP{240, 0, 0, 0}
	}
	copy(gateway[len(gateway)-3:], p.getHardwareAddress()[3:])
	return gateway
}

// getProbeAddress returns the address of the peer's tunnel device. Only probes use it.
func (p peer) getProbeAddress() netip.Addr {
	return netip.AddrFrom4([4]byte(p.getGateway(unix.AF_INET)))
}

// tunnel manages the VXLAN device, the routes through it and its rules.
type tunnel struct {
	handle    *netlink.Handle
	local     peer
	linkIndex int
	port      uint16
	mtu       int
	table     *nftrule.Table
	// routes and sysctls are what restoreRoutes maintains.
	routes  routing.State
	sysctls map[string]string
}

// openTunnel creates the device in the calling thread's namespace, or adopts
// that of an earlier process.
func openTunnel(local netip.Addr, steering config.Steering) (*tunnel, error) {
	handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	t := &tunnel{handle: handle, local: peer{local}, port: steering.TunnelPort, mtu: int(steering.MTU), sysctls: buildSysctls()}
	if err := t.reconcileDevice(); err != nil {
		handle.Close()
		return nil, err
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

func (t *tunnel) reconcileDevice() error {
	device, err := t.findOrCreateDevice()
	if err != nil {
		return fmt.Errorf("create VXLAN device %s on UDP port %d, which needs CAP_NET_ADMIN: %w", TunnelName, t.port, err)
	}
	t.linkIndex = device.Index
	addresses, err := t.handle.AddrList(device, unix.AF_INET)
	if len(addresses) == 0 {
		address := namespace.ConvertPrefix(netip.PrefixFrom(t.local.getProbeAddress(), 32))
		err = t.handle.AddrReplace(device, &netlink.Addr{IPNet: address, Scope: unix.RT_SCOPE_LINK})
	}
	if device.MTU != t.mtu {
		err = errors.Join(err, t.handle.LinkSetMTU(device, t.mtu))
	}
	if !bytes.Equal(device.HardwareAddr, t.local.getHardwareAddress()) {
		err = errors.Join(err, t.handle.LinkSetHardwareAddr(device, t.local.getHardwareAddress()))
	}
	if device.Flags&net.FlagUp == 0 {
		err = errors.Join(err, t.handle.LinkSetUp(device))
	}
	if err != nil {
		return fmt.Errorf("configure %s: %w", TunnelName, err)
	}
	return nil
}

// findOrCreateDevice gives a replacement the index of a deleted device, to which
// the sockets of open connections are bound.
func (t *tunnel) findOrCreateDevice() (*netlink.Vxlan, error) {
	device := &netlink.Vxlan{LinkAttrs: netlink.NewLinkAttrs(), VxlanId: tunnelVNI, SrcAddr: t.local.address.AsSlice(), Port: int(t.port), UDPCSum: true}
	device.Name, device.Index, device.MTU, device.HardwareAddr = TunnelName, t.linkIndex, t.mtu, t.local.getHardwareAddress()
	if link, err := t.handle.LinkByName(TunnelName); err == nil {
		if existing, ok := link.(*netlink.Vxlan); ok && existing.Port == device.Port && existing.SrcAddr.Equal(device.SrcAddr) {
			return existing, nil
		}
		if err := t.handle.LinkDel(link); err != nil {
			return nil, err
		}
	}
	return device, t.handle.LinkAdd(device)
}

// buildSysctls returns what both ends of a tunnel need for routing.
func buildSysctls() map[string]string {
	// No route without a mark leads back into the tunnel.
	values := map[string]string{"ipv4/conf/all/rp_filter": "0", "ipv4/conf/" + TunnelName + "/rp_filter": "0"}
	// The ACK gate gives some input the packet type multicast.
	const dropsMulticast = "/drop_unicast_in_l2_multicast"
	values["ipv4/conf/all"+dropsMulticast], values["ipv4/conf/"+TunnelName+dropsMulticast] = "0", "0"
	if namespace.SupportsIPv6() {
		values["ipv6/conf/"+TunnelName+"/disable_ipv6"], values["ipv6/conf/"+TunnelName+dropsMulticast] = "0", "0"
	}
	return values
}

// buildRoutes routes the mark of each of peers to that peer.
func (t *tunnel) buildRoutes(peers []peer) routing.State {
	state := routing.State{
		LinkIndex: t.linkIndex,
		OwnsRoute: func(route netlink.Route) bool { return route.Table&^tunnelIDMask == peerMarkPrefix },
		OwnsRule: func(rule netlink.Rule) bool {
			isOuterRule := rule.Priority == outerRulePriority && rule.Dport != nil && rule.Dport.Start == t.port
			return isOuterRule || rule.Table == localTable || rule.Table&^tunnelIDMask == peerMarkPrefix
		},
	}
	for _, destination := range peers {
		t.addRoute(&state, destination.getMark(), destination)
		neighbor := netlink.Neigh{LinkIndex: t.linkIndex, State: unix.NUD_PERMANENT, HardwareAddr: destination.getHardwareAddress()}
		for _, family := range routing.ListFamilies() {
			neighbor.Family, neighbor.IP = family, destination.getGateway(family)
			state.Neighbors = append(state.Neighbors, neighbor)
		}
		neighbor.Family, neighbor.Flags, neighbor.IP = unix.AF_BRIDGE, unix.NTF_SELF, destination.address.AsSlice()
		state.Neighbors = append(state.Neighbors, neighbor)
	}
	return state
}

func (t *tunnel) addRoute(state *routing.State, mark uint32, destination peer) {
	state.AddRule(markRulePriority, func(rule *netlink.Rule) { rule.Mark, rule.Table = mark, int(mark) })
	for _, family := range routing.ListFamilies() {
		state.Routes = append(state.Routes, netlink.Route{
			LinkIndex: t.linkIndex, Table: int(mark), Dst: routing.GetDefaultPrefix(family), Gw: destination.getGateway(family), Flags: unix.RTNH_F_ONLINK,
		})
	}
}

func (t *tunnel) installRoutes(routes routing.State) error {
	t.routes = routes
	_, err := t.applyRoutes()
	return err
}

func (t *tunnel) applyRoutes() (added []string, err error) {
	deviceErr := errors.Join(t.reconcileDevice(), namespace.RestoreSysctls(t.sysctls))
	added, err = t.routes.Apply(t.handle)
	return added, errors.Join(deviceErr, err)
}

// restoreRoutes reinstalls whatever another program has changed or removed.
func (t *tunnel) restoreRoutes() error {
	added, err := t.applyRoutes()
	if len(added) > 0 && err == nil {
		slog.Error("restored routing state that another program had removed", "count", len(added), "first", added[0])
	}
	return err
}

// KernelError holds the reason why the kernel's state cannot be restored, if any.
// It is safe for concurrent use.
type KernelError struct{ current atomic.Pointer[error] }

// Set logs the first of consecutive errors.
func (e *KernelError) Set(err error) {
	if err != nil && e.Get() == nil {
		slog.Error("the kernel cannot carry sessions", "error", err)
	}
	e.current.Store(&err)
}

// Get returns the argument of the last Set.
func (e *KernelError) Get() error {
	if err := e.current.Load(); err != nil {
		return *err
	}
	return nil
}
