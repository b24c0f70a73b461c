package proxy

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"decoysplice/internal/base/failpoint"
	"decoysplice/internal/base/hrtimer"
	"decoysplice/internal/base/netio"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/gate"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/splice"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/link"
	"decoysplice/internal/link/witness"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/node/proxy/privilege"
	"decoysplice/internal/node/proxy/slotarchive"
	"decoysplice/internal/persona"
)

// Run runs the proxy node until ctx ends.
func Run(ctx context.Context, node config.Node, credentials *pki.Credentials, member *control.Member, nodeMonitor *monitor.Monitor) error {
	state := member.GetState()
	initial, err := loadSettings(state, nil)
	if err != nil {
		return err
	}
	s := &server{node: node, member: member, startTime: time.Now()}
	s.settings.Store(initial)
	if s.identities, err = persona.OpenExistingIdentities(state.Deployment.IdentityDirectory); err != nil {
		return err
	}
	s.identities.WarmAtStart(ctx, initial.deployment.ListKeyedServices(initial.findPersona))
	if s.scheduler, err = hrtimer.NewScheduler(); err != nil {
		return err
	}
	defer s.scheduler.Close()
	// Listening first keeps a second process from touching the kernel state.
	callListener, err := net.Listen("tcp", node.Address.String())
	if err != nil {
		return fmt.Errorf("listen for calls: %w", err)
	}
	defer callListener.Close()
	callListener = tls.NewListener(netio.WrapListener(callListener), credentials.ServerConfig(pki.RoleSwitch, pki.RoleProxy, pki.RoleOperator, pki.RoleAnalyst))
	waitForTakeover(ctx)
	if err := gate.BlockDevice(steer.TunnelName); err != nil {
		return err
	}
	endpoint, err := steer.SetUpProxy(state.Deployment, node)
	if err != nil {
		return err
	}
	s.steering.endpoint = endpoint
	if s.gate, err = gate.Open(state.Deployment.Sessions.AckGate, steer.ReplyRoute); err != nil {
		return err
	}
	defer s.gate.Close()
	slog.Info("the ACK gate is installed", "filter", s.gate.GetMode())
	if state.Deployment.Sessions.PacketSplice {
		if s.splicer, err = splice.Open(steer.ReplyRoute); err != nil {
			return err
		}
		defer s.splicer.Close()
	}
	if err := dropPrivileges(state.Deployment, node); err != nil {
		return err
	}
	placed := findPlacement(state.Deployment, node)
	s.placement.Store(&placed)
	s.capture = writer.New(writer.Options{Machine: node.Machine, Position: float64(placed.IndexInCell) / float64(max(placed.CountInCell, 1)), TLS: credentials.ClientConfig(pki.RoleCapture)})
	defer s.closeCapture()
	s.decoys = pool.New(pool.Options{
		Machine: node.Machine, GracePeriod: state.Deployment.Sessions.LeaseGracePeriod, TLS: credentials.ClientConfig(pki.RoleAgent),
		FailoverTimeout:  state.Deployment.Sessions.FailoverTimeout,
		HandleArchiveJob: func(job link.ArchiveJob) { s.archiver.StartJob(job) },
	})
	defer s.decoys.Close()
	// A session that writes during the stop needs its visit's owners before it can move.
	visitsContext, stopVisits := context.WithCancel(context.WithoutCancel(ctx))
	defer stopVisits()
	s.startVisits(visitsContext, credentials)
	s.visits.GetMachine = s.getNodeMachine
	s.registerMetrics(nodeMonitor)
	nodeMonitor.AddGauge("visit_former_owners", "Earlier sets of owners that logins still need.", func() float64 { return float64(s.visits.CountFormerOwners()) })
	s.archiver = slotarchive.NewArchiver(visitsContext, s.visits, s.decoys, s.metrics.archives.Increment)

	group, ctx := errgroup.WithContext(ctx)
	mux := s.newOperatorMux()
	defer s.startMoves(ctx, credentials, mux, nodeMonitor)()
	member.Watch(func(state control.State) {
		if err := s.applyState(ctx, state, endpoint); err != nil {
			member.RejectState(state, err)
		}
	})
	s.handleSwitchCalls(mux)
	defer witness.Start(ctx, mux, node, member, nodeMonitor)()
	group.Go(func() error { return rpc.Serve(ctx, callListener, mux) })
	group.Go(func() error { s.repairVisits(ctx); return nil })
	group.Go(func() error { s.maintainKernelState(ctx); return nil })
	go s.measureCPU(ctx)
	go s.measureLogLatency(ctx)
	// The call fails only when ctx ends.
	go func() { _ = s.recordLoss(ctx, steer.Loss{Proxy: node.Name, Time: s.startTime}) }()
	probeContext, stopProbes := context.WithCancel(context.Background())
	defer stopProbes()
	go endpoint.ServeProbes(probeContext, s.getProbeStatus)
	s.serve(ctx, endpoint)
	s.moves.sessions.Wait()
	failpoint.Reach("before-stop", node.Name)
	return group.Wait()
}

// dropPrivileges precedes the first byte from an attacker. CAP_NET_ADMIN stays
// to maintain the kernel's network state and for TCP_REPAIR, and
// CAP_NET_BIND_SERVICE to restore the sockets of other proxies.
func dropPrivileges(deployment *config.Deployment, node config.Node) error {
	if err := os.MkdirAll(node.Directory, 0o700); err != nil {
		return err
	}
	return privilege.Restrict(privilege.Policy{
		Capabilities:        []int{unix.CAP_NET_ADMIN, unix.CAP_NET_BIND_SERVICE},
		ReadablePaths:       slices.AppendSeq(slices.Clone(deployment.Fields), maps.Values(deployment.Personas)),
		WritableDirectories: []string{node.Directory, deployment.IdentityDirectory},
		SysctlDirectory:     namespace.SysctlDirectory,
	})
}

func (s *server) applyState(ctx context.Context, state control.State, endpoint *steer.Endpoint) error {
	loaded, err := loadSettings(state, s.settings.Load())
	if err != nil {
		return err
	}
	if err := endpoint.Apply(state.Deployment); err != nil {
		return err
	}
	s.settings.Store(loaded)
	s.moves.isDrained.Store(slices.Contains(state.Drained, s.node.Name))
	placed := findPlacement(state.Deployment, s.node)
	s.placement.Store(&placed)
	s.standbys.Configure(buildStandbySettings(placed, s.node))
	s.capture.SetNodes(placed.cell.Captures)
	s.decoys.SetAgents(state.Deployment.Agents, placed.Position)
	s.setVisitOwners(state)
	s.steering.lag.setAppliedVersion(state.Version)
	go func() {
		if err := s.identities.Warm(ctx, loaded.deployment.ListKeyedServices(loaded.findPersona), 1); err != nil && ctx.Err() == nil {
			slog.Error("host keys were not prepared", "error", err)
		}
	}()
	return nil
}

// closeCapture saves the records that no reply has waited for.
func (s *server) closeCapture() {
	const flushTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	if err := s.capture.Flush(ctx); err != nil {
		slog.Error("the last records are not durable", "error", err)
	}
	s.capture.Close()
}
