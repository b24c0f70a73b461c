package steer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
)

var sshTargets = []string{"100.64.0.7:22", "[2001:db8:64::7]:22"}

func TestFlowsSpreadExceptDatabaseFlowsOfOneSource(t *testing.T) {
	n := buildTestNetwork(t)
	for target, expectedCount := range map[string]int{sshTargets[0]: 2, sshTargets[1]: 2, "100.64.0.255:5432": 1, "[2001:db8:64::ff]:5432": 1} {
		proxies := map[string]bool{}
		for range 40 {
			_, name := n.connectToProxy(target)
			proxies[name] = true
		}
		if len(proxies) != expectedCount {
			t.Errorf("flows to %s reached %v, expected %d proxies", target, proxies, expectedCount)
		}
	}
	for _, target := range []string{"100.64.0.7:23", "[2001:db8:64::7]:23"} {
		if _, err := n.dialTarget(target); !errors.Is(err, unix.ECONNREFUSED) {
			t.Errorf("closed port %s gives %v, expected a reset", target, err)
		}
	}
}

func TestFlowsStayOnTheirProxyUntilItIsDead(t *testing.T) {
	n := buildTestNetwork(t)
	n.installHealth(flowtable.Ready, flowtable.Unready)
	var conns []net.Conn
	var load errgroup.Group
	var stopped atomic.Bool
	for _, target := range sshTargets {
		conn, _ := n.connectToProxy(target)
		conns = append(conns, conn)
		load.Go(func() (err error) {
			for err == nil && !stopped.Load() {
				err = exchangeBytes(conn)
			}
			return err
		})
	}
	n.restartSwitch()
	for range 50 {
		n.installHealth(flowtable.Silent, flowtable.Ready)
		if _, name := n.connectToProxy(sshTargets[0]); name != "b" {
			t.Errorf("a new flow reached the silent proxy %q", name)
		}
	}
	stopped.Store(true)
	testenv.RequireNoError(t, load.Wait())

	n.installHealth(flowtable.Dead, flowtable.Ready)
	for _, conn := range conns {
		if err := exchangeBytes(conn); !errors.Is(err, unix.ECONNRESET) {
			t.Errorf("a dead proxy's flow gives %v, expected a reset", err)
		}
	}
}

func TestBusyProxyGetsFewerNewFlowsAndKeepsItsOwn(t *testing.T) {
	n := buildTestNetwork(t)
	var conns []net.Conn
	countFlows := func(target string) map[string]int {
		counts := map[string]int{}
		for range 400 {
			conn, name := n.connectToProxy(target)
			conns = append(conns, conn)
			counts[name]++
		}
		return counts
	}
	const databaseTarget = "100.64.0.7:5432"
	_, busy := n.connectToProxy(databaseTarget)
	evenCount := countFlows(sshTargets[0])[busy]
	n.shares = map[string]int{busy: 2}
	n.installHealth(flowtable.Ready, flowtable.Ready)
	if count := countFlows(sshTargets[0])[busy]; evenCount < 140 || count < 30 || count > 130 {
		t.Errorf("the proxy got %d and then %d of 400 flows, expected a half and then a fifth", evenCount, count)
	}
	if count := countFlows(databaseTarget)[busy]; count != 400 {
		t.Errorf("%d of 400 database flows reached the proxy of their source's session", count)
	}
	for _, conn := range conns {
		testenv.RequireNoError(t, exchangeBytes(conn))
	}
}

func TestFullSegmentsHaveTheAdvertisedSize(t *testing.T) {
	n := buildTestNetwork(t)
	n.runIP(n.proxies[0], "link set eth0 mtu 1500")
	n.startProxy(n.proxies[0], n.deployment.Proxies[0].Node)
	n.installHealth(flowtable.Ready, flowtable.Unready)
	conn, _ := n.connectToProxy(sshTargets[0])
	for range 20 {
		testenv.RequireNoError(t, exchangeBytes(conn))
	}
	var sizes [][]byte
	for _, end := range []*os.File{n.attacker, n.proxies[0]} {
		n.runInside(end, func() error {
			sockets, err := exec.Command("ss", "--tcp", "--info", "--numeric").Output()
			sizes = append(sizes, regexp.MustCompile(` mss:\d+`).Find(sockets))
			return err
		})
	}
	if sizes[0] == nil || !bytes.Equal(sizes[0], sizes[1]) {
		t.Errorf("the attacker and the proxy send with %q, expected equal sizes", sizes)
	}
}

func TestRemovedProxyLeavesNoRoutes(t *testing.T) {
	n := buildTestNetwork(t)
	n.deployment.Proxies = n.deployment.Proxies[:1]
	n.installHealth(flowtable.Ready, flowtable.Ready)
	state := n.runIP(n.flowSwitch, "rule show", "route show table all", "neighbor show dev "+TunnelName)
	for word, expected := range map[string]int{"fwmark 0x5d": 1, "onlink": 2, "PERMANENT": 2} {
		if bytes.Count(state, []byte(word)) != expected {
			t.Errorf("expected %q %d times in:\n%s", word, expected, state)
		}
	}
}

// sendSegment sends a TCP header with a valid checksum from any source address.
func (n *testNetwork) sendSegment(from *os.File, mark int, source, destination string, header layers.TCP) {
	ip := &layers.IPv4{Version: 4, TTL: 64, Protocol: layers.IPProtocolTCP, SrcIP: net.ParseIP(source), DstIP: net.ParseIP(destination)}
	packet := gopacket.NewSerializeBuffer()
	testenv.RequireNoError(n.t, header.SetNetworkLayerForChecksum(ip))
	testenv.RequireNoError(n.t, gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true, ComputeChecksums: true}, ip, &header))
	n.runInside(from, func() error {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW, unix.IPPROTO_RAW)
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, mark), unix.Sendto(fd, packet.Bytes(), 0, &unix.SockaddrInet4{Addr: [4]byte(ip.DstIP.To4())}))
	})
}

func TestOnlyRepliesOfTheFlowsProxyLeave(t *testing.T) {
	const attackerIP, publicIP = "198.18.0.2", "100.64.0.7"
	n := buildTestNetwork(t)
	n.installHealth(flowtable.Ready, flowtable.Unready)
	conn, _ := n.connectToProxy(publicIP + ":22")
	openPort := layers.TCPPort(conn.LocalAddr().(*net.TCPAddr).Port)
	// The intruder's tunnel frames are those of the flow's proxy.
	intruder := n.startProxy(n.intruder, buildNode("intruder", 4))
	n.runIP(n.intruder, "link set "+TunnelName+" address "+peer{n.deployment.Proxies[0].Address.Addr()}.getHardwareAddress().String())
	n.runInside(n.intruder, func() error {
		_, err := intruder.tunnel.routes.Apply(intruder.tunnel.handle)
		return err
	})
	var observer net.PacketConn
	n.runInside(n.attacker, func() (err error) {
		observer, err = net.ListenPacket("ip4:tcp", attackerIP)
		return err
	})
	defer observer.Close()

	attempts := []struct {
		name                string
		from                *os.File
		mark                int
		source, destination string
		port                layers.TCPPort
	}{
		{"routed from inside", n.intruder, 0, "10.0.0.4", attackerIP, 80},
		{"routed with an open flow's addresses", n.intruder, 0, publicIP, attackerIP, openPort},
		{"reflected by the switch", n.intruder, 0, attackerIP, "10.0.0.1", 80},
		{"tunneled by an unlisted host", n.intruder, ReplyMark, publicIP, attackerIP, openPort},
		{"tunneled by another proxy", n.proxies[1], ReplyMark, publicIP, attackerIP, openPort},
		{"tunneled without a flow", n.proxies[0], ReplyMark, publicIP, attackerIP, 80},
		{"the permitted reply", n.proxies[0], ReplyMark, publicIP, attackerIP, openPort},
	}
	for index, attempt := range attempts {
		// A reflected reset carries Ack as its sequence number.
		n.sendSegment(attempt.from, attempt.mark, attempt.source, attempt.destination, layers.TCP{SrcPort: 22, DstPort: attempt.port, ACK: true, Seq: uint32(index), Ack: uint32(index)})
	}
	testenv.RequireNoError(t, observer.SetDeadline(time.Now().Add(time.Minute)))
	for buffer := make([]byte, 1500); ; {
		_, _, err := observer.ReadFrom(buffer)
		testenv.RequireNoError(t, err)
		if index := int(binary.BigEndian.Uint32(buffer[4:])); index == len(attempts)-1 {
			return
		} else if index < len(attempts) {
			t.Errorf("a segment that was %s left the honeynet", attempts[index].name)
		}
	}
}

func TestProxyAcceptsTunnelPacketsOnlyFromSwitches(t *testing.T) {
	n := buildTestNetwork(t)
	n.deployment.Switches = []config.Switch{{Node: n.deployment.Proxies[0].Node}}
	n.startProxy(n.intruder, buildNode("intruder", 4))
	var observer net.PacketConn
	n.runInside(n.proxies[0], func() (err error) {
		observer, err = net.ListenPacket("ip4:tcp", "0.0.0.0")
		return err
	})
	defer observer.Close()
	proxyMark := int(peer{n.deployment.Proxies[0].Address.Addr()}.getMark())
	n.sendSegment(n.intruder, ReplyMark, "198.18.0.66", "100.64.0.7", layers.TCP{SrcPort: 1, DstPort: 22, SYN: true})
	n.sendSegment(n.flowSwitch, proxyMark, "198.18.0.77", "100.64.0.7", layers.TCP{SrcPort: 1, DstPort: 22, SYN: true})
	testenv.RequireNoError(t, observer.SetDeadline(time.Now().Add(time.Minute)))
	if _, source, err := observer.ReadFrom(make([]byte, 1500)); err != nil || source.String() != "198.18.0.77" {
		t.Errorf("the first segment came from %v (%v), expected the one from the switch", source, err)
	}
}

func BenchmarkInstallTable(b *testing.B) {
	n := buildTestNetwork(b)
	for b.Loop() {
		n.installHealth(flowtable.Ready, flowtable.Ready)
	}
}

// BenchmarkRoundTrip times 4,000 bytes to a proxy and back.
func BenchmarkRoundTrip(b *testing.B) {
	conn, _ := buildTestNetwork(b).connectToProxy(sshTargets[0])
	for b.Loop() {
		testenv.RequireNoError(b, exchangeBytes(conn))
	}
}
