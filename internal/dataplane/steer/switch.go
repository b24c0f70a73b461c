package steer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/netio"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/rawtcp"
)

// shareInterval is the period at which the proxies' loads change the rules.
const shareInterval = 2 * time.Second

// flowSwitch keeps the kernel's rules equal to the flow table and the probes.
type flowSwitch struct {
	node              config.Switch
	tunnel            *tunnel
	prober            *prober
	uplink            *rawtcp.Sender
	client            *rpc.Client
	getState          func() control.State
	startTime         time.Time
	installed         atomic.Pointer[installation]
	ruleErr, routeErr KernelError
	// foreignCells is that of the latest observation.
	foreignCells atomic.Pointer[[]string]
	// locateCallCount counts the calls of LocateFlows for which no round has paused yet.
	locateCallCount atomic.Int64
	// reconcileRequests has room for one request.
	reconcileRequests chan struct{}
	// routeMutex guards all of tunnel but its table.
	routeMutex sync.Mutex
	hold       packetHold

	// mutex guards the tunnel's table, the flows' marks and the fields below.
	mutex     sync.Mutex
	shares    map[string]int
	shareTime time.Time
	// homes belongs to the table with homesCells.
	homes      flowtable.Homes
	homesCells []config.CellShare
	// fencedProxies are lost, and their flows wait for a takeover.
	fencedProxies []flowtable.Proxy
	// routedProxies is the input from which the kernel's routes were built.
	routedProxies []peer
}

// installation is the input from which the kernel's rules were built.
type installation struct {
	table         flowtable.Table
	health        map[string]flowtable.Health
	shares        map[string]int
	fencedProxies []peer
	homes         flowtable.Homes
	assignment    flowtable.Assignment
}

// RunSwitch runs the switch node until ctx ends. getState returns the current
// cluster state, and mux may have further calls. Traffic continues on the last rules afterwards.
func RunSwitch(ctx context.Context, node config.Switch, credentials *pki.Credentials, getState func() control.State, metrics *monitor.Monitor, mux *http.ServeMux) error {
	// Listening first keeps a second process from touching the kernel state.
	listener, err := net.Listen("tcp", node.Address.String())
	if err != nil {
		return fmt.Errorf("listen for calls: %w", err)
	}
	defer listener.Close()
	listener = tls.NewListener(netio.WrapListener(listener), credentials.ServerConfig(slices.Concat(GetFlows.Roles, ClaimFlows.Roles)...))
	tunnel, err := openTunnel(node.Address.Addr(), getState().Deployment.Steering)
	if err != nil {
		return err
	}
	defer tunnel.close()
	s := &flowSwitch{node: node, tunnel: tunnel, getState: getState, client: rpc.NewClient(credentials.ClientConfig(pki.RoleProxy))}
	defer s.client.Close()
	s.reconcileRequests, s.startTime = make(chan struct{}, 1), time.Now()
	if s.prober, err = startProber(node.Node, tunnel); err != nil {
		return err
	}
	defer s.prober.close()
	if s.uplink, err = rawtcp.OpenSender(rawtcp.Route{}); err != nil {
		return err
	}
	defer s.uplink.Close()
	queue, err := s.serveQueue(ctx, locateQueueNumber, s.locatePackets)
	if err != nil {
		return err
	}
	defer queue.Close()
	resetQueue, err := s.serveQueue(ctx, resetQueueNumber, s.checkResets)
	if err != nil {
		return err
	}
	defer resetQueue.Close()
	holdQueue, err := rawtcp.OpenQueue(holdQueueNumber, math.MaxUint16, s.hold.addPacket)
	if err != nil {
		return err
	}
	defer holdQueue.Close()
	s.registerMetrics(metrics)

	GetFlows.Handle(mux, s.getFlows)
	arbiter.NewServer().Handle(mux)
	ClaimFlows.Handle(mux, s.claimFlows)
	ReconcileFlows.Handle(mux, func(context.Context, string, struct{}) (struct{}, error) {
		s.requestReconciliation()
		return struct{}{}, nil
	})
	GetHealth.Handle(mux, func(_ context.Context, _, proxyName string) (flowtable.Health, error) {
		if installed := s.installed.Load(); installed != nil {
			return installed.health[proxyName], nil
		}
		return flowtable.Unknown, nil
	})
	CarryFlows.Handle(mux, func(ctx context.Context, caller string, claims []Claim) ([]Flow, error) {
		if err := errors.Join(s.ruleErr.Get(), s.routeErr.Get()); err != nil {
			return nil, err
		}
		if installed := s.installed.Load(); installed == nil || !installed.health[caller].IsAnswering() {
			return nil, fmt.Errorf("%s does not answer through the tunnel", caller)
		}
		return s.claimFlows(ctx, caller, claims)
	})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(ctx, listener, mux) })
	group.Go(func() error { return s.followTable(ctx) })
	group.Go(func() error { s.maintainRoutes(ctx); return nil })
	group.Go(func() error { s.reconcileFlows(ctx); return nil })
	return group.Wait()
}

// followTable returns an error only if the first installation fails. Later
// failures leave the previous rules in place and are retried.
func (s *flowSwitch) followTable(ctx context.Context) error {
	tickTime := time.Now()
	for ticks := time.Tick(flowtable.ProbeInterval); ctx.Err() == nil; <-ticks {
		if time.Since(tickTime) > reportTimeout && s.installed.Load() != nil { // It may have missed claims.
			s.requestReconciliation()
		}
		tickTime = time.Now()
		if err := s.runTick(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *flowSwitch) runTick(ctx context.Context) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, wasInstalled := s.getState(), s.installed.Load() != nil
	routeErr := s.reconcileRoutes(state.Table)
	observed := s.prober.runTick(state, s.shares, s.getHomes(state.Table))
	s.foreignCells.Store(&observed.foreignCells)
	if time.Since(s.shareTime) >= shareInterval {
		s.shares, s.shareTime = state.Table.ComputeShares(observed.health, observed.statuses), time.Now()
	}
	s.fencedProxies = append(s.fencedProxies, observed.losses...)
	err := errors.Join(routeErr, s.reconcileRules(state.Table, observed.health, s.shares))
	if s.installed.Load() == nil {
		return err
	}
	holdErr := s.hold.setSuspects(s.tunnel.table, listPeers(slices.Concat(observed.suspects, s.fencedProxies)))
	s.ruleErr.Set(errors.Join(err, holdErr, s.tunnel.table.RestoreRules()))
	if !wasInstalled {
		observed.losses = s.fencedProxies
	}
	for _, lost := range observed.losses {
		go s.handleLoss(ctx, lost, slices.Contains(observed.exits, lost))
	}
	return nil
}

func (s *flowSwitch) getHomes(table flowtable.Table) flowtable.Homes {
	if s.homes.GetDigest() == 0 || !slices.Equal(s.homesCells, table.Cells) {
		s.homes, s.homesCells = flowtable.NewHomes(table.Cells), table.Cells
	}
	return s.homes
}

// maintainRoutes runs apart from the probes, since it waits for the kernel's
// global routing lock.
func (s *flowSwitch) maintainRoutes(ctx context.Context) {
	for sleep.For(ctx, RestoreInterval) {
		s.routeMutex.Lock()
		s.routeErr.Set(errors.Join(s.tunnel.restoreRoutes(), s.checkUplink()))
		s.routeMutex.Unlock()
	}
}

func (s *flowSwitch) checkUplink() error {
	link, err := s.tunnel.handle.LinkByName(s.node.Uplink)
	if err != nil || link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0 {
		return fmt.Errorf("uplink %s is missing or down", s.node.Uplink)
	}
	return nil
}

func (s *flowSwitch) reconcileRoutes(table flowtable.Table) error {
	proxies := listPeers(table.Proxies)
	if slices.Equal(proxies, s.routedProxies) {
		return nil
	}
	s.routedProxies = proxies
	s.routeMutex.Lock()
	defer s.routeMutex.Unlock()
	return s.tunnel.installRoutes(buildSwitchRoutes(s.tunnel, proxies))
}

func listPeers(proxies []flowtable.Proxy) []peer {
	peers := make([]peer, len(proxies))
	for index, proxy := range proxies {
		peers[index] = getPeer(proxy)
	}
	return peers
}

func getPeer(proxy flowtable.Proxy) peer { return peer{proxy.Address.Addr()} }

func (s *flowSwitch) reconcileRules(table flowtable.Table, health map[string]flowtable.Health, shares map[string]int) error {
	previous := s.installed.Load()
	if previous == nil && slices.Contains(slices.Collect(maps.Values(health)), flowtable.Unknown) {
		// The rules of an earlier process are better than a guess.
		return nil
	}
	next := &installation{table: table, health: health, shares: shares, fencedProxies: listPeers(s.fencedProxies), homes: s.getHomes(table)}
	switch {
	case previous == nil || previous.table.Version != table.Version || !maps.Equal(previous.health, health):
		next.assignment = table.AssignFlows(next.homes, health)
		slog.Info("installing the flow table", "version", table.Version, "health", health)
	case maps.Equal(previous.shares, shares) && slices.Equal(previous.fencedProxies, next.fencedProxies):
		return nil
	default:
		next.assignment = previous.assignment
	}
	next.assignment = table.BalanceLoad(next.assignment, health, shares)
	isDead := func(proxy flowtable.Proxy) bool {
		return health[proxy.Name] == flowtable.Dead && !slices.Contains(next.fencedProxies, getPeer(proxy))
	}
	rules := switchRules{
		uplink: s.node.Uplink, services: table.Services, assignment: next.assignment,
		fencedProxies: next.fencedProxies, proxies: listPeers(table.Proxies), liveProxies: listPeers(slices.DeleteFunc(slices.Clone(table.Proxies), isDead)),
	}
	if err := rules.installRules(s.tunnel); err != nil {
		return err
	}
	if previous == nil || previous.table.Version.Settings != table.Version.Settings {
		if err := s.enableForwarding(table.Services); err != nil {
			return err
		}
	}
	s.installed.Store(next)
	for name, current := range health {
		if current.IsAnswering() && (previous == nil || !previous.health[name].IsAnswering()) {
			s.requestReconciliation()
		}
	}
	return nil
}

// enableForwarding must follow the rules that restrict forwarding.
func (s *flowSwitch) enableForwarding(services []config.Service) error {
	s.routeMutex.Lock()
	defer s.routeMutex.Unlock()
	sysctls := s.tunnel.sysctls
	sysctls["ipv4/ip_default_ttl"] = strconv.Itoa(forwardedHopLimit)
	for _, device := range []string{TunnelName, s.node.Uplink} {
		sysctls["ipv4/conf/"+device+"/forwarding"], sysctls["ipv4/conf/"+device+"/rp_filter"] = "1", "0"
	}
	if slices.ContainsFunc(services, func(service config.Service) bool { return service.Addresses.First.Is6() }) {
		sysctls["ipv6/conf/all/forwarding"] = "1"
		sysctls["ipv6/conf/"+s.node.Uplink+"/hop_limit"] = strconv.Itoa(forwardedHopLimit)
	}
	return s.tunnel.tuneConntrack()
}
