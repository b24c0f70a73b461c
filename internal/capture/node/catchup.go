package node

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// trackCatchUp maintains transport.Status.CaughtUp.
//
// A node cannot tell an old or empty disk from a current one. After a start,
// and after it finds damage, it therefore waits until no other node can still
// rely on a copy that it has lost. It does the same for a removed node, which
// readers no longer count as missing.
func (n *Node) trackCatchUp(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, n.options.RepairInterval) {
		if lossCount := n.countLosses(); !n.getStatus().CaughtUp && n.hasAdoptedArchive() && n.awaitCleanPasses(ctx) && n.auditBatches(ctx) {
			n.caughtUpLossCount.Store(&lossCount)
			slog.Info("caught up with the other capture nodes")
		}
	}
}

// countLosses grows with each event after which a batch may lack a copy.
func (n *Node) countLosses() uint64 { return n.store.GetStatus().CorruptCount + n.removalCount.Load() }

// describeCatchUp says what a node that has not caught up is waiting for.
func (n *Node) describeCatchUp() string {
	if names := n.unreachablePeers.Load(); names != nil && len(*names) > 0 {
		return fmt.Sprintf("it cannot compare its disk with %q; start them, or delete destroyed nodes from the deployment and run `decoysplice config apply`", *names)
	}
	if !n.hasAdoptedArchive() {
		return "it has not read the archive's indexes"
	}
	return "repair has not confirmed two copies of each batch"
}

// awaitCleanPasses waits until each peer is empty, or has had a clean repair
// pass that started after the call. It returns false if ctx ends first.
//
// An unreachable peer is never skipped: it may hold the only copy of a batch
// that this node has lost, and no third node would know of that batch.
func (n *Node) awaitCleanPasses(ctx context.Context) bool {
	firstSeen := make(map[config.Node]transport.Status)
	confirmed := make(map[config.Node]bool)
	n.auditor.requestAudit()
	for running := true; running; running = sleep.For(ctx, n.options.RepairInterval/4) {
		waiting := slices.DeleteFunc(n.listPeers(), func(peer config.Node) bool { return confirmed[peer] })
		remainingCount := len(waiting)
		var unreachable []string
		for _, reply := range n.statuses.CollectStatuses(waiting, record.BatchSet{}) {
			if reply.Err != nil {
				unreachable = append(unreachable, reply.Node.Name)
				continue
			}
			n.auditor.mergeAcceptance(reply.AcceptanceTime)
			if reply.IsAdopting { // Its repair passes do not cover its archived batches yet.
				delete(firstSeen, reply.Node)
				continue
			}
			if firstSeen[reply.Node].Incarnation != reply.Incarnation {
				// The peer may know of batches whose last copy this node has lost.
				if _, err := transport.RequestStatus(ctx, n.clientTLS, reply.Node, transport.Request{Operation: transport.OperationAudit}); err != nil {
					continue
				}
				firstSeen[reply.Node] = reply.Status
			}
			if reply.BatchCount == 0 || reply.CleanPass > firstSeen[reply.Node].StartedPass {
				confirmed[reply.Node] = true
				remainingCount--
			}
		}
		if n.unreachablePeers.Store(&unreachable); remainingCount == 0 {
			return true
		}
	}
	return false
}
