package steer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"decoysplice/internal/cluster/flowtable"
)

// Probes and their replies are datagrams inside the tunnel, so they depend on the
// same devices, routes and filters as attackers' packets.
//
//	probe: version u8 | flags u8 | only with several cells, the required settings version i64
//	reply: version u8 | flowtable.Status
const (
	probePort       = 0x5c00
	probeVersion    = 1
	probeHeaderSize = 2
	// contactTimeout is how long a proxy that no switch reaches still reports that it is ready.
	contactTimeout = 2 * time.Second
)

// The flags of a probe.
const (
	// flagAnswered means that the switch receives the replies.
	flagAnswered = 1 << iota
	flagOverloaded
	// flagForeignFlows means that some cell may have flows whose home is another.
	flagForeignFlows
)

func listenInTunnel(network, address string) (net.PacketConn, error) {
	return (&net.ListenConfig{Control: bindToTunnel}).ListenPacket(context.Background(), network, address)
}

func (t *tunnel) listenForProbes() (*net.UDPConn, error) {
	address := netip.AddrPortFrom(t.local.getProbeAddress(), probePort)
	socket, err := listenInTunnel("udp4", address.String())
	if err != nil {
		return nil, fmt.Errorf("listen for probes: %w", err)
	}
	return socket.(*net.UDPConn), nil
}

// ServeProbes answers the switches until ctx ends. That must not happen while
// the proxy has sessions: a switch takes a closed port for the end of the process.
func (e *Endpoint) ServeProbes(ctx context.Context, getStatus func() flowtable.Status) {
	context.AfterFunc(ctx, func() { e.probeSocket.Close() })
	for probe := make([]byte, probeHeaderSize+8); ; {
		length, sender, err := e.probeSocket.ReadFromUDPAddrPort(probe)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if length < probeHeaderSize || probe[0] != probeVersion {
			continue
		}
		if length == len(probe) {
			e.settingsVersion.Store(max(e.settingsVersion.Load(), int64(binary.BigEndian.Uint64(probe[probeHeaderSize:]))))
		}
		e.isOverloaded.Store(probe[1]&flagOverloaded != 0)
		if probe[1]&flagAnswered != 0 {
			e.contactTime.Store(new(time.Now()))
		}
		if probe[1]&flagForeignFlows != 0 {
			e.foreignFlowTime.Store(new(time.Now()))
		}
		reply, _ := binary.Append([]byte{probeVersion}, binary.BigEndian, getStatus()) // The type has a fixed size.
		_, _ = e.probeSocket.WriteToUDPAddrPort(reply, sender)                         // The switch notices a loss.
	}
}

// IsOverloaded reports whether the latest probe asked the proxy to give sessions away.
func (e *Endpoint) IsOverloaded() bool { return e.isOverloaded.Load() }

// GetSettingsVersion returns the highest that a switch with several cells has required, or 0.
func (e *Endpoint) GetSettingsVersion() int64 { return e.settingsVersion.Load() }

// AreFlowsAtHome reports whether no switch has recently known of a flow outside its home cell.
func (e *Endpoint) AreFlowsAtHome() bool {
	foreignFlowTime := e.foreignFlowTime.Load()
	return foreignFlowTime == nil || time.Since(*foreignFlowTime) > contactTimeout
}

// CheckContact returns an error unless packets cross the tunnel in both directions.
func (e *Endpoint) CheckContact() error {
	if contactTime := e.contactTime.Load(); contactTime == nil || time.Since(*contactTime) > contactTimeout {
		return errors.New("no switch reaches this proxy through the tunnel: check the switches, and firewalls on the tunnel_port")
	}
	return nil
}
