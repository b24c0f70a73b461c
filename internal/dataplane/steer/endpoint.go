package steer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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

// ReplyRoute leads from a proxy to attackers.
var ReplyRoute = rawtcp.Route{Device: TunnelName, Mark: ReplyMark}

// GetRouteThrough is ReplyRoute for a flow whose packets come from the switch at address.
func GetRouteThrough(address netip.Addr) rawtcp.Route {
	return rawtcp.Route{Device: TunnelName, Mark: peer{address}.getMark()}
}

// Endpoint is a proxy's end of the tunnels. It accepts the connections to all
// services, and each one's LocalAddr is the public address that the attacker
// contacted. IPv4 addresses may be IPv4-mapped.
type Endpoint struct {
	net.Listener

	probeSocket *net.UDPConn
	// contactTime is when a switch last confirmed that it receives probe replies.
	contactTime     atomic.Pointer[time.Time]
	isOverloaded    atomic.Bool
	settingsVersion atomic.Int64
	// foreignFlowTime is when a probe last had flagForeignFlows.
	foreignFlowTime atomic.Pointer[time.Time]

	mutex  sync.Mutex
	tunnel *tunnel // nil after Close
}

// SetUpProxy installs the tunnel of the proxy node in the calling thread's
// network namespace. No packet leaves through it without a filter of package gate.
func SetUpProxy(deployment *config.Deployment, node config.Node) (*Endpoint, error) {
	steering := deployment.Steering
	steering.MTU = limitMTU(steering.MTU, deployment.Switches[0].Address.Addr())
	tunnel, err := openTunnel(node.Address.Addr(), steering)
	if err != nil {
		return nil, err
	}
	listener, err := listenTransparently()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the transparent listener: %w", err), tunnel.close())
	}
	endpoint := &Endpoint{Listener: listener, tunnel: tunnel}
	// The reset for a closed port takes its route from the mark of the SYN.
	tunnel.sysctls["ipv4/fwmark_reflect"] = "1"
	if namespace.SupportsIPv6() {
		tunnel.sysctls["ipv6/fwmark_reflect"] = "1"
	}
	endpoint.probeSocket, err = tunnel.listenForProbes()
	if err := errors.Join(err, endpoint.Apply(deployment), tunnel.tuneConntrack()); err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	return endpoint, nil
}

// limitMTU returns at most the MTU that the tunnel to switchAddress carries
// unfragmented. The kernel would not send larger segments in any case, and an
// attacker could see that they are shorter than the advertised MSS.
func limitMTU(configured uint16, switchAddress netip.Addr) uint16 {
	overhead := 50
	if switchAddress.Is6() {
		overhead = 70
	}
	routes, err := netlink.RouteGet(switchAddress.AsSlice())
	if err != nil {
		return configured
	}
	link, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if err != nil {
		return configured
	}
	limit := max(cmp.Or(routes[0].MTU, link.Attrs().MTU)-overhead, config.MinimumMTU)
	if limit >= int(configured) {
		return configured
	}
	slog.Info("the management network limits the MTU towards attackers", "configured", configured, "mtu", limit)
	return uint16(limit)
}

// KeepAlive is that of attackers' connections. Negative values keep the kernel's
// intervals: Go's probe every 15 s would be a fingerprint.
var KeepAlive = net.KeepAliveConfig{Enable: true, Idle: -1, Interval: -1, Count: -1}

func listenTransparently() (net.Listener, error) {
	listenConfig := net.ListenConfig{KeepAliveConfig: KeepAlive, Control: bindToTunnel}
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", ":0")
}

func bindToTunnel(_, _ string, socket syscall.RawConn) error {
	return rawtcp.Control(socket, ReplyRoute.BindTransparently)
}

// Apply follows a change of the services or switches in the inventory.
func (e *Endpoint) Apply(deployment *config.Deployment) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tunnel == nil {
		return net.ErrClosed
	}
	var switches []peer
	for _, node := range deployment.Switches {
		switches = append(switches, peer{node.Address.Addr()})
	}
	err := e.tunnel.table.ReplaceRules(func() {
		prerouting := e.tunnel.table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		input := e.tunnel.table.AddFilterChain("input", nftables.ChainHookInput, nftables.ChainPolicyAccept)
		e.tunnel.bypassConntrack()
		e.tunnel.restrictPeers(input, switches)
		if len(switches) > 1 {
			e.addReturnPathRules(prerouting, switches)
		}
		e.addDeliveryRules(prerouting, input, deployment.Services)
	})
	if err != nil {
		return err
	}
	return e.tunnel.installRoutes(e.buildRoutes(switches))
}

// buildRoutes makes each packet from the tunnel local, whatever its destination,
// if the nftables table has marked it. Without that table, a SYN would reach the
// machine's own services.
func (e *Endpoint) buildRoutes(switches []peer) routing.State {
	const loopbackIndex = 1
	state := e.tunnel.buildRoutes(switches)
	e.tunnel.addRoute(&state, ReplyMark, switches[0])
	state.AddRule(localRulePriority, func(rule *netlink.Rule) { rule.IifName, rule.Mark, rule.Table = TunnelName, ReplyMark, localTable })
	state.AddRule(blackholeRulePriority, func(rule *netlink.Rule) { rule.IifName = TunnelName })
	for _, family := range routing.ListFamilies() {
		state.Routes = append(state.Routes, netlink.Route{
			LinkIndex: loopbackIndex, Table: localTable, Type: unix.RTN_LOCAL, Scope: unix.RT_SCOPE_HOST, Dst: routing.GetDefaultPrefix(family),
		})
	}
	return state
}

// RestoreKernelState reinstalls whatever another program has changed or removed
// in the calling thread's network namespace.
func (e *Endpoint) RestoreKernelState() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tunnel == nil {
		return net.ErrClosed
	}
	return errors.Join(e.tunnel.table.RestoreRules(), e.tunnel.restoreRoutes())
}

// addReturnPathRules sends replies to the switch that sent the flow's latest
// packet, since only that one is certain to know the flow.
func (e *Endpoint) addReturnPathRules(prerouting nftrule.Chain, switches []peer) {
	var marks []nftables.SetElement
	for _, sender := range switches {
		marks = append(marks, nftables.SetElement{Key: sender.getHardwareAddress(), Val: sender.encodeMark()})
	}
	table := e.tunnel.table
	prerouting.AddRule(matchTunnelInput, loadSenderAddress, table.MapValue(nftables.TypeEtherAddr, nftables.TypeMark, marks), storeFlowMark)
	output := table.AddChain(nftables.Chain{Name: "output", Type: nftables.ChainTypeRoute, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityMangle})
	isSet := nftrule.Clause{&expr.Cmp{Op: expr.CmpOpNeq, Register: nftrule.Register, Data: make([]byte, 4)}}
	output.AddRule(nftrule.MatchMeta(expr.MetaKeyMARK, ReplyMark), loadFlowMark, isSet, storePacketMark, nftrule.Accept)
	// A socket that came from another proxy has the mark of its switch, from which
	// it has not received a packet yet.
	matchPeerMark := slices.Concat(loadPacketMark, maskRegister(nftrule.Register, ^uint32(tunnelIDMask), 0), nftrule.MatchValue(encodeNumber(peerMarkPrefix)...))
	output.AddRule(matchPeerMark, loadFlowMark, isSet, storePacketMark, nftrule.Accept)
	output.AddRule(matchPeerMark, loadPacketMark, storeFlowMark)
}

// addDeliveryRules gives open ports to the listener and resets closed ones. The
// reset comes from here, not from the switch, so that its TTL is that of all
// other replies.
func (e *Endpoint) addDeliveryRules(prerouting, input nftrule.Chain, services []config.Service) {
	redirect := e.tunnel.table.AddChain(nftables.Chain{Name: "to_listener"})
	redirect.AddRule(matchTCP, nftrule.Clause{
		&expr.Immediate{Register: nftrule.Register, Data: binary.BigEndian.AppendUint16(nil, uint16(e.Addr().(*net.TCPAddr).Port))},
		&expr.TProxy{RegPort: nftrule.Register},
	}, nftrule.Accept)
	// Without a listener, the retransmitted SYN reaches another proxy.
	redirect.AddRule(nftrule.Drop)

	prerouting.AddRule(matchTunnelInput, nftrule.SetMark(ReplyMark), matchSYN(false), nftrule.GoTo(redirect))
	classify := e.tunnel.table.AddChain(nftables.Chain{Name: "classify"})
	prerouting.AddRule(matchTunnelInput, matchTCP, nftrule.GoTo(classify))
	for _, service := range services {
		for ports := range service.Ports {
			classify.AddRule(matchTCP, nftrule.MatchDestinationPorts(ports.First, ports.Last),
				nftrule.MatchDestinationRange(service.Addresses.First, service.Addresses.Last), nftrule.GoTo(redirect))
		}
	}
	const closedPortPriority = 0x5c01
	classify.AddRule(nftrule.SetMeta(expr.MetaKeyPRIORITY, closedPortPriority))
	input.AddRule(nftrule.MatchMeta(expr.MetaKeyPRIORITY, closedPortPriority), matchTunnelInput, matchTCP, sendReset)
}

// Close stops accepting. Accepted connections keep working.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tunnel == nil {
		return net.ErrClosed
	}
	err := errors.Join(e.Listener.Close(), e.tunnel.close())
	e.tunnel = nil
	return err
}
