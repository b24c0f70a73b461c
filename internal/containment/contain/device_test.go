package contain_test

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
)

// listRoutedProbes applies change to the gateway's decoy interface, and returns the probes that then reach the target.
func listRoutedProbes(t *testing.T, network *probe.Network, change func(netlink.Link) error) []string {
	observer, err := probe.Observe(network.Target, func(source, _ netip.Addr) bool { return source != network.Addresses.Decoy })
	testenv.RequireNoError(t, err)
	defer observer.Close()
	probes := probe.Build(network.Addresses)
	testenv.RequireNoError(t, probe.Send(network.Decoy, probes)) // The decoy learns the gateway's hardware address.
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error {
		device, err := netlink.LinkByName(probe.DecoyInterface)
		if err != nil {
			return err
		}
		return change(device)
	}))
	testenv.RequireNoError(t, probe.Send(network.Decoy, probes))
	time.Sleep(observationPeriod)
	return observer.ListArrivals()
}

func TestRenamedInterfaceStaysContained(t *testing.T) {
	network, _ := installFirewall(t)
	if arrivals := listRoutedProbes(t, network, func(device netlink.Link) error { return netlink.LinkSetName(device, "renamed0") }); len(arrivals) > 0 {
		t.Errorf("the target received %q", arrivals)
	}
}

func TestKnownIssueOfABridgedInterfaceWithoutTables(t *testing.T) {
	network, _ := installFirewall(t)
	arrivals := listRoutedProbes(t, network, func(device netlink.Link) error {
		bridge, conn := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0", Flags: net.FlagUp}}, nftables.Conn{}
		conn.FlushRuleset()
		return errors.Join(netlink.LinkAdd(bridge), netlink.LinkSetMaster(device, bridge), conn.Flush(),
			namespace.WriteSysctls(map[string]string{"ipv4/conf/all/rp_filter": "0", "ipv4/conf/br0/rp_filter": "0"}))
	})
	if len(arrivals) == 0 {
		t.Error("no packet is routed from the bridge now; delete the known issue recovery-5")
	}
}
