package proxy

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/commit"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/node/proxy/standby"
)

// peerCallTimeout bounds a call to a switch or another proxy.
const peerCallTimeout = 3 * time.Second

var (
	commitTunnel  = rpc.Tunnel{Path: "/v1/commits", Roles: []pki.Role{pki.RoleProxy}}
	payloadTunnel = rpc.Tunnel{Path: "/v1/commit-payloads", Roles: []pki.Role{pki.RoleProxy}}
)

// moves holds what a proxy needs to give sessions away and to take them.
type moves struct {
	// ctx ends the sessions that were taken.
	ctx               context.Context
	proxies, switches *rpc.Client
	sessions          sync.WaitGroup
	isDrained         atomic.Bool
	adoptions         monitor.CounterSet
	claims            claimQueue
	// isReconciliationDue is set from a dropped session until the switches are told.
	isReconciliationDue atomic.Bool
}

// startMoves returns a function that must follow the end of all sessions, whose last commits need the standbys.
func (s *server) startMoves(ctx context.Context, credentials *pki.Credentials, mux *http.ServeMux, m *monitor.Monitor) (stopStandbys func()) {
	s.moves.ctx = ctx
	s.moves.proxies = rpc.NewPooledClient(credentials.ClientConfig(pki.RoleProxy))
	s.moves.switches = rpc.NewPooledClient(credentials.ClientConfig(pki.RoleSwitch))
	standbyContext, stopStandbys := context.WithCancel(context.WithoutCancel(ctx))
	captureTLS := credentials.ClientConfig(pki.RoleCapture)
	s.standbys = standby.NewNode(standbyContext, standby.Options{
		Hello: encodeStateFormat(), GetMark: s.capture.GetDurableMark, NewReplica: s.newReplica, RouteFlow: s.routeFlow,
		GetAvailability: s.getAvailability,
		DialPeer: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
			return commitTunnel.Open(ctx, s.moves.proxies, address.String())
		},
		DialPayloads: func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
			return payloadTunnel.Open(ctx, s.moves.proxies, address.String())
		},
		DialArbiter: func(ctx context.Context, name string) (net.Conn, error) { return s.dialArbiter(ctx, captureTLS, name) },
	})
	s.capture.SetFlushHandler(s.standbys.SendCommits)
	s.moves.adoptions = m.NewCounterSet("sessions_adopted_total", "Sessions that came from another proxy.", "cause", string(standby.CauseDrain), string(standby.CauseTakeover))
	m.AddGauge("sessions_checkpointed", "Sessions that a standby could continue now.", func() float64 { return float64(s.standbys.CountProtected()) })
	m.AddGauge("sessions_without_standby", "Sessions whose state no standby has had for a second.", func() float64 { return float64(s.standbys.CountUnprotected()) })
	payloadTunnel.Handle(mux, s.standbys.ServePayloads)
	commitTunnel.Handle(mux, func(conn net.Conn) {
		ownerName, _ := pki.GetPeer(conn.(*tls.Conn).ConnectionState())
		s.standbys.ServePeer(ownerName, conn)
	})
	steer.TakeOver.Handle(mux, s.takeOverSessions)
	evacuateFlows.Handle(mux, s.evacuateFlows)
	go s.migrateSessions(ctx)
	go s.maintainReturnPaths(ctx)
	return stopStandbys
}

func (s *server) getAvailability() commit.Availability {
	switch {
	case s.moves.ctx.Err() != nil:
		return commit.AcceptsNothing
	case s.isReady() && !s.moves.isDrained.Load():
		return commit.AcceptsTransfers
	}
	return commit.AcceptsTakeovers
}

// checkStandbys reports the sessions that would end with this proxy.
func (s *server) checkStandbys() error {
	if count := s.standbys.CountUnprotected(); count > 0 {
		return fmt.Errorf("%d sessions have no standby, and would end with this proxy", count)
	}
	return nil
}

func (s *server) dialArbiter(ctx context.Context, captureTLS *tls.Config, name string) (net.Conn, error) {
	deployment := s.settings.Load().deployment
	if node, err := config.Find(deployment.Switches, name); err == nil {
		return arbiter.SwitchTunnel.Open(ctx, s.moves.switches, node.Address.String())
	}
	node, err := config.Find(deployment.Captures, name)
	if err != nil {
		return nil, err
	}
	return transport.DialArbiter(ctx, captureTLS, node.Node)
}

// buildStandbySettings spreads the standbys and arbiters evenly over the cell. Nodes on the proxy's own machine come
// last, since they fail with it. Its capture node comes first, so that the proxy can outlive all other machines but a switch's.
func buildStandbySettings(placed placement, self config.Node) standby.Settings {
	deployment := placed.cell
	settings := standby.Settings{
		DisableTakeover: deployment.Sessions.DisableTakeover,
		Timeouts:        commit.Timeouts{Release: deployment.Sessions.StandbyTimeout, Takeover: deployment.Sessions.TakeoverTimeout},
	}
	orderNodes := func(nodes []config.Node) []config.Node {
		start := placed.IndexInCell * len(nodes) / max(placed.CountInCell, 1)
		if len(nodes) > 0 && nodes[0].Role == pki.RoleSwitch {
			start = placed.Index * len(nodes) / placed.Count
		}
		var remote, local []config.Node
		for _, node := range slices.Concat(nodes[start:], nodes[:start]) {
			if node.Machine != self.Machine {
				remote = append(remote, node)
			} else if node.Name != self.Name {
				local = append(local, node)
			}
		}
		return append(remote, local...)
	}
	nodesByRole := map[pki.Role][]config.Node{}
	for _, node := range deployment.ListNodes() {
		nodesByRole[node.Role] = append(nodesByRole[node.Role], node)
	}
	for _, node := range orderNodes(nodesByRole[pki.RoleProxy]) {
		settings.Peers = append(settings.Peers, standby.Peer{Name: node.Name, Address: node.Address, IsLocal: node.Machine == self.Machine})
	}
	captures := orderNodes(nodesByRole[pki.RoleCapture])
	if index := slices.IndexFunc(captures, func(node config.Node) bool { return node.Machine == self.Machine }); index >= 0 {
		captures = slices.Concat(captures[index:], captures[:index])
	}
	for _, node := range slices.Concat(orderNodes(nodesByRole[pki.RoleSwitch]), captures) {
		settings.Arbiters = append(settings.Arbiters, commit.Candidate{Name: node.Name, Machine: node.Machine, IsSwitch: node.Role == pki.RoleSwitch})
	}
	return settings
}
