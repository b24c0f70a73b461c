package lab

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/namespace"
)

// The namespaces that belong to no node. A host has an attacker and an internet
// namespace if it runs a switch.
const (
	AttackerNamespace = "attacker"
	InternetNamespace = "internet"
	// OperatorNamespace holds the management bridge and reaches every node.
	OperatorNamespace = "operator"
)

// GetDecoyNamespace returns the name of the namespace into which an agent moves its decoy links.
func GetDecoyNamespace(agentName string) string { return agentName + "-decoys" }

const (
	singleHostMTU     = 9000
	primaryLinkName   = "eth0"
	managementBridge  = "management"
	attackerLinkIndex = 0
)

// network holds the namespaces of one host:
//
//	attacker - internet - switch - management bridge - proxy, capture, controller
//	                                                 ` agent - decoy host
//
// Every default route leads towards the internet namespace, so only its agent's
// containment keeps a decoy's packets from arriving there.
type network struct {
	namespaces  map[string]*networkNamespace
	bridgeIndex int
	// mtu applies between nodes, and publicMTU towards attackers.
	mtu, publicMTU int
}

type networkNamespace struct {
	file   *os.File
	handle *netlink.Handle
}

// buildNetwork makes the process's own namespace the operator namespace.
func buildNetwork(nodes []Node, hostIndex, mtu, publicMTU int) (*network, error) {
	if publicMTU+vxlanOverhead > max(mtu, singleHostMTU) {
		return nil, fmt.Errorf("the public MTU of %d does not fit the MTU of %d between nodes", publicMTU, mtu)
	}
	n := &network{namespaces: map[string]*networkNamespace{}, mtu: mtu, publicMTU: publicMTU}
	if err := n.addOperator(GetOperatorAddress(hostIndex)); err != nil {
		return nil, fmt.Errorf("create the management bridge: %w", err)
	}
	var switches []*networkNamespace
	for _, node := range nodes {
		if node.HostIndex != hostIndex || node.IsGuest {
			continue
		}
		// The first node is a switch, and agents precede their decoy hosts.
		if err := n.addNode(node, nodes[0].Address); err != nil {
			return nil, fmt.Errorf("create the network of %s: %w", node.Name, err)
		}
		if node.Role == string(pki.RoleAgent) {
			if _, err := n.addNamespace(GetDecoyNamespace(node.Name), namespace.Create); err != nil {
				return nil, fmt.Errorf("create the decoy namespace of %s: %w", node.Name, err)
			}
		}
		if node.Role == string(pki.RoleSwitch) {
			switches = append(switches, n.namespaces[node.Name])
		}
	}
	if len(switches) > 0 {
		if err := n.addInternet(switches); err != nil {
			return nil, fmt.Errorf("create the internet and attacker namespaces: %w", err)
		}
	}
	return n, nil
}

func (n *network) addOperator(address netip.Addr) error {
	operator, err := n.addNamespace(OperatorNamespace, func() (*os.File, error) { return os.Open("/proc/self/ns/net") })
	if err != nil {
		return err
	}
	bridge := &netlink.Bridge{LinkAttrs: netlink.NewLinkAttrs()}
	bridge.Name, bridge.MTU, bridge.HardwareAddr = managementBridge, n.mtu, getHardwareAddress(address)
	if err := errors.Join(operator.handle.LinkAdd(bridge), namespace.DisableBridgeFiltering()); err != nil {
		return err
	}
	n.bridgeIndex = bridge.Index
	return linkEnd{namespace: operator, name: managementBridge, addresses: []netip.Prefix{netip.PrefixFrom(address, managementPrefix.Bits())}}.configure()
}

func (n *network) addNamespace(name string, open func() (*os.File, error)) (*networkNamespace, error) {
	file, err := open()
	if err != nil {
		return nil, err
	}
	// A new namespace inherits the host's IPv4 settings.
	sysctls := map[string]string{"ipv4/ip_forward": "0", "ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0"}
	if namespace.SupportsIPv6() {
		sysctls["ipv6/conf/default/accept_dad"] = "0"
		sysctls["ipv6/conf/default/router_solicitations"] = "0"
	}
	created := &networkNamespace{file: file}
	err = namespace.Run(file, func() (err error) {
		if created.handle, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
			return err
		}
		return errors.Join(namespace.WriteSysctls(sysctls), linkEnd{namespace: created, name: "lo"}.configure())
	})
	n.namespaces[name] = created
	return created, err
}

func (n *network) addNode(node Node, gateway netip.Addr) error {
	created, err := n.addNamespace(node.Name, namespace.Create)
	if err != nil {
		return err
	}
	near := linkEnd{namespace: created, name: primaryLinkName, hardwareAddress: getHardwareAddress(node.Address)}
	var far linkEnd
	if node.Role == RoleDecoy {
		gateway = node.Address.Prev()
		near.addresses = []netip.Prefix{getLinkPrefix(node.Address)}
		// The agent moves its end to the decoy namespace, and enables it there.
		far = linkEnd{namespace: n.namespaces[node.Agent], name: node.Interface, addresses: []netip.Prefix{getLinkPrefix(gateway)}, leaveDown: true}
	} else {
		near.addresses = []netip.Prefix{netip.PrefixFrom(node.Address, managementPrefix.Bits())}
		far = linkEnd{namespace: n.namespaces[OperatorNamespace], name: node.Name, bridgeIndex: n.bridgeIndex}
	}
	if err := connectEnds(near, far, n.mtu); err != nil || node.Role == string(pki.RoleSwitch) {
		return err
	}
	return created.handle.RouteAdd(&netlink.Route{Gw: gateway.AsSlice()})
}

// addressPlan is the part of the address plan that exists once per IP version.
type addressPlan struct {
	linkBase       netip.Addr
	source, public netip.Prefix
	sysctlPrefix   string
}

func listAddressPlans() []addressPlan {
	plans := []addressPlan{{internetLinkBase, SourcePrefix, publicPrefix, "ipv4/conf/all/"}}
	if namespace.SupportsIPv6() {
		plans = append(plans, addressPlan{internetLinkBase6, SourcePrefix6, publicPrefix6, "ipv6/conf/all/"})
	}
	return plans
}

func (n *network) addInternet(switches []*networkNamespace) error {
	internet, internetErr := n.addNamespace(InternetNamespace, namespace.Create)
	attacker, attackerErr := n.addNamespace(AttackerNamespace, namespace.Create)
	if err := errors.Join(internetErr, attackerErr); err != nil {
		return err
	}
	for index, neighbor := range append([]*networkNamespace{attacker}, switches...) {
		near, far := linkEnd{namespace: neighbor, name: uplinkName}, linkEnd{namespace: internet, name: fmt.Sprint("switch-", index)}
		if index == attackerLinkIndex {
			near.name, far.name = primaryLinkName, AttackerNamespace
		}
		for _, plan := range listAddressPlans() {
			router, other := getLinkAddresses(plan.linkBase, index)
			near.addresses, far.addresses = append(near.addresses, getLinkPrefix(other)), append(far.addresses, getLinkPrefix(router))
		}
		if err := connectEnds(near, far, n.publicMTU); err != nil {
			return err
		}
	}
	failures := []error{internet.addLocalPrefix(internetPrefix)}
	for _, plan := range listAddressPlans() {
		failures = append(failures, plan.addRoutes(internet, attacker, switches))
	}
	return errors.Join(failures...)
}

// addRoutes spreads the public prefix over the switches whose link is up, as an
// upstream router with equal-cost routes would.
func (p addressPlan) addRoutes(internet, attacker *networkNamespace, switches []*networkNamespace) error {
	router, attackerAddress := getLinkAddresses(p.linkBase, attackerLinkIndex)
	failures := []error{
		attacker.addLocalPrefix(p.source),
		attacker.handle.RouteAdd(&netlink.Route{Gw: router.AsSlice(), Src: p.source.Addr().Next().AsSlice()}),
		internet.handle.RouteAdd(&netlink.Route{Dst: namespace.ConvertPrefix(p.source), Gw: attackerAddress.AsSlice()}),
		namespace.Run(internet.file, func() error {
			return namespace.WriteSysctls(map[string]string{p.sysctlPrefix + "forwarding": "1", p.sysctlPrefix + "ignore_routes_with_linkdown": "1"})
		}),
	}
	publicRoute := &netlink.Route{Dst: namespace.ConvertPrefix(p.public)}
	for index, switchNamespace := range switches {
		router, switchAddress := getLinkAddresses(p.linkBase, index+1)
		failures = append(failures, switchNamespace.handle.RouteAdd(&netlink.Route{Gw: router.AsSlice()}))
		publicRoute.MultiPath = append(publicRoute.MultiPath, &netlink.NexthopInfo{Gw: switchAddress.AsSlice()})
	}
	if len(switches) == 1 {
		// Multipath routing is an optional kernel feature.
		publicRoute.Gw, publicRoute.MultiPath = publicRoute.MultiPath[0].Gw, nil
	}
	return errors.Join(append(failures, internet.handle.RouteAdd(publicRoute))...)
}

// addLocalPrefix assigns the first address of prefix to the loopback interface.
// For IPv4 that makes all its addresses local.
func (n *networkNamespace) addLocalPrefix(prefix netip.Prefix) error {
	return linkEnd{namespace: n, name: "lo", addresses: []netip.Prefix{netip.PrefixFrom(prefix.Addr().Next(), prefix.Bits())}}.configure()
}

// linkEnd describes one interface.
type linkEnd struct {
	namespace       *networkNamespace
	name            string
	hardwareAddress net.HardwareAddr
	addresses       []netip.Prefix
	bridgeIndex     int
	leaveDown       bool
}

func connectEnds(near, far linkEnd, mtu int) error {
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.MTU, pair.HardwareAddr = near.name, mtu, near.hardwareAddress
	pair.PeerName, pair.PeerNamespace = far.name, netlink.NsFd(far.namespace.file.Fd())
	if err := near.namespace.handle.LinkAdd(pair); err != nil {
		return fmt.Errorf("create the veth pair %s and %s: %w", near.name, far.name, err)
	}
	return errors.Join(near.configure(), far.configure())
}

func (e linkEnd) configure() error {
	handle := e.namespace.handle
	link, err := handle.LinkByName(e.name)
	if err != nil {
		return fmt.Errorf("find interface %s: %w", e.name, err)
	}
	for _, address := range e.addresses {
		err = errors.Join(err, handle.AddrAdd(link, &netlink.Addr{IPNet: namespace.ConvertPrefix(address), Flags: unix.IFA_F_NODAD}))
	}
	if e.bridgeIndex != 0 {
		err = errors.Join(err, handle.LinkSetMasterByIndex(link, e.bridgeIndex))
	}
	if !e.leaveDown {
		err = errors.Join(err, handle.LinkSetUp(link))
	}
	if err != nil {
		return fmt.Errorf("configure interface %s: %w", e.name, err)
	}
	return nil
}
