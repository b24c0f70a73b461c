package lab

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
)

const (
	hostTunnelName       = "hosts"
	vxlanOverhead        = 50
	tunnelReleaseTimeout = 30 * time.Second
)

// hostTunnel joins the management bridges of all hosts. Its VXLAN device is in
// the operator namespace; only the device's UDP socket is in the host's.
type hostTunnel struct {
	plan      topology
	hostIndex int
	// addresses holds the IP address of each host.
	addresses []netip.Addr
}

func resolveHosts(ctx context.Context, hosts []Host) ([]netip.Addr, error) {
	var addresses []netip.Addr
	for _, host := range hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host.Address)
		if err != nil {
			return nil, fmt.Errorf("resolve host %q: %w", host.Address, err)
		}
		addresses = append(addresses, found[0].Unmap())
	}
	return addresses, nil
}

// createDevice returns the largest MTU that needs no fragmentation.
func (t hostTunnel) createDevice(hostNamespace *os.File) (mtu int, err error) {
	// Learning is on for its check: the kernel drops a frame whose source has a
	// permanent entry for another host.
	device := &netlink.Vxlan{
		LinkAttrs: netlink.NewLinkAttrs(), VxlanId: t.plan.HostTunnelVNI, Port: int(t.plan.HostTunnelPort),
		UDPCSum: true, Proxy: true, Learning: true, Limit: len(t.listRemoteAddresses()),
	}
	operator, err := os.Open("/proc/self/ns/net")
	if err != nil {
		return 0, err
	}
	defer operator.Close()
	device.Name, device.Namespace = hostTunnelName, netlink.NsFd(operator.Fd())
	err = namespace.Run(hostNamespace, func() error {
		peer := t.addresses[(t.hostIndex+1)%len(t.addresses)]
		routes, err := netlink.RouteGet(peer.AsSlice())
		if err != nil {
			return fmt.Errorf("find the route to host %s: %w", peer, err)
		}
		link, err := netlink.LinkByIndex(routes[0].LinkIndex)
		if err != nil {
			return err
		}
		device.MTU = link.Attrs().MTU - vxlanOverhead
		return addTunnelDevice(device)
	})
	return device.MTU, err
}

// addTunnelDevice waits for the device of a lab that has just ended, which the
// kernel removes once the last socket of its namespace has closed.
func addTunnelDevice(device *netlink.Vxlan) error {
	for deadline := time.Now().Add(tunnelReleaseTimeout); ; time.Sleep(startPollInterval) {
		if err := netlink.LinkAdd(device); !errors.Is(err, unix.EEXIST) || time.Now().After(deadline) {
			return err
		}
	}
}

// listRemoteAddresses maps each management address of another host to that host.
func (t hostTunnel) listRemoteAddresses() map[netip.Addr]netip.Addr {
	remote := map[netip.Addr]netip.Addr{}
	for index, address := range t.addresses {
		if index != t.hostIndex {
			remote[GetOperatorAddress(index)] = address
		}
	}
	for _, node := range t.plan.Nodes {
		if node.HostIndex != t.hostIndex && node.Role != RoleDecoy {
			remote[node.Address] = t.addresses[node.HostIndex]
		}
	}
	return remote
}

// attachToBridge gives the device static entries only. It answers ARP from them
// and floods nothing, so its cost does not grow with the number of hosts.
func (t hostTunnel) attachToBridge(bridgeIndex int) error {
	link, err := netlink.LinkByName(hostTunnelName)
	if err != nil {
		return err
	}
	var senders [][]byte
	for address, host := range t.listRemoteAddresses() {
		index, hardwareAddress := link.Attrs().Index, getHardwareAddress(address)
		senders = append(senders, hardwareAddress)
		err = errors.Join(err,
			netlink.NeighSet(&netlink.Neigh{LinkIndex: index, Family: unix.AF_BRIDGE, Flags: unix.NTF_SELF, State: unix.NUD_PERMANENT, HardwareAddr: hardwareAddress, IP: host.AsSlice()}),
			netlink.NeighSet(&netlink.Neigh{LinkIndex: index, Family: unix.AF_INET, State: unix.NUD_PERMANENT, HardwareAddr: hardwareAddress, IP: address.AsSlice()}))
	}
	if err := errors.Join(err, restrictSenders(senders)); err != nil {
		return err
	}
	return errors.Join(netlink.LinkSetMasterByIndex(link, bridgeIndex), netlink.LinkSetUp(link))
}

// restrictSenders drops frames whose source has no permanent entry. With the
// device's own check, the tunnel then accepts only the listed hosts.
func restrictSenders(hardwareAddresses [][]byte) error {
	table, err := nftrule.OpenBridgeTable("decoysplice_lab")
	if err != nil {
		return err
	}
	defer table.Close()
	return table.ReplaceRules(func() {
		chain := table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		chain.AddRule(nftrule.MatchInput(hostTunnelName), nftrule.LoadPayload(expr.PayloadBaseLLHeader, 6, 6),
			table.MatchSet(nftables.TypeEtherAddr, hardwareAddresses), nftrule.Accept)
		chain.AddRule(nftrule.MatchInput(hostTunnelName), nftrule.Drop)
	})
}
