package node

import (
	"context"
	"slices"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
)

// announceBatches names the node's new batches to peers on CopyCount other machines.
// One of those holds no copy, so its manifest outlives the loss of both.
func (n *Node) announceBatches(ctx context.Context) {
	var announced record.BatchSet
	var incarnations []uint64
	for sleep.For(ctx, 2*n.options.RepairInterval) {
		inventory := n.store.GetInventory()
		current := n.sendAnnouncement(ctx, inventory.Subtract(announced))
		if announced.IsEmpty() || slices.Equal(current, incarnations) {
			announced = inventory
		} else {
			announced = record.BatchSet{}
		}
		incarnations = current
	}
}

// sendAnnouncement returns the incarnations of the peers that have received batches.
func (n *Node) sendAnnouncement(ctx context.Context, batches record.BatchSet) (incarnations []uint64) {
	machines := []string{n.options.Self.Machine}
	for _, peer := range n.listPeers() {
		if len(incarnations) == replica.CopyCount || slices.Contains(machines, peer.Machine) {
			continue
		}
		status, err := transport.RequestStatus(ctx, n.clientTLS, peer, transport.Request{Operation: transport.OperationStatus, Batches: batches})
		if err == nil {
			machines, incarnations = append(machines, peer.Machine), append(incarnations, status.Incarnation)
		}
	}
	return incarnations
}
