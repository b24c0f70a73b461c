package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// A receipt names some of a node's latest batches. Nodes of other cells keep it, or else controllers, so that
// the loss or the rollback of all disks of a cell is detected.

const (
	receiptRangeLimit = 16
	receiptTimeout    = 3 * time.Second
)

// receiptKeeper is a node of another cell, or a controller.
type receiptKeeper struct {
	config.Node
	// fetch runs the first request.
	fetch sync.Once
	// mutex is held during a request, and guards the rest.
	mutex sync.Mutex
	// isFetched is set once the manifest has the keeper's receipt.
	isFetched bool
	// covered holds the batches that are not newer than the keeper's receipt.
	covered record.BatchSet
}

// updateReceiptKeepers follows a change of the nodes.
func (n *Node) updateReceiptKeepers() {
	var previous, keepers []*receiptKeeper
	if loaded := n.receiptKeepers.Load(); loaded != nil {
		previous = *loaded
	}
	candidates := slices.DeleteFunc(slices.Clone(n.listArchivePeers()), func(peer config.Node) bool { return peer.Cell == n.limits.Load().Cell })
	if len(candidates) == 0 {
		for _, controller := range *n.controllers.Load() {
			candidates = append(candidates, controller.Node)
		}
		// One on the node's own machine comes last.
		slices.SortStableFunc(candidates, func(a, b config.Node) int {
			isLocal := map[string]int{n.options.Self.Machine: 1}
			return isLocal[a.Machine] - isLocal[b.Machine]
		})
	}
	for _, peer := range candidates {
		sharesMachine := func(keeper *receiptKeeper) bool { return keeper.Machine == peer.Machine }
		if len(keepers) == replica.CopyCount || slices.ContainsFunc(keepers, sharesMachine) {
			continue
		}
		keeper := &receiptKeeper{Node: peer}
		if index := slices.IndexFunc(previous, func(known *receiptKeeper) bool { return known.Node == peer }); index >= 0 {
			keeper = previous[index]
		}
		keepers = append(keepers, keeper)
	}
	n.receiptKeepers.Store(&keepers)
}

// SetControllers replaces Options.Controllers. It must not overlap with SetNodes.
func (n *Node) SetControllers(controllers []config.Controller) {
	n.controllers.Store(&controllers)
	n.updateReceiptKeepers()
}

func (n *Node) runOnReceiptKeepers(run func(*receiptKeeper)) {
	var requests sync.WaitGroup
	for _, keeper := range *n.receiptKeepers.Load() {
		requests.Go(func() { run(keeper) })
	}
	requests.Wait()
}

func (n *Node) sendReceiptsPeriodically(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = sleep.For(ctx, 2*n.options.RepairInterval) {
		n.fetchReceipts(ctx)
		n.runOnReceiptKeepers(func(keeper *receiptKeeper) { n.exchangeReceipt(ctx, keeper) })
	}
}

// fetchReceipts precedes an audit. It waits for each keeper once, so that the cell needs no other.
func (n *Node) fetchReceipts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	n.runOnReceiptKeepers(func(keeper *receiptKeeper) { keeper.fetch.Do(func() { n.exchangeReceipt(ctx, keeper) }) })
}

// exchangeReceipt replaces the keeper's receipt only after the manifest has it.
func (n *Node) exchangeReceipt(ctx context.Context, keeper *receiptKeeper) {
	keeper.mutex.Lock()
	defer keeper.mutex.Unlock()
	var next record.BatchSet
	inventory := n.store.GetInventory()
	if keeper.isFetched {
		next = inventory.Subtract(keeper.covered).SplitPages(receiptRangeLimit)[0]
	}
	receipt, err := n.requestReceipt(ctx, keeper.Node, next)
	switch {
	case err != nil:
	case receipt.IsEmpty():
		keeper.isFetched, keeper.covered = true, record.BatchSet{}
	case keeper.isFetched:
		keeper.covered = inventory
	default:
		n.auditor.updateManifest(func(manifest *store.Manifest) { manifest.Expected.AddSet(receipt) })
		n.auditor.requestAudit()
		keeper.isFetched, keeper.covered = n.saveManifest() == nil, inventory
	}
}

func (n *Node) requestReceipt(ctx context.Context, keeper config.Node, next record.BatchSet) (record.BatchSet, error) {
	if keeper.Role == pki.RoleController {
		ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
		defer cancel()
		return transport.ExchangeReceipt.Call(ctx, n.controllerClient, keeper.Address.String(), next)
	}
	status, err := transport.RequestStatus(ctx, n.clientTLS, keeper, transport.Request{Operation: transport.OperationExchangeReceipt, Batches: next})
	return status.Receipt, err
}

// keepReceipt returns the receipt of the named node, which next replaces unless it is empty.
func (n *Node) keepReceipt(nodeName string, next record.BatchSet) record.BatchSet {
	a := &n.auditor
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !next.IsEmpty() {
		receipts := maps.Collect(maps.All(a.manifest.Receipts))
		receipts[nodeName] = next.SplitPages(receiptRangeLimit)[0]
		a.manifest.Receipts, a.isSaved = receipts, false
	}
	return a.manifest.Receipts[nodeName]
}

// dropReceipts gives up the log of removed nodes.
func (n *Node) dropReceipts(removed []config.Node) {
	n.auditor.updateManifest(func(manifest *store.Manifest) {
		manifest.Receipts = maps.Clone(manifest.Receipts)
		for _, node := range removed {
			delete(manifest.Receipts, node.Name)
		}
	})
}
