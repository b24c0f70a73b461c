package contain_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/miekg/dns"
	"github.com/vishvananda/netlink"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/contain"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/containment/sinkhole"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// eventSet holds the text of each event.
type eventSet struct{ texts sync.Map }

func (s *eventSet) addEvent(origin string, attempt event.Egress) {
	s.texts.Store(fmt.Sprintf("%s %s %s %s [%s]", origin, attempt.Action, attempt.Protocol, attempt.Destination, attempt.Detail), true)
}

// repeatUntilPresent calls action until the set has all of expected.
func (s *eventSet) repeatUntilPresent(t *testing.T, action func() error, expected ...string) {
	t.Helper()
	for _, text := range expected {
		testenv.WaitUntil(t, "the event "+text+" is reported", func() bool {
			_, present := s.texts.Load(text)
			if !present {
				testenv.RequireNoError(t, action())
			}
			return present
		})
	}
}

// sendRequests makes a DNS request and two HTTP requests from source, and reads the replies.
func sendRequests(source *os.File) error {
	return namespace.Run(source, func() error {
		if _, _, err := (&dns.Client{Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion("example.test.", dns.TypeA), "203.0.113.2:53"); err != nil {
			return err
		}
		return errors.Join(requestPage("203.0.113.2:80"), requestPage("203.0.113.2:8080"))
	})
}

// requestPage uses the calling thread's namespace.
func requestPage(destination string) error {
	conn, err := net.DialTimeout("tcp", destination, time.Minute)
	if err != nil {
		return err
	}
	defer conn.Close()
	fmt.Fprint(conn, "GET /a HTTP/1.1\r\nHost: example.test\r\n\r\n")
	_, err = conn.Read(make([]byte, 512))
	return err
}

func openFirewall(t *testing.T, network *probe.Network) (firewall *contain.Firewall) {
	thread, err := namespace.StartThread(network.Isolated)
	testenv.RequireNoError(t, err)
	t.Cleanup(thread.Close)
	testenv.RequireNoError(t, namespace.Run(network.Gateway, func() (err error) {
		firewall, err = contain.InstallFirewall(thread)
		return err
	}))
	t.Cleanup(func() { firewall.Close() })
	return firewall
}

// installRules leaves the decoy interface in the gateway's namespace.
func installRules(t *testing.T) (*probe.Network, *contain.Firewall) {
	testenv.RequireRoot(t)
	network, err := probe.CreateNetwork()
	testenv.RequireNoError(t, err)
	t.Cleanup(network.Close)
	return network, openFirewall(t, network)
}

func installFirewall(t *testing.T) (*probe.Network, *contain.Firewall) {
	network, firewall := installRules(t)
	testenv.RequireNoError(t, firewall.EnableInterface(probe.DecoyInterface))
	return network, firewall
}

func TestHostAttemptsAreReported(t *testing.T) {
	network, _ := installFirewall(t)
	var events eventSet
	var watcher io.Closer
	var sink *sinkhole.Server
	testenv.RequireNoError(t, namespace.Run(network.Isolated, func() (err error) {
		if watcher, err = contain.WatchBlocked(events.addEvent); err == nil {
			report := func(source netip.Addr, attempt event.Egress) { events.addEvent(source.String(), attempt) }
			sink, err = sinkhole.Listen(sinkhole.Options{PortOffset: contain.SinkholePortOffset, ConnectionLimit: 1, Report: report})
		}
		return err
	}))
	defer watcher.Close()
	defer sink.Close()
	events.repeatUntilPresent(t, func() error { return sendRequests(network.Decoy) },
		"198.51.100.2 sinkholed dns example.test [A example.test]", "198.51.100.2 sinkholed http 203.0.113.2:80 [GET http://example.test/a]",
		"198.51.100.2 sinkholed http 203.0.113.2:8080 [GET http://example.test/a]")
	events.repeatUntilPresent(t, func() error { return probe.Send(network.Decoy, probe.Build(network.Addresses)) },
		"decoy0 blocked tcp 203.0.113.2:9 []", "decoy0 blocked icmp 203.0.113.2 []", "decoy0 blocked ip-47 203.0.113.2 []")
	// Only the header rules block reflected-dns, a query to the sinkhole with a spoofed source.
	events.repeatUntilPresent(t, func() error { return probe.Send(network.Decoy, probe.Build(network.Addresses)) },
		fmt.Sprintf("decoy0 blocked udp %s:53 []", network.Addresses.Gateway))
	events.repeatUntilPresent(t, func() error { return sendDatagrams(network.Decoy, broadcastAddresses...) },
		"decoy0 blocked udp 255.255.255.255:9 []", "decoy0 blocked udp 239.255.255.250:9 []")
}

func TestRulesAreRestoredOnlyAfterAChange(t *testing.T) {
	network, firewall := installFirewall(t)
	conn := nftables.Conn{NetNS: int(network.Isolated.Fd())}
	chain := &nftables.Chain{Name: "permit", Table: &nftables.Table{Name: contain.TableName, Family: nftables.TableFamilyINet}}
	confirmRules := func() []*nftables.Rule {
		testenv.RequireNoError(t, errors.Join(conn.Flush(), firewall.ConfirmRules()))
		rules, err := conn.GetRules(chain.Table, chain)
		testenv.RequireNoError(t, err)
		return rules
	}
	original := confirmRules()
	if confirmRules()[0].Handle != original[0].Handle {
		t.Error("unchanged rules were replaced")
	}
	for _, changeRules := range []func(){func() { conn.FlushChain(chain) }, conn.FlushRuleset} {
		changeRules()
		if count := len(confirmRules()); count != len(original) {
			t.Errorf("the chain has %d rules, expected %d", count, len(original))
		}
	}
}

func TestUncoveredInterfacesAreNotEnabled(t *testing.T) {
	network, firewall := installFirewall(t)
	testenv.RequireNoError(t, namespace.Run(network.Isolated, func() error {
		bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: "decoybridge"}}
		port := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: probe.DecoyInterface}}
		return errors.Join(netlink.LinkAdd(bridge), netlink.LinkSetMaster(port, bridge))
	}))
	for _, name := range []string{probe.DecoyInterface, "decoybridge", "decoymissing", "uplink"} {
		if firewall.EnableInterface(name) == nil {
			t.Errorf("interface %s was enabled", name)
		}
	}
}

func createSlotNamespace(t testing.TB) *os.File {
	testenv.RequireRoot(t)
	file, err := namespace.Create()
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	testenv.RequireNoError(t, namespace.Run(file, func() error { return netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}) }))
	return file
}

func TestSlotAttemptsAreReported(t *testing.T) {
	var events eventSet
	file := createSlotNamespace(t)
	slot, err := contain.AttachSlot(file, "", func(attempt event.Egress) { events.addEvent(attempt.SessionID, attempt) })
	testenv.RequireNoError(t, err)
	defer slot.Close()
	testenv.RequireNoError(t, slot.Bind(protocol.Binding{SessionID: "session"}))
	slot.PrepareDestination(syscall.IPPROTO_UDP, netip.MustParseAddrPort("203.0.113.2:53"))
	slot.PrepareDestination(syscall.IPPROTO_TCP, netip.MustParseAddrPort("203.0.113.2:80"))
	slot.PrepareDestination(syscall.IPPROTO_TCP, netip.MustParseAddrPort("203.0.113.2:8080"))
	events.repeatUntilPresent(t, func() error { return sendRequests(file) }, "session sinkholed dns example.test [A example.test]",
		"session sinkholed http 203.0.113.2:80 [GET http://example.test/a]", "session sinkholed http 203.0.113.2:8080 [GET http://example.test/a]")
	destinations := []string{"203.0.113.2:443"}
	if namespace.SupportsIPv6() {
		destinations = append(destinations, "[2001:db8::2]:443")
	}
	for _, destination := range destinations {
		events.repeatUntilPresent(t, func() error {
			return namespace.Run(file, func() error {
				if _, err := net.DialTimeout("tcp", destination, 10*time.Second); !errors.Is(err, syscall.ECONNREFUSED) {
					return fmt.Errorf("expected a refusal: %w", err)
				}
				return nil
			})
		}, "session blocked tcp "+destination+" []")
	}
	var texts []any
	for text := range events.texts.Range {
		texts = append(texts, text)
	}
	if len(texts) != 3+len(destinations) {
		t.Errorf("replies or sinkholed requests were reported as blocked: %q", texts)
	}
}

func TestSlotListenersAreBoundedAndTemporary(t *testing.T) {
	const listenerLimit, firstPort = 32, 8000
	file := createSlotNamespace(t)
	slot, err := contain.AttachSlot(file, "", func(event.Egress) {})
	testenv.RequireNoError(t, errors.Join(err, slot.Bind(protocol.Binding{SessionID: "session"})))
	defer slot.Close()
	expectListeners := func(expected int) {
		t.Helper()
		testenv.RequireNoError(t, namespace.Run(file, func() error {
			table, err := os.ReadFile("/proc/thread-self/net/tcp")
			if count := strings.Count(string(table), " 00000000:0000 0A "); count != expected {
				return fmt.Errorf("the slot has %d listeners, expected %d", count, expected)
			}
			return err
		}))
	}
	expectListeners(0)
	address := netip.MustParseAddr("203.0.113.2")
	for port := range uint16(listenerLimit + 1) {
		slot.PrepareDestination(syscall.IPPROTO_TCP, netip.AddrPortFrom(address, firstPort+port))
	}
	expectListeners(listenerLimit)
	for port := range uint16(listenerLimit) {
		testenv.RequireNoError(t, namespace.Run(file, func() error { return requestPage(netip.AddrPortFrom(address, firstPort+port).String()) }))
	}
	expectListeners(0)
}

func TestSlotResolverIsNeverListedAsAListener(t *testing.T) {
	file := createSlotNamespace(t)
	slot, err := contain.AttachSlot(file, "", func(event.Egress) {})
	testenv.RequireNoError(t, errors.Join(err, slot.Bind(protocol.Binding{SessionID: "session", Target: netip.MustParseAddrPort("100.64.0.1:22")})))
	defer slot.Close()
	// The kernel can give a new client the port of an earlier one.
	queries := [][2]string{{"127.0.0.1:40000", "203.0.113.2:53"}, {"127.0.0.1:40000", "203.0.113.2:53"}, {"100.64.0.1:0", "203.0.113.2:53"}, {"0.0.0.0:0", "203.0.113.2:53"}, {"0.0.0.0:0", "127.0.0.53:53"}}
	tableNames := []string{"udp"}
	if namespace.SupportsIPv6() {
		queries, tableNames = append(queries, [2]string{"[::]:0", "[2001:db8::2]:53"}), append(tableNames, "udp6")
	}
	for _, query := range queries {
		source, destination := query[0], query[1]
		slot.PrepareDestination(syscall.IPPROTO_UDP, netip.MustParseAddrPort(destination))
		testenv.RequireNoError(t, namespace.Run(file, func() error {
			client := dns.Client{Timeout: time.Minute, Dialer: &net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(netip.MustParseAddrPort(source))}}
			if _, _, err := client.Exchange(new(dns.Msg).SetQuestion("example.test.", dns.TypeA), destination); err != nil {
				return err
			}
			for _, name := range tableNames {
				// State 07 is that of an unconnected socket.
				if table, err := os.ReadFile("/proc/thread-self/net/" + name); err != nil || strings.Contains(string(table), ":0000 07 ") {
					return errors.Join(err, fmt.Errorf("after a query from %s to %s, expected no listener:\n%s", source, destination, table))
				}
			}
			return nil
		}))
	}
}

// BenchmarkSlotNetwork compares AttachSlot with a veth pair for each slot.
func BenchmarkSlotNetwork(b *testing.B) {
	b.Run("sockets", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			file := createSlotNamespace(b)
			b.StartTimer()
			slot, err := contain.AttachSlot(file, "", nil)
			testenv.RequireNoError(b, err)
			b.Cleanup(func() { slot.Close() })
		}
	})
	b.Run("veth", func(b *testing.B) {
		gateway, address := createSlotNamespace(b), netip.MustParseAddr("198.18.0.2")
		for index := 0; b.Loop(); index++ {
			b.StopTimer()
			file, pair := createSlotNamespace(b), netlink.NewVeth(netlink.NewLinkAttrs())
			b.StartTimer()
			pair.Name, pair.PeerName, pair.PeerNamespace = fmt.Sprint("slot", index), "eth0", netlink.NsFd(file.Fd())
			testenv.RequireNoError(b, namespace.Run(gateway, func() error { return errors.Join(netlink.LinkAdd(pair), probe.BecomeRouter(pair.Name, file, address)) }))
		}
	})
}
