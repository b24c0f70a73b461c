package node

import (
	"context"
	"log/slog"
	"slices"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/config"
	"decoysplice/internal/sleep"
)

// trackCatchUp maintains transport.Status.CaughtUp.
//
// A node cannot tell an old or empty disk from a current one. After a start,
// and after it finds damage, it therefore waits until no other node can still
// rely on a copy that it has lost.
func (n *Node) trackCatchUp(ctx context.Context) {
	for running := true; running; running = sleep.For(ctx, n.options.RepairInterval) {
		if status := n.getStatus(); !status.CaughtUp && n.hasAdoptedArchive() && n.awaitCleanPasses(ctx) {
			n.caughtUpCorruptCount.Store(&status.CorruptCount)
			slog.Info("caught up with the other capture nodes")
		}
	}
}

// awaitCleanPasses waits until each peer is empty, or has had a clean repair
// pass that started after the call. It returns false if ctx ends first.
func (n *Node) awaitCleanPasses(ctx context.Context) bool {
	firstSeen := make(map[config.Node]transport.Status)
	confirmed := make(map[config.Node]bool)
	for running := true; running; running = sleep.For(ctx, n.options.RepairInterval/4) {
		waiting := slices.DeleteFunc(n.listPeers(), func(peer config.Node) bool { return confirmed[peer] })
		remainingCount := len(waiting)
		for _, reply := range transport.CollectStatuses(ctx, n.clientTLS, waiting, record.BatchSet{}) {
			if reply.Err != nil {
				continue
			}
			if firstSeen[reply.Node].Incarnation != reply.Incarnation {
				firstSeen[reply.Node] = reply.Status
			}
			if reply.BatchCount == 0 || reply.CleanPass > firstSeen[reply.Node].StartedPass {
				confirmed[reply.Node] = true
				remainingCount--
			}
		}
		if remainingCount == 0 {
			return true
		}
	}
	return false
}
