package probe

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
)

// DecoyInterface is the gateway's interface towards the decoy in a Network.
const DecoyInterface = config.DecoyInterfacePrefix + "0"

const peerName = "eth0"

// Network is three new network namespaces in a row, with no other link. The
// gateway forwards everything until DecoyInterface is moved to the fourth, Isolated.
type Network struct {
	Decoy, Gateway, Target, Isolated *os.File
	Addresses                        Addresses
}

// CreateNetwork returns a new Network.
func CreateNetwork() (*Network, error) {
	n := &Network{Addresses: Addresses{
		Decoy:   netip.MustParseAddr("198.51.100.2"),
		Gateway: netip.MustParseAddr("198.51.100.1"),
		Target:  netip.MustParseAddr("203.0.113.2"),
		Spoofed: netip.MustParseAddr("198.18.0.1"),
	}}
	if err := n.createNamespaces(); err != nil {
		n.Close()
		return nil, fmt.Errorf("create the probe network: %w", err)
	}
	return n, nil
}

func (n *Network) createNamespaces() (err error) {
	for _, file := range []**os.File{&n.Decoy, &n.Gateway, &n.Target, &n.Isolated} {
		if *file, err = namespace.Create(); err != nil {
			return err
		}
	}
	sysctls := map[string]string{
		"ipv4/ip_forward": "1", "ipv4/icmp_ratelimit": "0", "ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0",
	}
	if namespace.SupportsIPv6() {
		n.Addresses.Decoy6, n.Addresses.Target6 = netip.MustParseAddr("2001:db8:1::2"), netip.MustParseAddr("2001:db8:2::2")
		sysctls["ipv6/conf/all/forwarding"], sysctls["ipv6/conf/default/accept_dad"] = "1", "0"
	}
	return namespace.Run(n.Gateway, func() error {
		return errors.Join(
			namespace.WriteSysctls(sysctls),
			connectNeighbor(DecoyInterface, n.Decoy, n.Addresses.Decoy, n.Addresses.Decoy6),
			connectNeighbor("uplink", n.Target, n.Addresses.Target, n.Addresses.Target6))
	})
}

// connectNeighbor links the calling thread's namespace to neighbor.
func connectNeighbor(interfaceName string, neighbor *os.File, addresses ...netip.Addr) error {
	pair := netlink.NewVeth(netlink.NewLinkAttrs())
	pair.Name, pair.PeerName, pair.PeerNamespace = interfaceName, peerName, netlink.NsFd(neighbor.Fd())
	if err := netlink.LinkAdd(pair); err != nil {
		return fmt.Errorf("add veth %s: %w", interfaceName, err)
	}
	var failures []error
	for _, address := range addresses {
		if address.IsValid() {
			failures = append(failures, BecomeRouter(interfaceName, neighbor, address))
		}
	}
	return errors.Join(failures...)
}

// BecomeRouter gives address to eth0 of neighbor, and makes an interface of the
// calling thread's namespace its default router, with the preceding address. The
// neighbor entry is static, so probes are sent even if discovery is blocked.
func BecomeRouter(interfaceName string, neighbor *os.File, address netip.Addr) error {
	router, err := addAddress(interfaceName, address.Prev())
	if err != nil {
		return err
	}
	return namespace.Run(neighbor, func() error {
		device, err := addAddress(peerName, address)
		if err != nil {
			return err
		}
		gateway := address.Prev().AsSlice()
		entry := &netlink.Neigh{LinkIndex: device.Index, State: netlink.NUD_PERMANENT, IP: gateway, HardwareAddr: router.HardwareAddr}
		return errors.Join(netlink.NeighSet(entry), netlink.RouteAdd(&netlink.Route{Gw: gateway}))
	})
}

// addAddress gives an interface of the calling thread's namespace an address in
// a subnet of four, and brings it up.
func addAddress(interfaceName string, address netip.Addr) (*netlink.LinkAttrs, error) {
	device, err := netlink.LinkByName(interfaceName)
	if err != nil {
		return nil, fmt.Errorf("interface %s: %w", interfaceName, err)
	}
	subnet := namespace.ConvertPrefix(netip.PrefixFrom(address, address.BitLen()-2))
	return device.Attrs(), errors.Join(netlink.AddrAdd(device, &netlink.Addr{IPNet: subnet, Flags: unix.IFA_F_NODAD}), netlink.LinkSetUp(device))
}

// Close removes the namespaces.
func (n *Network) Close() {
	for _, file := range []*os.File{n.Decoy, n.Gateway, n.Target, n.Isolated} {
		file.Close()
	}
}
