package pool

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/cluster/config"
)

// agentLink is the pool's view of one agent. It implements link.Observer.
type agentLink struct {
	pool *Pool
	name string
	stop context.CancelFunc

	client  *link.Client // nil between incarnations
	members []*member
	// detectors has the host name as its key. Like leases, they outlive an inventory.
	detectors map[string]*silenceDetector
	// isInSubset is false if the link serves only retained slots and earlier leases.
	isInSubset bool
	loads      map[string]link.Load // from the latest status
	// overdueCount counts the opens that have been unanswered for hedgeDelay.
	overdueCount int
	// failureLogged suppresses the log entries of repeated dials.
	failureLogged bool
}

func (p *Pool) startLink(node config.Node) *agentLink {
	ctx, cancel := context.WithCancel(context.Background())
	agent := &agentLink{pool: p, name: node.Name, stop: cancel}
	dial := func(ctx context.Context) (net.Conn, error) {
		socket, err := netio.Dial(ctx, node.Address)
		if err != nil {
			return nil, err
		}
		conn := tls.Client(netio.Wrap(socket), p.options.TLS)
		if err := conn.HandshakeContext(ctx); err != nil {
			socket.Close()
			return nil, err
		}
		return conn, nil
	}
	p.links.Go(func() { link.Maintain(ctx, dial, agent) })
	return agent
}

// probeHost blocks until the named host answers or a link to it expires.
func (a *agentLink) probeHost(hostName string) {
	a.pool.mutex.Lock()
	client, members := a.client, a.members
	a.pool.mutex.Unlock()
	index := slices.IndexFunc(members, func(m *member) bool { return m.host.Name == hostName })
	if client != nil && index >= 0 {
		client.Probe(context.Background(), members[index].Name)
	}
}

func (a *agentLink) HandleConnect(client *link.Client) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	a.client, a.failureLogged = client, false
}

func (a *agentLink) HandleFrame(frame link.Frame) error {
	var status link.Status
	if err := frame.Decode(link.FrameStatus, &status); err != nil {
		return err
	}
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	a.loads = status.Loads
	a.applyLoadsLocked()
	for _, key := range status.Released {
		if a.pool.retained[key].agent == a {
			delete(a.pool.retained, key)
		}
	}
	for _, added := range status.Retained {
		a.pool.retained[added.Key] = retention{agent: a, decoyName: added.Decoy}
	}
	return nil
}

func (a *agentLink) HandleDisconnect(cause error) {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if !a.failureLogged && !errors.Is(cause, context.Canceled) {
		slog.Warn("agent is unreachable", "agent", a.name, "cause", cause)
	}
	a.client, a.loads, a.failureLogged = nil, nil, true
	a.applyLoadsLocked()
	maps.DeleteFunc(a.pool.retained, func(_ link.ReturnKey, slot retention) bool { return slot.agent == a })
}

func (a *agentLink) applyLoadsLocked() {
	for _, target := range a.members {
		target.load, target.available = a.loads[target.Name]
		target.openCount = 0
	}
}
