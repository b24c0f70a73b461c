package steer

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/rawtcp"
)

// testNetwork is an attacker, a switch, and behind it two proxies and a host
// that is no tunnel peer. A proxy sends its name and both addresses, then echoes.
type testNetwork struct {
	t                              testing.TB
	attacker, flowSwitch, intruder *os.File
	proxies                        []*os.File
	deployment                     *config.Deployment
	shares                         map[string]int
	tunnel                         *tunnel
}

func buildNode(name string, hostNumber int) config.Node {
	return config.Node{Name: name, Address: netip.MustParseAddrPort(fmt.Sprintf("10.0.0.%d:1", hostNumber))}
}

func buildTestNetwork(t testing.TB) *testNetwork { return buildTestNetworkWith(t, buildNode) }

func buildTestNetworkWith(t testing.TB, buildNode func(name string, hostNumber int) config.Node) *testNetwork {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "ip")
	n := &testNetwork{t: t, deployment: &config.Deployment{
		Steering: config.Steering{TunnelPort: 4789, MTU: 1500},
		Switches: []config.Switch{{Node: buildNode("switch", 1), Uplink: "uplink"}},
		Proxies:  []config.Proxy{{Node: buildNode("a", 2), Weight: 1}, {Node: buildNode("b", 3), Weight: 1}},
	}}
	for _, prefix := range []string{"100.64.0.0/24", "2001:db8:64::/64"} {
		addresses, err := config.ParseAddressRange(prefix)
		testenv.RequireNoError(t, err)
		n.deployment.Services = append(n.deployment.Services, config.Service{Addresses: addresses, Ports: config.Ports{config.NewPort(22): "ssh", config.NewPort(5432): "postgres"}})
	}
	n.flowSwitch = n.addNamespace("link add inside up mtu 9000 type bridge", "address add 10.0.0.1/24 dev inside", "address add fd00::1/64 dev inside nodad")
	n.runInside(n.flowSwitch, namespace.DisableBridgeFiltering)
	n.attacker = n.addNamespace(n.formatVeth("uplink", 1500), "address add 198.18.0.2/24 dev eth0", "address add 2001:db8:a::2/64 dev eth0",
		"route add default via 198.18.0.1", "route add default via 2001:db8:a::1")
	n.runIP(n.flowSwitch, "link set uplink up", "address add 198.18.0.1/24 dev uplink", "address add 2001:db8:a::1/64 dev uplink")
	n.intruder = n.addInsideHost(4)
	for index, proxy := range n.deployment.Proxies {
		n.proxies = append(n.proxies, n.addInsideHost(2+index))
		n.startProxy(n.proxies[index], proxy.Node)
	}
	n.restartSwitch()
	n.installHealth(flowtable.Ready, flowtable.Ready)
	n.acceptResets()
	return n
}

// acceptResets stands in for checkResets, for flows that no proxy claims.
func (n *testNetwork) acceptResets() {
	n.runInside(n.flowSwitch, func() error {
		queue, err := rawtcp.OpenQueue(resetQueueNumber, math.MaxUint16, func(_ rawtcp.Segment, verdict rawtcp.Verdict) { verdict.Accept() })
		if err == nil {
			n.t.Cleanup(func() { queue.Close() })
		}
		return err
	})
}

func (n *testNetwork) addNamespace(commands ...string) *os.File {
	file, err := namespace.Create()
	testenv.RequireNoError(n.t, err)
	n.t.Cleanup(func() { file.Close() })
	n.runInside(file, func() error { return namespace.WriteSysctls(map[string]string{"ipv6/conf/default/accept_dad": "0"}) })
	n.runIP(file, append(commands, "link set lo up")...)
	return file
}

func (n *testNetwork) formatVeth(switchPort string, mtu int) string {
	return fmt.Sprintf("link add eth0 up mtu %d type veth peer name %s mtu %[1]d netns /proc/%[3]d/fd/%d", mtu, switchPort, os.Getpid(), n.flowSwitch.Fd())
}

func (n *testNetwork) addInsideHost(hostNumber int) *os.File {
	port := fmt.Sprint("port", hostNumber)
	file := n.addNamespace(n.formatVeth(port, 9000), fmt.Sprintf("address add 10.0.0.%d/24 dev eth0", hostNumber), "route add default via 10.0.0.1",
		fmt.Sprintf("address add fd00::%d/64 dev eth0 nodad", hostNumber))
	n.runIP(n.flowSwitch, "link set "+port+" master inside up")
	return file
}

func (n *testNetwork) runInside(file *os.File, action func() error) {
	n.t.Helper()
	testenv.RequireNoError(n.t, namespace.Run(file, action))
}

func (n *testNetwork) runIP(file *os.File, commands ...string) (output []byte) {
	n.t.Helper()
	n.runInside(file, func() (err error) {
		command := exec.Command("ip", "-batch", "-")
		command.Stdin = strings.NewReader(strings.Join(commands, "\n"))
		if output, err = command.CombinedOutput(); err != nil {
			return fmt.Errorf("ip %q: %w: %s", commands, err, output)
		}
		return nil
	})
	return output
}

func (n *testNetwork) startProxy(file *os.File, node config.Node) (endpoint *Endpoint) {
	n.runInside(file, func() (err error) {
		endpoint, err = SetUpProxy(n.deployment, node)
		return errors.Join(err, gate.BypassDevice(TunnelName))
	})
	testenv.RequireNoError(n.t, endpoint.probeSocket.Close())
	n.t.Cleanup(func() { endpoint.Close() })
	go func() {
		for {
			conn, err := endpoint.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				fmt.Fprintln(conn, node.Name, conn.RemoteAddr(), conn.LocalAddr())
				_, _ = io.Copy(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}) // splice(2) would hold a pipe per connection.
			}()
		}
	}()
	return endpoint
}

// restartSwitch adopts the kernel state as a new process would.
func (n *testNetwork) restartSwitch() {
	n.runInside(n.flowSwitch, func() (err error) {
		n.tunnel, err = openTunnel(n.deployment.Switches[0].Address.Addr(), n.deployment.Steering)
		return err
	})
	opened := n.tunnel
	n.t.Cleanup(func() { testenv.RequireNoError(n.t, opened.close()) })
}

func (n *testNetwork) installHealth(a, b flowtable.Health) {
	n.runInside(n.flowSwitch, func() error {
		s := &flowSwitch{node: n.deployment.Switches[0], tunnel: n.tunnel}
		table := flowtable.Compile(n.deployment, nil, nil)
		return errors.Join(s.reconcileRoutes(table), s.reconcileRules(table, map[string]flowtable.Health{"a": a, "b": b}, n.shares))
	})
}

func (n *testNetwork) dialTarget(target string) (conn net.Conn, err error) {
	err = namespace.Run(n.attacker, func() (err error) {
		conn, err = net.DialTimeout("tcp", target, time.Minute)
		return err
	})
	return conn, err
}

// connectToProxy also checks that the proxy sees both original addresses.
func (n *testNetwork) connectToProxy(target string) (conn net.Conn, proxyName string) {
	n.t.Helper()
	conn, err := n.dialTarget(target)
	testenv.RequireNoError(n.t, err)
	n.t.Cleanup(func() { conn.Close() })
	testenv.RequireNoError(n.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	var source, destination string
	_, err = fmt.Fscanln(conn, &proxyName, &source, &destination)
	if err != nil || source != conn.LocalAddr().String() || destination != target {
		n.t.Fatalf("the proxy saw %s to %s (%v), expected %s to %s", source, destination, err, conn.LocalAddr(), target)
	}
	return conn, proxyName
}

func exchangeBytes(conn net.Conn) error {
	buffer := make([]byte, 4000)
	if err := conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		return err
	}
	if _, err := conn.Write(buffer); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, buffer)
	return err
}
