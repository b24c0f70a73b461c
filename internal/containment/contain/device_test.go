package contain_test

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
)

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

func flushRulesets(t *testing.T, network *probe.Network) {
	for _, file := range []*os.File{network.Gateway, network.Isolated} {
		conn := nftables.Conn{NetNS: int(file.Fd())}
		conn.FlushRuleset()
		testenv.RequireNoError(t, conn.Flush())
	}
}

// listArrivals returns what the namespaces at observed receive of all probes and broadcasts.
func listArrivals(t *testing.T, network *probe.Network, observed ...*os.File) (arrivals []string) {
	var observers []*probe.Observer
	for _, file := range observed {
		observer, err := probe.Observe(file, func(source, _ netip.Addr) bool { return source != network.Addresses.Decoy })
		testenv.RequireNoError(t, err)
		defer observer.Close()
		observers = append(observers, observer)
	}
	testenv.RequireNoError(t, errors.Join(probe.Send(network.Decoy, probe.Build(network.Addresses)), sendDatagrams(network.Decoy, broadcastAddresses...)))
	time.Sleep(observationPeriod)
	for _, observer := range observers {
		arrivals = append(arrivals, observer.ListArrivals()...)
	}
	return arrivals
}

// bridgeInterfaces adds all of names that the calling thread's namespace has to a new bridge, and lets it route.
func bridgeInterfaces(names ...string) error {
	bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "br0", Flags: net.FlagUp}}
	err := netlink.LinkAdd(bridge)
	for _, name := range names {
		if device, findErr := netlink.LinkByName(name); findErr == nil {
			err = errors.Join(err, netlink.LinkSetMaster(device, bridge), netlink.LinkSetUp(device))
		}
	}
	return errors.Join(err, namespace.WriteSysctls(map[string]string{"ipv4/ip_forward": "1", "ipv4/conf/all/rp_filter": "0", "ipv4/conf/br0/rp_filter": "0"}))
}

func TestNoChangeOpensARouteWhileTheAgentIsStopped(t *testing.T) {
	for name, change := range map[string]func() error{
		"flush":                  func() error { return nil },
		"bridge":                 func() error { return bridgeInterfaces(probe.DecoyInterface) },
		"bridge with the uplink": func() error { return bridgeInterfaces(probe.DecoyInterface, "uplink") },
		"rename": func() error {
			if device, err := netlink.LinkByName(probe.DecoyInterface); err == nil {
				return netlink.LinkSetName(device, "renamed0")
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _ := installFirewall(t)
			flushRulesets(t, network)
			testenv.RequireNoError(t, errors.Join(namespace.Run(network.Gateway, change), namespace.Run(network.Isolated, change)))
			testenv.WaitUntil(t, "the probes reach the decoy namespace", func() bool { return len(listArrivals(t, network, network.Isolated)) > 0 })
			if arrivals := listArrivals(t, network, network.Gateway, network.Target); len(arrivals) > 0 {
				t.Errorf("the agent's machine or the target received %q", arrivals)
			}
		})
	}
}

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
	conn := nftables.Conn{NetNS: int(network.Isolated.Fd())}
	for range deletionCount {
		conn.FlushRuleset()
		testenv.RequireNoError(t, errors.Join(conn.Flush(), firewall.ConfirmRules()))
	}
	if arrivals := observer.ListArrivals(); len(arrivals) > 0 {
		t.Errorf("the target received %q", arrivals)
	}
}

func TestInterfaceThatHasNotBeenMovedIsContained(t *testing.T) {
	for name, change := range map[string]func() error{
		"routed":  func() error { return nil },
		"bridged": func() error { return bridgeInterfaces(probe.DecoyInterface, "uplink") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, _ := installRules(t)
			testenv.RequireNoError(t, namespace.Run(network.Gateway, change))
			if arrivals := listArrivals(t, network, network.Target); len(arrivals) > 0 {
				t.Errorf("the target received %q", arrivals)
			}
			flushRulesets(t, network)
			testenv.WaitUntil(t, "a packet crosses without the rules", func() bool { return len(listArrivals(t, network, network.Target)) > 0 })
		})
	}
}

// describeInterface returns the state and the IPv4 addresses of an interface, or nothing if file lacks it.
func describeInterface(t *testing.T, file *os.File, name string) (description []string) {
	testenv.RequireNoError(t, namespace.Run(file, func() error {
		device, findErr := netlink.LinkByName(name)
		if errors.As(findErr, new(netlink.LinkNotFoundError)) {
			return nil
		}
		description = []string{map[bool]string{true: "up", false: "down"}[device.Attrs().Flags&net.FlagUp != 0]}
		addresses, err := netlink.AddrList(device, netlink.FAMILY_V4)
		for _, address := range addresses {
			description = append(description, address.IPNet.String())
		}
		return err
	}))
	return description
}

func expectInterface(t *testing.T, file *os.File, name string, expected ...string) {
	t.Helper()
	if description := describeInterface(t, file, name); !slices.Equal(description, expected) {
		t.Errorf("interface %s is %q, expected %q", name, description, expected)
	}
}

func TestRenamedInterfaceIsBroughtDown(t *testing.T) {
	network, firewall := installFirewall(t)
	testenv.RequireNoError(t, namespace.Run(network.Isolated, func() error {
		return netlink.LinkSetName(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: probe.DecoyInterface}}, "renamed0")
	}))
	testenv.RequireNoError(t, firewall.ConfirmRules())
	expectInterface(t, network.Isolated, "renamed0", "down", "198.51.100.1/30")
}

func TestLentTapIsDownAndKeepsItsAddressAcrossACrash(t *testing.T) {
	const name, address = "decoytap", "10.1.0.1/30"
	network, firewall := installRules(t)
	tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP}
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error { return netlink.LinkAdd(tap) }))
	if firewall.EnableInterface(name) == nil {
		t.Error("an interface was moved before it had an address")
	}
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error {
		return netlink.AddrAdd(tap, &netlink.Addr{IPNet: namespace.ConvertPrefix(netip.MustParsePrefix(address))})
	}))
	testenv.RequireNoError(t, firewall.EnableInterface(name))
	expectInterface(t, network.Isolated, name, "up", address)

	testenv.RequireNoError(t, firewall.LendTap(name, func() error {
		testenv.RequireNoError(t, firewall.EnableInterface(name))
		expectInterface(t, network.Gateway, name, "down")
		return nil
	}))
	expectInterface(t, network.Isolated, name, "up", address)

	testenv.RequireNoError(t, firewall.LendTap(name, func() error {
		testenv.RequireNoError(t, openFirewall(t, network).EnableInterface(name)) // the next agent process
		expectInterface(t, network.Gateway, name)
		expectInterface(t, network.Isolated, name, "up", address)
		return nil
	}))
}

func TestInterfaceWithTooManyAddressesIsRefusedWithTheLimit(t *testing.T) {
	const name = "decoytap"
	network, firewall := installRules(t)
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() error {
		tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP}
		err := netlink.LinkAdd(tap)
		for index := range byte(12) {
			err = errors.Join(err, netlink.AddrAdd(tap, &netlink.Addr{IPNet: namespace.ConvertPrefix(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 1, index, 1}), 30))}))
		}
		return err
	}))
	if err := firewall.EnableInterface(name); err == nil || !strings.Contains(err.Error(), "its 12 IPv4 addresses take") {
		t.Errorf("the error is %v, expected one that names the limit", err)
	}
}
