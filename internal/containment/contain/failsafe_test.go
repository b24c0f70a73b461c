package contain_test

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
)

// A change of a table is not atomic for a packet that passes several of its chains.
func TestNoPacketPassesWhileTheRulesAreDeleted(t *testing.T) {
	const deletionCount, senderCount = 150, 2
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	network, firewall := installFirewall(t)
	observer, err := probe.Observe(network.Target, func(_, _ netip.Addr) bool { return false })
	testenv.RequireNoError(t, err)
	defer observer.Close()
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	for range senderCount {
		senders.Go(func() {
			for probes := probe.Build(network.Addresses); t.Context().Err() == nil; {
				_ = probe.Send(network.Decoy, probes) // A send can fail without a neighbor entry.
			}
		})
	}
	conn := nftables.Conn{NetNS: int(network.Gateway.Fd())}
	for range deletionCount {
		conn.FlushRuleset()
		testenv.RequireNoError(t, errors.Join(conn.Flush(), firewall.ConfirmRules()))
	}
	if arrivals := observer.ListArrivals(); len(arrivals) > 0 {
		t.Errorf("the target received %q", arrivals)
	}
}

// observationPeriod is how long a test waits for a packet that must not arrive.
const observationPeriod = 300 * time.Millisecond

var broadcastAddresses = []string{"255.255.255.255", "198.51.100.3", "224.0.0.1", "239.255.255.250"}

func sendDatagrams(source *os.File, destinations ...string) error {
	return namespace.Run(source, func() error {
		conn, err := net.ListenUDP("udp4", nil)
		if err != nil {
			return err
		}
		for _, destination := range destinations {
			_, sendErr := conn.WriteToUDP([]byte(destination), &net.UDPAddr{IP: net.ParseIP(destination), Port: 9})
			err = errors.Join(err, sendErr)
		}
		return errors.Join(err, conn.Close())
	})
}

// listReachedAddresses returns the destinations at which the decoy reaches a socket of the gateway.
func listReachedAddresses(t *testing.T, network *probe.Network) (addresses []string) {
	var service *net.UDPConn
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error {
		device, err := net.InterfaceByName(probe.DecoyInterface)
		if err == nil {
			service, err = net.ListenMulticastUDP("udp4", device, &net.UDPAddr{IP: net.ParseIP("239.255.255.250"), Port: 9})
		}
		return err
	}))
	defer service.Close()
	testenv.RequireNoError(t, sendDatagrams(network.Decoy, append(broadcastAddresses, network.Addresses.Gateway.String())...))
	testenv.RequireNoError(t, service.SetReadDeadline(time.Now().Add(observationPeriod)))
	buffer := make([]byte, 64)
	for length, err := service.Read(buffer); err == nil; length, err = service.Read(buffer) {
		addresses = append(addresses, string(buffer[:length]))
	}
	return addresses
}

func TestMachineIsUnreachableWithoutTheTables(t *testing.T) {
	network, firewall := installFirewall(t)
	conn := nftables.Conn{NetNS: int(network.Gateway.Fd())}
	for round := range 3 {
		conn.FlushRuleset()
		testenv.RequireNoError(t, conn.Flush())
		if addresses := listReachedAddresses(t, network); len(addresses) > 0 {
			t.Errorf("round %d: datagrams to %q reached the agent's machine", round, addresses)
		}
		testenv.RequireNoError(t, namespace.Run(network.Gateway, deleteFilterAndRoutingRules))
		testenv.RequireNoError(t, errors.Join(firewall.ConfirmRules(), firewall.EnableInterface(probe.DecoyInterface)))
	}
}

func deleteFilterAndRoutingRules() error {
	device, err := netlink.LinkByName(probe.DecoyInterface)
	if err != nil {
		return err
	}
	rules, err := netlink.RuleList(netlink.FAMILY_V4)
	for _, rule := range rules {
		if rule.IifName == probe.DecoyInterface {
			err = errors.Join(err, netlink.RuleDel(&rule))
		}
	}
	return errors.Join(err, netlink.QdiscDel(&netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: device.Attrs().Index, Parent: netlink.HANDLE_CLSACT}}))
}

func TestBridgeForwardsNoFrameOfADecoy(t *testing.T) {
	network, _ := installFirewall(t)
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error {
		bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0", Flags: net.FlagUp}}
		err := netlink.LinkAdd(bridge)
		for _, name := range []string{probe.DecoyInterface, "uplink"} {
			err = errors.Join(err, netlink.LinkSetMaster(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}, bridge))
		}
		return err
	}))
	observer, err := probe.Observe(network.Target, func(source, _ netip.Addr) bool { return source != network.Addresses.Decoy })
	testenv.RequireNoError(t, err)
	defer observer.Close()
	hasCrossed := func() bool {
		testenv.RequireNoError(t, sendDatagrams(network.Decoy, broadcastAddresses...))
		time.Sleep(observationPeriod)
		return len(observer.ListArrivals()) > 0
	}
	if hasCrossed() {
		t.Errorf("%q crossed the bridge", observer.ListArrivals())
	}
	conn := nftables.Conn{NetNS: int(network.Gateway.Fd())}
	conn.FlushRuleset()
	testenv.RequireNoError(t, conn.Flush())
	if hasCrossed() {
		t.Errorf("%q crossed the bridge without the tables", observer.ListArrivals())
	}
	testenv.RequireNoError(t, namespace.Run(network.Gateway, deleteFilterAndRoutingRules))
	testenv.WaitUntil(t, "a datagram crosses without the rules", hasCrossed)
}
