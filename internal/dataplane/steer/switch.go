package steer

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/namespace"
)

// flowSwitch keeps the kernel's rules equal to the flow table and the probes.
// All fields but installed belong to the goroutine in followTable.
type flowSwitch struct {
	node      config.Switch
	tunnel    *tunnel
	client    *rpc.Client
	probers   map[netip.AddrPort]*prober
	installed atomic.Pointer[installation]
}

// installation is the input from which the kernel's rules were built.
type installation struct {
	table   flowtable.Table
	health  map[string]flowtable.Health
	buckets []flowtable.Proxy
}

// RunSwitch runs the switch node until ctx ends. getState returns the current
// cluster state. Traffic continues on the last rules afterwards.
func RunSwitch(ctx context.Context, node config.Switch, credentials *pki.Credentials, getState func() control.State, metrics *monitor.Monitor) error {
	// Listening first keeps a second process from touching the kernel state.
	listener, err := tls.Listen("tcp", node.Address.String(), credentials.ServerConfig(GetFlows.Roles...))
	if err != nil {
		return fmt.Errorf("listen for calls: %w", err)
	}
	defer listener.Close()
	tunnel, err := openTunnel(node.Address.Addr(), getState().Deployment.Steering)
	if err != nil {
		return err
	}
	defer tunnel.close()
	s := &flowSwitch{node: node, tunnel: tunnel, client: rpc.NewClient(credentials.ClientConfig(pki.RoleProxy))}
	defer s.client.Close()
	s.registerMetrics(metrics)

	mux := http.NewServeMux()
	GetFlows.Handle(mux, s.getFlows)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(ctx, listener, mux) })
	group.Go(func() error { return s.followTable(ctx, getState) })
	return group.Wait()
}

// followTable returns an error only if the first installation fails. Later
// failures leave the previous rules in place and are retried.
func (s *flowSwitch) followTable(ctx context.Context, getState func() control.State) error {
	var lastErr error
	for ticks := time.Tick(probeInterval); ctx.Err() == nil; <-ticks {
		state := getState()
		err := s.reconcileRules(state.Table, s.collectHealth(ctx, state))
		if err != nil && s.installed.Load() == nil {
			return err
		}
		if err != nil && lastErr == nil {
			slog.Error("cannot install the flow table", "version", state.Table.Version, "error", err)
		}
		lastErr = err
	}
	return nil
}

// collectHealth also starts and stops probers as proxies come and go.
func (s *flowSwitch) collectHealth(ctx context.Context, state control.State) map[string]flowtable.Health {
	health := map[string]flowtable.Health{}
	obsolete := s.probers
	s.probers = map[netip.AddrPort]*prober{}
	for _, proxy := range state.Table.Proxies {
		current, ok := obsolete[proxy.Address]
		if !ok {
			current = startProber(ctx, s.client, proxy.Address)
		}
		delete(obsolete, proxy.Address)
		s.probers[proxy.Address] = current
		health[proxy.Name] = current.advanceTick(state.Deployment.Steering.EvictionTimeout)
	}
	for _, removed := range obsolete {
		removed.stop()
	}
	return health
}

func (s *flowSwitch) reconcileRules(table flowtable.Table, health map[string]flowtable.Health) error {
	previous := s.installed.Load()
	if previous == nil && slices.Contains(slices.Collect(maps.Values(health)), healthUnknown) {
		// The rules of an earlier process are better than a guess.
		return nil
	}
	if previous != nil && previous.table.Version == table.Version && maps.Equal(previous.health, health) {
		return nil
	}
	rules := switchRules{uplink: s.node.Uplink, services: table.Services, buckets: table.AssignBuckets(health)}
	for _, proxy := range table.Proxies {
		rules.proxies = append(rules.proxies, peer{proxy.Address.Addr()})
		if health[proxy.Name] != flowtable.Dead {
			rules.liveProxies = append(rules.liveProxies, peer{proxy.Address.Addr()})
		}
	}
	if err := rules.installRules(s.tunnel); err != nil {
		return err
	}
	if err := s.enableForwarding(table.Services); err != nil {
		return err
	}
	s.installed.Store(&installation{table: table, health: health, buckets: rules.buckets})
	slog.Info("installed the flow table", "version", table.Version, "health", health)
	return nil
}

// enableForwarding must follow the rules that restrict forwarding.
func (s *flowSwitch) enableForwarding(services []config.Service) error {
	sysctls := s.tunnel.getSysctls()
	sysctls["ipv4/ip_forward"] = "1"
	// At the default of 120 s, closed scans would fill most of the conntrack table.
	sysctls["netfilter/nf_conntrack_tcp_timeout_time_wait"] = "10"
	if slices.ContainsFunc(services, func(service config.Service) bool { return service.Addresses.First.Is6() }) {
		sysctls["ipv6/conf/all/forwarding"] = "1"
	}
	return namespace.WriteSysctls(sysctls)
}
