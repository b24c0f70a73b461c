package steer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/dataplane/rawtcp"
)

// prober performs the I/O of a switch's flowtable.Detector.
type prober struct {
	node config.Node
	// probes and echoes are bound to the tunnel. hints has the switch's own address,
	// and each datagram is the name of a proxy.
	probes, echoes, hints net.PacketConn

	mutex    sync.Mutex
	detector flowtable.Detector
	// names maps the probe address of each proxy to its name.
	names    map[netip.Addr]string
	required requiredVersion
}

func startProber(node config.Node, tunnel *tunnel) (*prober, error) {
	p := &prober{node: node}
	var err error
	if p.probes, err = tunnel.listenForProbes(); err != nil {
		return nil, err
	}
	if p.echoes, err = listenInTunnel("ip4:icmp", tunnel.local.getProbeAddress().String()); err != nil {
		return nil, errors.Join(fmt.Errorf("open a raw socket, which needs CAP_NET_RAW: %w", err), p.probes.Close())
	}
	if p.hints, err = net.ListenPacket("udp", node.Address.String()); err != nil {
		return nil, errors.Join(fmt.Errorf("listen for other switches: %w", err), p.probes.Close(), p.echoes.Close())
	}
	go p.readPackets(p.probes, p.handleReply)
	go p.readPackets(p.echoes, p.handleICMP)
	go p.readPackets(p.hints, func(_ string, hint []byte) { p.detector.HandleHint(string(hint)) })
	return p, nil
}

func (p *prober) close() error {
	return errors.Join(p.probes.Close(), p.echoes.Close(), p.hints.Close())
}

func (p *prober) readPackets(socket net.PacketConn, handleLocked func(proxyName string, packet []byte)) {
	for packet := make([]byte, 128); ; {
		length, sender, err := socket.ReadFrom(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var ip net.IP
		switch sender := sender.(type) {
		case *net.UDPAddr:
			ip = sender.IP
		case *net.IPAddr:
			ip = sender.IP
		}
		p.mutex.Lock()
		handleLocked(p.names[joinAddress(ip, 0).Addr()], packet[:max(length, 0)])
		p.mutex.Unlock()
	}
}

func (p *prober) handleReply(proxyName string, reply []byte) {
	if len(reply) == 0 || reply[0] != probeVersion {
		return
	}
	var status flowtable.Status
	// An earlier release sends neither HomesDigest nor HasStandbys.
	if _, err := binary.Decode(append(reply[1:], 0, 0, 0, 0, 0), binary.BigEndian, &status); err == nil {
		p.detector.HandleStatus(proxyName, status)
	}
}

func (p *prober) handleICMP(proxyName string, packet []byte) {
	const portUnreachable = 3
	message, err := icmp.ParseMessage(unix.IPPROTO_ICMP, packet)
	switch {
	case err != nil:
	case message.Type == ipv4.ICMPTypeEchoReply:
		p.detector.HandleEcho(proxyName)
	case message.Type == ipv4.ICMPTypeDestinationUnreachable && message.Code == portUnreachable:
		p.detector.HandleRefusal(proxyName)
	}
}

// observation is the result of one tick.
type observation struct {
	health                  map[string]flowtable.Health
	statuses                map[string]flowtable.Status
	suspects, losses, exits []flowtable.Proxy
	// foreignCells names those that may have flows whose home is another.
	foreignCells []string
}

// runTick advances the detector and sends its packets. It ignores the errors of
// sends, which the detector sees as silence.
func (p *prober) runTick(state control.State, shares map[string]int, homes flowtable.Homes) observation {
	switches := state.Deployment.Switches
	ownIndex := slices.IndexFunc(switches, func(other config.Switch) bool { return other.Name == p.node.Name })
	p.mutex.Lock()
	p.names = make(map[netip.Addr]string, len(state.Table.Proxies))
	for _, proxy := range state.Table.Proxies {
		p.names[getPeer(proxy).getProbeAddress()] = proxy.Name
	}
	actions := p.detector.Tick(state.Table.Proxies, max(ownIndex, 0), len(switches), state.Deployment.Steering)
	health, statuses := p.detector.GetHealth()
	settingsVersion := p.required.updateVersion(state.Table.Version.Settings)
	p.mutex.Unlock()

	var foreignCells []string
	for _, proxy := range state.Table.Proxies {
		if !homes.IsEmpty() && health[proxy.Name] != flowtable.Dead && statuses[proxy.Name].HomesDigest != homes.GetDigest() && !slices.Contains(foreignCells, proxy.Cell) {
			foreignCells = append(foreignCells, proxy.Cell)
		}
	}
	for _, proxy := range actions.Probes {
		probe := []byte{probeVersion, 0}
		if !homes.IsEmpty() {
			probe = binary.BigEndian.AppendUint64(probe, uint64(settingsVersion))
		}
		if len(foreignCells) > 0 {
			probe[1] |= flagForeignFlows
		}
		if health[proxy.Name].IsAnswering() {
			probe[1] |= flagAnswered
		}
		if state.Table.IsOverloaded(proxy.Name, shares) {
			probe[1] |= flagOverloaded
		}
		sendToProxy(p.probes, proxy, probe, &net.UDPAddr{IP: getPeer(proxy).getGateway(unix.AF_INET), Port: probePort})
	}
	for _, proxy := range actions.Echoes {
		request, _ := (&icmp.Message{Type: ipv4.ICMPTypeEcho, Body: &icmp.Echo{}}).Marshal(nil) // It cannot fail for this type.
		sendToProxy(p.echoes, proxy, request, &net.IPAddr{IP: getPeer(proxy).getGateway(unix.AF_INET)})
	}
	for _, proxy := range actions.Hints {
		for _, other := range switches {
			if other.Name != p.node.Name {
				sendWithoutBlocking(p.hints, []byte(proxy.Name), net.UDPAddrFromAddrPort(other.Address))
			}
		}
	}
	return observation{health: health, statuses: statuses, suspects: actions.Suspects, losses: actions.Losses, exits: actions.Exits, foreignCells: foreignCells}
}

func sendToProxy(socket net.PacketConn, proxy flowtable.Proxy, packet []byte, address net.Addr) {
	raw, _ := socket.(syscall.Conn).SyscallConn() // It fails only for a nil socket.
	err := rawtcp.Control(raw, func(fd int) error {
		return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, int(getPeer(proxy).getMark()))
	})
	if err == nil {
		sendWithoutBlocking(socket, packet, address)
	}
}

// sendWithoutBlocking drops packet if those that await a neighbor's address have
// filled the socket's buffer.
func sendWithoutBlocking(socket net.PacketConn, packet []byte, address net.Addr) {
	if socket.SetWriteDeadline(time.Now().Add(flowtable.ProbeInterval)) == nil {
		_, _ = socket.WriteTo(packet, address)
	}
}
