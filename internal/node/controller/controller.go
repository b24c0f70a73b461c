// Package controller is the server side of the control plane. Each controller
// embeds one etcd member, stores the settings and the members' leases in it, and
// compiles them into the flow table.
//
// etcd has no client port, and its peer port accepts only controller
// certificates. All other roles are limited to the calls in package control.
package controller

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/link/witness"
	"decoysplice/internal/visit"
)

const (
	retryInterval = 100 * time.Millisecond
	// quorumTimeout bounds each etcd request. It covers one election.
	quorumTimeout = 3 * time.Second
)

var errNotReady = fmt.Errorf("%w: the controller has not joined a majority yet", rpc.ErrUnavailable)

type controller struct {
	node        config.Controller
	deployment  *config.Deployment
	credentials *pki.Credentials
	peerClient  *rpc.Client
	store       atomic.Pointer[store] // nil while etcd is not ready
	// etcdAddress is that of etcd's own peer listener, or nil while etcd does not run.
	etcdAddress atomic.Pointer[string]
	isVoting    atomic.Bool
	trustsDisk  bool
	// visits is used if the controller is a witness.
	visits *visit.Directory
	// trustsRevocations serves users although most nodes have not registered.
	trustsRevocations bool
	// startedWithoutMajority is true if etcd has started from this disk, or from none.
	startedWithoutMajority bool
	// learnedControllers is nil until checkFounding fails. It then sets discardsData, for the next start of etcd.
	learnedControllers atomic.Pointer[[]config.Controller]
	discardsData       atomic.Bool
}

// Run runs the controller node until ctx ends. trustsDisk lets it vote with its own
// data although another controller, which may have newer data, does not answer, and serve
// users although most nodes, which may have newer revocations, do not.
func Run(ctx context.Context, deployment *config.Deployment, node config.Controller, credentials *pki.Credentials, metrics *monitor.Monitor, trustsDisk bool) error {
	c := &controller{node: node, credentials: credentials, trustsDisk: trustsDisk, trustsRevocations: trustsDisk, deployment: deployment}
	return c.run(ctx, metrics)
}

func (c *controller) run(ctx context.Context, metrics *monitor.Monitor) error {
	deployment, node, credentials := c.deployment, c.node, c.credentials
	c.peerClient = rpc.NewClient(credentials.ClientConfig(pki.RoleController))
	defer c.peerClient.Close()
	if _, err := c.readInitialSettings(); err != nil && !c.hasData() {
		return err
	}
	credentials.AddRevocations(c.loadPeerRecord().Revocations)
	roles := slices.Concat(control.Poll.Roles, control.GetStatus.Roles, requestAdmission.Roles)
	listener, err := tls.Listen("tcp", node.Address.String(), credentials.ServerConfig(roles...))
	if err != nil {
		return fmt.Errorf("listen for calls: %w", err)
	}
	peerListener, err := net.Listen("tcp", node.PeerAddress().String())
	if err != nil {
		return errors.Join(fmt.Errorf("listen on the peer_port: %w", err), listener.Close())
	}
	metrics.SetReadinessCheck(c.checkReadiness)
	metrics.AddFlag("controller_leader", "1 if this controller leads.", func() bool {
		current := c.store.Load()
		return current != nil && current.server.Leader() == current.server.MemberID()
	})

	mux := http.NewServeMux()
	c.visits = visit.NewDirectory(deployment.ReturnTTL)
	defer c.visits.OpenStore(node.Directory)()
	c.visits.RegisterMetrics(metrics, func() bool {
		current := c.store.Load()
		return current != nil && current.getSnapshot().deployment.IsWitness(node.Name)
	})
	metrics.AddReadinessCheck(c.visits.CheckStore)
	witness.Handle(ctx, mux, c.visits)
	requestAdmission.Handle(mux, c.admitPeer)
	transport.ExchangeReceipt.Handle(mux, c.exchangeReceipt)
	getDiskState.Handle(mux, c.readDiskState)
	handleWhenReady(c, mux, control.Poll, (*store).answerPoll)
	handleWhenReady(c, mux, control.RestoreSettings, (*store).restoreSettings)
	handleWhenReady(c, mux, announceSettings, (*store).handleAnnouncement)
	handleWhenReady(c, mux, control.ApplyChange, (*store).applyChange)
	handleWhenReady(c, mux, control.GetStatus, (*store).getStatus)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return rpc.Serve(ctx, listener, mux) })
	group.Go(func() error { c.servePeers(ctx, peerListener); return nil })
	group.Go(func() error {
		for ctx.Err() == nil {
			if err := c.runMember(ctx); err != nil && ctx.Err() == nil {
				slog.Warn("restarting the etcd member", "error", err)
				sleep.For(ctx, 3*retryInterval)
			}
		}
		return nil
	})
	return group.Wait()
}

// readInitialSettings returns the settings that are stored if etcd holds none.
func (c *controller) readInitialSettings() (control.Settings, error) {
	settings, err := control.ReadSettings(c.deployment)
	settings.Version, settings.Lineage.ID = 1, rand.Text()
	return settings, err
}

func (c *controller) followReturnTTL(ctx context.Context, current *store) {
	for previous := current.getSnapshot(); ctx.Err() == nil; {
		latest := current.getSnapshot()
		c.dropReceipts(previous.deployment, latest.deployment)
		previous = latest
		c.visits.SetReturnTTL(latest.deployment.ReturnTTL)
		c.visits.SetEpoch(latest.settings.GetOwnersEpoch())
		c.visits.SetLimits(latest.deployment.VisitStorage)
		select {
		case <-latest.updated:
		case <-ctx.Done():
		}
	}
}

func (c *controller) checkReadiness() error {
	if current := c.store.Load(); current == nil || current.server.Leader() == 0 {
		return errNotReady
	}
	return nil
}

func handleWhenReady[Request, Response any](c *controller, mux *http.ServeMux, method rpc.Method[Request, Response], handler func(*store, context.Context, string, Request) (Response, error)) {
	method.Handle(mux, func(ctx context.Context, caller string, request Request) (response Response, err error) {
		current := c.store.Load()
		if current == nil {
			return response, errNotReady
		}
		if slices.Contains(method.Roles, pki.RoleOperator) {
			if err := c.authorizeUser(ctx, current); err != nil {
				return response, err
			}
		}
		ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
		defer cancel()
		return handler(current, ctx, caller, request)
	})
}

// runMember runs etcd and the tasks that depend on it until one of them fails.
func (c *controller) runMember(ctx context.Context) error {
	defer c.isVoting.Store(false)
	etcd, err := c.startEtcd(ctx)
	if err != nil {
		return err
	}
	defer etcd.Close()
	// A graceful stop would wait seconds for a successor that may be stopping too.
	defer etcd.Server.HardStop()
	c.etcdAddress.Store(new(etcd.Peers[0].Addr().String()))
	defer c.etcdAddress.Store(nil)
	client := v3client.New(etcd.Server)
	defer client.Close()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-etcd.Err():
			return fmt.Errorf("serve etcd peers: %w", err)
		case <-etcd.Server.StopNotify():
			return errors.New("etcd has stopped")
		}
	})
	group.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case <-etcd.Server.ReadyNotify():
		}
		current := newStore(client, etcd.Server, c.deployment.Path, c, c.credentials)
		current.trustsRevocations = c.trustsRevocations
		current.checkFounding = func(lost control.Settings) error { return c.checkFounding(current, lost) }
		// A read fails if the leader changes, and a new voter's restart could cost the majority.
		const retryLimit = 10
		err := current.initialize(ctx, c.readInitialSettings, c.startedWithoutMajority)
		for retryCount := 0; err != nil && retryCount < retryLimit && sleep.For(ctx, retryInterval); retryCount++ {
			err = current.initialize(ctx, c.readInitialSettings, c.startedWithoutMajority)
		}
		if err != nil {
			return fmt.Errorf("initialize the store: %w", err)
		}
		c.store.Store(current)
		defer c.store.Store(nil)
		slog.Info("controller is ready")
		group.Go(func() error { return current.followChanges(ctx) })
		group.Go(func() error { c.followReturnTTL(ctx, current); return nil })
		group.Go(func() error { c.announceCluster(ctx, current); return nil })
		current.reconcileAsLeader(ctx)
		return nil
	})
	return group.Wait()
}

func markUnavailable(operation string, err error) error {
	return fmt.Errorf("%w: %s, which needs a majority of controllers: %w", rpc.ErrUnavailable, operation, err)
}
