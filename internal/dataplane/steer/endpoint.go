package steer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/nftrule"
)

// Endpoint is a proxy's end of the tunnels. It accepts the connections to all
// services, and each one's LocalAddr is the public address that the attacker
// contacted. IPv4 addresses may be IPv4-mapped.
type Endpoint struct {
	net.Listener

	mutex  sync.Mutex
	tunnel *tunnel // nil after Close
}

// SetUpProxy installs the tunnel of the proxy node in the calling thread's
// network namespace.
func SetUpProxy(deployment *config.Deployment, node config.Node) (*Endpoint, error) {
	tunnel, err := openTunnel(node.Address.Addr(), deployment.Steering)
	if err != nil {
		return nil, err
	}
	listener, err := listenTransparently()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the transparent listener: %w", err), tunnel.close())
	}
	endpoint := &Endpoint{Listener: listener, tunnel: tunnel}
	sysctls := tunnel.getSysctls()
	// The reset for a closed port takes its route from the mark of the SYN.
	sysctls["ipv4/fwmark_reflect"] = "1"
	if namespace.SupportsIPv6() {
		sysctls["ipv6/fwmark_reflect"] = "1"
	}
	if err := errors.Join(namespace.WriteSysctls(sysctls), tunnel.deliverLocally(), endpoint.Apply(deployment)); err != nil {
		return nil, errors.Join(err, endpoint.Close())
	}
	return endpoint, nil
}

func listenTransparently() (net.Listener, error) {
	listenConfig := net.ListenConfig{
		// Negative values keep the kernel's intervals. Go's probe every 15 s
		// would be a fingerprint.
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: -1, Interval: -1, Count: -1},
		Control: func(_, _ string, socket syscall.RawConn) error {
			var optionErr error
			err := socket.Control(func(fd uintptr) {
				optionErr = errors.Join(
					unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_TRANSPARENT, 1),
					unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, ReplyMark),
					unix.BindToDevice(int(fd), TunnelName))
			})
			return errors.Join(err, optionErr)
		},
	}
	listenConfig.SetMultipathTCP(false)
	return listenConfig.Listen(context.Background(), "tcp", ":0")
}

// Apply follows a change of the services or switches in the inventory.
func (e *Endpoint) Apply(deployment *config.Deployment) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tunnel == nil {
		return net.ErrClosed
	}
	var switches []peer
	for _, node := range deployment.Switches {
		switches = append(switches, peer{node.Address.Addr()})
	}
	err := e.tunnel.table.ReplaceRules(func() {
		prerouting := e.tunnel.table.AddFilterChain("prerouting", nftables.ChainHookPrerouting, nftables.ChainPolicyAccept)
		input := e.tunnel.table.AddFilterChain("input", nftables.ChainHookInput, nftables.ChainPolicyAccept)
		e.tunnel.bypassConntrack()
		e.tunnel.restrictPeers(input, switches)
		if len(switches) > 1 {
			e.addReturnPathRules(prerouting, switches)
		}
		e.addDeliveryRules(prerouting, input, deployment.Services)
	})
	if err != nil {
		return err
	}
	routes := indexByMark(switches)
	routes[ReplyMark] = switches[0]
	return e.tunnel.installRoutes(routes)
}

var (
	encodedReplyMark = binary.NativeEndian.AppendUint32(nil, ReplyMark)
	matchReplyMark   = append(nftrule.LoadMeta(expr.MetaKeyMARK), nftrule.MatchValue(encodedReplyMark...)...)
)

// addReturnPathRules sends replies to the switch that sent the flow's latest
// packet, since only that one is certain to know the flow.
func (e *Endpoint) addReturnPathRules(prerouting nftrule.Chain, switches []peer) {
	var marks []nftables.SetElement
	for _, sender := range switches {
		marks = append(marks, nftables.SetElement{Key: sender.getHardwareAddress(), Val: sender.encodeMark()})
	}
	table := e.tunnel.table
	prerouting.AddRule(matchTunnelInput, loadSenderAddress, table.MapValue(nftables.TypeEtherAddr, nftables.TypeMark, marks), storeFlowMark)
	output := table.AddChain(nftables.Chain{Name: "output", Type: nftables.ChainTypeRoute, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityMangle})
	isSet := nftrule.Clause{&expr.Cmp{Op: expr.CmpOpNeq, Register: nftrule.Register, Data: make([]byte, 4)}}
	output.AddRule(matchReplyMark, loadFlowMark, isSet, storePacketMark)
}

// addDeliveryRules gives open ports to the listener and resets closed ones. The
// reset comes from here, not from the switch, so that its TTL is that of all
// other replies.
func (e *Endpoint) addDeliveryRules(prerouting, input nftrule.Chain, services []config.Service) {
	redirect := e.tunnel.table.AddChain(nftables.Chain{Name: "to_listener"})
	redirect.AddRule(matchTCP, nftrule.Clause{
		&expr.Immediate{Register: nftrule.Register, Data: binary.BigEndian.AppendUint16(nil, uint16(e.Addr().(*net.TCPAddr).Port))},
		&expr.TProxy{RegPort: nftrule.Register},
	}, nftrule.Accept)
	// Without a listener, the retransmitted SYN reaches another proxy.
	redirect.AddRule(nftrule.Drop)

	const flagsOffset, synFlag = 13, 0x02
	prerouting.AddRule(matchTunnelInput, matchTCP, nftrule.LoadPayload(expr.PayloadBaseTransportHeader, flagsOffset, 1),
		nftrule.Clause{&expr.Bitwise{SourceRegister: nftrule.Register, DestRegister: nftrule.Register, Len: 1, Mask: []byte{synFlag}, Xor: []byte{0}}},
		nftrule.MatchValue(0), nftrule.GoTo(redirect))
	classify := e.tunnel.table.AddChain(nftables.Chain{Name: "classify"})
	prerouting.AddRule(matchTunnelInput, matchTCP, nftrule.GoTo(classify))
	for _, service := range services {
		for port := range service.Ports {
			classify.AddRule(matchTCP, nftrule.MatchDestinationPort(port),
				nftrule.MatchDestinationRange(service.Addresses.First, service.Addresses.Last), nftrule.GoTo(redirect))
		}
	}
	classify.AddRule(nftrule.Clause{&expr.Immediate{Register: nftrule.Register, Data: encodedReplyMark}}, storePacketMark)
	input.AddRule(matchTunnelInput, matchReplyMark, matchTCP, nftrule.Clause{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})
}

// Close stops accepting. Accepted connections keep working.
func (e *Endpoint) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tunnel == nil {
		return net.ErrClosed
	}
	err := errors.Join(e.Listener.Close(), e.tunnel.close())
	e.tunnel = nil
	return err
}
