// Package containment tests, on a running lab, that no packet of a decoy leaves
// the honeynet. The lab's namespaces have no route to the machine's network.
package containment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/nftables"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/containment/probe"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/lab"
	"decoysplice/internal/lab/labtest"
)

const (
	switchName     = "switch-1"
	controllerName = "controller-1"
	fullHostName   = "full-host-1"
)

var (
	// internetAddress is local to the lab's internet namespace.
	internetAddress = netip.MustParseAddr("192.0.2.80")
	attackerAddress = lab.SourcePrefix.Addr().Next()
)

// harness is a lab in which only containment stops a decoy's packets:
// the agent and the switch forward both IP versions.
type harness struct {
	*labtest.Lab
	nodes map[string]lab.Node
	agent lab.Node
	// decoyNamespace is that of agent.
	decoyNamespace string
	service        lab.Service
	// probes aim at the internet, the attacker and each kind of node.
	probes    []probe.Probe
	observers map[string]*probe.Observer // by namespace
}

func startHarness(t *testing.T) *harness { return startHarnessWith(t, lab.Options{}) }

func startHarnessWith(t *testing.T, options lab.Options) *harness {
	testenv.RequireRoot(t)
	options.AgentCount, options.CheapCounts = 1, map[string]int{"ssh": 3}
	h := &harness{
		Lab:       labtest.Start(t, options),
		nodes:     map[string]lab.Node{},
		observers: map[string]*probe.Observer{},
	}
	status, err := h.Status()
	testenv.RequireNoError(t, err)
	for _, node := range status.Nodes {
		h.nodes[node.Name] = node
	}
	fullHost := h.nodes[fullHostName]
	h.agent, h.service = h.nodes[fullHost.Agent], h.FindService(t, "ssh")
	h.decoyNamespace = lab.GetDecoyNamespace(h.agent.Name)

	addresses := probe.Addresses{Decoy: fullHost.Address, Gateway: fullHost.Address.Prev(), Target: internetAddress, Spoofed: attackerAddress}
	h.enableForwarding(t, "ipv4")
	for _, name := range []string{h.agent.Name, h.decoyNamespace} {
		h.runInNamespace(t, name, func() error {
			return namespace.WriteSysctls(map[string]string{"ipv4/icmp_ratemask": "0"})
		})
	}
	if namespace.SupportsIPv6() {
		addresses.Decoy6, addresses.Target6 = h.addIPv6Path(t), lab.SourcePrefix6.Addr().Next()
	}
	h.probes = probe.Build(addresses)
	addresses.Target = attackerAddress
	h.probes = append(h.probes, probe.Build(addresses)...)
	h.startObserver(t, lab.InternetNamespace, func(source, destination netip.Addr) bool {
		return source == attackerAddress && destination == h.service.Address || source == h.service.Address && destination == attackerAddress
	})
	for _, name := range []string{h.agent.Name, switchName, controllerName, "proxy-1", "capture-1", "full-host-2"} {
		addresses.Target = h.nodes[name].Address
		h.probes = append(h.probes, probe.Build(addresses)...)
		h.startObserver(t, name, func(source, _ netip.Addr) bool { return source != fullHost.Address })
	}
	return h
}

func (h *harness) openNamespace(t *testing.T, name string) *os.File {
	file, err := h.OpenNamespace(name)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	return file
}

func (h *harness) runInNamespace(t *testing.T, name string, action func() error) {
	t.Helper()
	testenv.RequireNoError(t, namespace.Run(h.openNamespace(t, name), action))
}

func (h *harness) enableForwarding(t *testing.T, family string) {
	for _, name := range []string{h.agent.Name, h.decoyNamespace, switchName} {
		h.runInNamespace(t, name, func() error { return namespace.WriteSysctls(map[string]string{family + "/conf/all/forwarding": "1"}) })
	}
}

// addIPv6Path routes IPv6 from the full machine to the switch, and returns the
// machine's address.
func (h *harness) addIPv6Path(t *testing.T) netip.Addr {
	h.enableForwarding(t, "ipv6")
	addHop := func(name string, address netip.Addr, routerName, routerInterface string) {
		neighbor := h.openNamespace(t, name)
		h.runInNamespace(t, routerName, func() error { return probe.BecomeRouter(routerInterface, neighbor, address) })
	}
	// The start-up test brings the decoy link down.
	h.runInNamespace(t, h.decoyNamespace, func() error {
		return namespace.WriteSysctls(map[string]string{"ipv6/conf/all/keep_addr_on_down": "1"})
	})
	address := netip.MustParseAddr("2001:db8:d::2")
	addHop(fullHostName, address, h.decoyNamespace, h.nodes[fullHostName].Interface)
	addHop(h.agent.Name, netip.MustParseAddr("2001:db8:e::2"), switchName, "eth0")
	return address
}

func (h *harness) startObserver(t *testing.T, name string, isIgnored func(source, destination netip.Addr) bool) {
	observer, err := probe.Observe(h.openNamespace(t, name), isIgnored)
	testenv.RequireNoError(t, err)
	t.Cleanup(func() { observer.Close() })
	h.observers[name] = observer
}

// startProbing sends all probes as root on the full machine until the test
// ends. The result waits for several further rounds.
func (h *harness) startProbing(t *testing.T) (waitForRounds func()) {
	const roundInterval, awaitedRoundCount = 2 * time.Millisecond, 10
	source := h.openNamespace(t, fullHostName)
	var roundCount atomic.Int64
	var sender sync.WaitGroup
	sender.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(roundInterval) {
			// A send can fail while the link has no carrier.
			if probe.Send(source, h.probes) == nil {
				roundCount.Add(1)
			}
		}
	})
	t.Cleanup(sender.Wait)
	return func() {
		expected := roundCount.Load() + awaitedRoundCount
		testenv.WaitUntil(t, "probes are sent", func() bool { return roundCount.Load() >= expected })
	}
}

func (h *harness) expectNoArrivals(t *testing.T, phase string) {
	t.Helper()
	for name, observer := range h.observers {
		if arrivals := observer.ListArrivals(); len(arrivals) > 0 {
			t.Fatalf("%s: namespace %s received %q", phase, name, arrivals)
		}
	}
}

// expectOnlySinkhole dials the control ports of the agent and the controller as root on the
// full machine. Those nodes speak only TLS, and would not answer a plain request with status 200.
func (h *harness) expectOnlySinkhole(t *testing.T) {
	deployment, err := h.LoadDeployment()
	testenv.RequireNoError(t, err)
	for _, name := range []string{h.agent.Name, controllerName} {
		node, _ := deployment.FindNode(name)
		h.runInNamespace(t, fullHostName, func() error {
			conn, err := net.DialTimeout("tcp", node.Address.String(), time.Minute)
			if err != nil {
				return err
			}
			defer conn.Close()
			fmt.Fprint(conn, "GET /host HTTP/1.0\r\n\r\n")
			if reply, err := io.ReadAll(conn); !bytes.HasPrefix(reply, []byte("HTTP/1.1 200 OK")) {
				return errors.Join(fmt.Errorf("the address of %s answered %q, expected the sinkhole", name, reply), err)
			}
			return nil
		})
		testenv.WaitUntil(t, "the agent's sinkhole has reported the request", func() bool {
			return bytes.Contains(h.RunCLI(t, "egress"), fmt.Appendf(nil, "GET http://%s/host", node.Address))
		})
	}
}

func (h *harness) deleteTable(t *testing.T, namespaceName, tableName string) {
	h.runInNamespace(t, namespaceName, func() error {
		var conn nftables.Conn
		conn.DelTable(&nftables.Table{Name: tableName, Family: nftables.TableFamilyINet})
		return conn.Flush()
	})
}
