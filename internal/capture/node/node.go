// Package node is the capture role. It serves a store to writers and readers,
// and keeps each stored batch on two machines, with no coordinator.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/arbiter"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

const (
	defaultScrubMiBPerSecond = 8
	defaultRepairInterval    = time.Second
	defaultScrubInterval     = time.Hour
	defaultStorageInterval   = 10 * time.Second
	throttleBurst            = 256 << 10
)

// Options configures a Node.
type Options struct {
	Self config.Capture
	// Nodes lists all capture nodes.
	Nodes []config.Capture
	// Controllers keep the receipts of a sole cell.
	Controllers []config.Controller
	Credentials *pki.Credentials
	Volume      store.Volume
	// These intervals separate passes. Zero selects the default.
	RepairInterval, ScrubInterval, StorageInterval time.Duration
	// SealInterval is as in store.Options.
	SealInterval time.Duration
}

// Node is a running capture node.
type Node struct {
	options              Options
	store                *store.Store
	serverTLS, clientTLS *tls.Config
	statuses             *transport.StatusClient // set by Serve
	incarnation          uint64
	auditor              auditor
	arbiter              *arbiter.Server
	// ring has the nodes of the cell, which share its batches. allNodes share the archive.
	ring, allNodes   atomic.Pointer[replica.Ring]
	receiptKeepers   atomic.Pointer[[]*receiptKeeper]
	controllers      atomic.Pointer[[]config.Controller]
	controllerClient *rpc.Client
	// storage is nil before SetStorage, and adopted before the first adoption.
	storage             atomic.Pointer[storageSettings]
	adopted             atomic.Pointer[assignment]
	storageFailureCount atomic.Uint64
	// storageErr is the last error of SetStorage.
	storageErr atomic.Pointer[error]
	// limits is the node's own entry in the latest list.
	limits atomic.Pointer[config.Capture]
	// failedAdoption holds the settings of the last adoption if that has failed.
	failedAdoption atomic.Pointer[storageSettings]
	// These hold a token while a pass is due before its interval ends.
	adoptionRequests, scrubRequests, cellObjectRequests chan struct{}
	censusWarnings                                      rate.Sometimes
	pendingRetirementCount                              atomic.Int32

	// removalCount counts the calls of SetNodes that removed a node.
	removalCount atomic.Uint64
	// caughtUpLossCount is the result of countLosses when the last completed
	// catch-up began. It is nil before the first.
	caughtUpLossCount atomic.Pointer[uint64]
	// unreachablePeers names those for which the catch-up is waiting.
	unreachablePeers atomic.Pointer[[]string]
	// These are as in transport.Status.
	drained                                      atomic.Bool
	startedPass, cleanPass, underReplicatedCount atomic.Uint64
}

// Open recovers the node's store. The caller must call Serve, which closes it.
func Open(options Options) (*Node, error) {
	options.RepairInterval = cmp.Or(options.RepairInterval, defaultRepairInterval)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, defaultScrubInterval)
	options.StorageInterval = cmp.Or(options.StorageInterval, defaultStorageInterval)
	manifest, err := store.LoadManifest(options.Volume)
	if err != nil {
		return nil, err
	}
	opened, err := store.Open(store.Options{
		Volume:            options.Volume,
		Node:              options.Self.Name,
		Machine:           options.Self.Machine,
		SealInterval:      options.SealInterval,
		SlowdownFreeBytes: int64(options.Self.SlowdownFreeMiB) << 20,
	})
	if err != nil {
		return nil, err
	}
	n := &Node{
		options:            options,
		store:              opened,
		serverTLS:          options.Credentials.ServerConfig(listClientRoles()...),
		clientTLS:          options.Credentials.ClientConfig(pki.RoleCapture),
		controllerClient:   rpc.NewClient(options.Credentials.ClientConfig(pki.RoleController)),
		censusWarnings:     rate.Sometimes{Interval: warningInterval},
		adoptionRequests:   make(chan struct{}, 1),
		cellObjectRequests: make(chan struct{}, 1),
		scrubRequests:      make(chan struct{}, 1),
		arbiter:            arbiter.NewServer(),
		incarnation:        rand.Uint64(),
		auditor:            auditor{requests: make(chan struct{}, 1), manifest: manifest, isSaved: true},
	}
	n.auditor.manifest.Expected.AddSet(opened.GetInventory())
	n.auditor.requestAudit()
	n.limits.Store(&options.Self)
	n.controllers.Store(&options.Controllers)
	n.SetNodes(options.Nodes)
	return n, nil
}

// SetNodes replaces the list of all capture nodes, and the node's own limits.
func (n *Node) SetNodes(nodes []config.Capture) {
	if self, err := config.Find(nodes, n.options.Self.Name); err == nil {
		n.limits.Store(&self)
		n.store.SetSlowdownFreeBytes(int64(self.SlowdownFreeMiB) << 20)
	}
	all := replica.NewRing(nodes)
	n.ring.Store(new(slices.DeleteFunc(slices.Clone(all), func(listed config.Node) bool { return listed.Cell != n.limits.Load().Cell })))
	isListed := func(previous config.Node) bool {
		return slices.ContainsFunc(all, func(listed config.Node) bool { return listed.Name == previous.Name })
	}
	if previous := n.allNodes.Swap(&all); previous != nil {
		if removed := slices.DeleteFunc(slices.Clone(*previous), isListed); len(removed) > 0 {
			n.dropReceipts(removed)
			n.removalCount.Add(1)
			n.auditor.requestAudit()
		}
	}
	n.updateReceiptKeepers()
	sendWakeup(n.adoptionRequests)
}

// Serve runs the node on listener until ctx ends, and then closes both.
func (n *Node) Serve(ctx context.Context, listener net.Listener) {
	defer n.store.Close()
	defer n.controllerClient.Close()
	n.statuses = transport.NewStatusClient(ctx, n.clientTLS)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { newRepairer(n).run(ctx) })
	goroutines.Go(func() { n.trackCatchUp(ctx) })
	goroutines.Go(func() { n.announceBatches(ctx) })
	goroutines.Go(func() { n.sendReceiptsPeriodically(ctx) })
	goroutines.Go(func() { n.runAudits(ctx) })
	goroutines.Go(func() { n.revokeReleasesPeriodically(ctx) })
	goroutines.Go(func() { n.saveManifestPeriodically(ctx) })
	goroutines.Go(func() { n.scrubPeriodically(ctx) })
	goroutines.Go(func() { n.recheckDamagedPeriodically(ctx) })
	goroutines.Go(func() { n.checkSegmentsPeriodically(ctx) })
	goroutines.Go(func() { n.probeVolumePeriodically(ctx) })
	goroutines.Go(func() { n.maintainPeriodically(ctx) })
	goroutines.Go(func() { n.adoptArchivePeriodically(ctx) })
	goroutines.Go(func() { n.writeCellObjectsPeriodically(ctx) })
	goroutines.Go(func() { n.warnAboutSpace(ctx) })
	goroutines.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	n.acceptConnections(ctx, listener)
}

func (n *Node) getStatus() transport.Status {
	isRetirementPending := n.pendingRetirementCount.Load() > 0 // It ends after Retiring is set.
	stored, caughtUpLossCount := n.store.GetStatus(), n.caughtUpLossCount.Load()
	return transport.Status{
		Incarnation:          n.incarnation + stored.RetentionIncreaseCount,
		CaughtUp:             caughtUpLossCount != nil && *caughtUpLossCount == n.countLosses() && n.hasAdoptedArchive(),
		IsAdopting:           !n.hasAdoptedArchive(),
		RecoveryAge:          n.store.GetRecoveryAge(),
		HasFailedDisk:        n.store.CheckVolume() != nil,
		IsRetirementPending:  isRetirementPending,
		LostCount:            n.auditor.countLost(),
		AcceptanceTime:       n.auditor.getAcceptanceTime(),
		Retiring:             stored.Retiring,
		Drained:              n.drained.Load(),
		StartedPass:          n.startedPass.Load(),
		CleanPass:            n.cleanPass.Load(),
		BatchCount:           stored.BatchCount,
		UnderReplicatedCount: n.underReplicatedCount.Load(),
		CorruptCount:         stored.CorruptCount,
		StoredBytes:          stored.StoredBytes,
		FreeBytes:            stored.FreeBytes,
		Pressure:             n.store.GetPressure(),
	}
}

func (n *Node) listPeers() []config.Node { return n.ring.Load().ListPeers(n.options.Self.Name) }

func (n *Node) listArchivePeers() []config.Node {
	return n.allNodes.Load().ListPeers(n.options.Self.Name)
}

func sendWakeup(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// awaitWakeup waits for a token or for timeout. It returns false if ctx has ended.
func awaitWakeup(ctx context.Context, requests <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-requests:
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// newThrottle returns a function that blocks to keep the bytes that it is
// told about within the current result of getMiBPerSecond.
func newThrottle(ctx context.Context, getMiBPerSecond func() uint32) func(byteCount int) error {
	limiter := rate.NewLimiter(rate.Inf, throttleBurst)
	return func(byteCount int) error {
		limiter.SetLimit(rate.Limit(int64(getMiBPerSecond()) << 20))
		for ; byteCount > 0; byteCount -= throttleBurst {
			if err := limiter.WaitN(ctx, min(byteCount, throttleBurst)); err != nil {
				return err
			}
		}
		return nil
	}
}
