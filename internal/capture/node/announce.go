package node

import (
	"context"
	"slices"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
)

// announcer keeps peers on CopyCount other machines informed about a growing set of batches.
type announcer struct {
	node      *Node
	operation transport.Operation
	// changeIndex is as in transport.Request.
	changeIndex uint16
	// announced holds the batches that the peers with these incarnations have received.
	announced    record.BatchSet
	incarnations []uint64
}

// announceBatches names the node's new and released batches to its peers. One of those
// holds no copy, so its manifest outlives the loss or the removal of both holders.
func (n *Node) announceBatches(ctx context.Context) {
	stored, released := announcer{node: n, operation: transport.OperationStatus}, releaseAnnouncer{}
	for sleep.For(ctx, 2*n.options.RepairInterval) {
		stored.sendChanges(ctx, n.store.GetInventory())
		released.sendReleases(ctx, n)
	}
}

// sendChanges returns the number of machines that are known to have received all of batches.
func (a *announcer) sendChanges(ctx context.Context, batches record.BatchSet) (machineCount int) {
	previous := a.incarnations
	a.incarnations = a.sendAnnouncement(ctx, batches.Subtract(a.announced))
	if !a.announced.IsEmpty() && !slices.Equal(a.incarnations, previous) {
		a.announced = record.BatchSet{}
		return 0
	}
	a.announced = batches
	return len(a.incarnations)
}

// sendAnnouncement returns the incarnations of the peers that have received batches and
// are not retiring.
func (a *announcer) sendAnnouncement(ctx context.Context, batches record.BatchSet) (incarnations []uint64) {
	request := transport.Request{Operation: a.operation, Batches: batches, ChangeIndex: a.changeIndex, AcceptanceTime: a.node.auditor.getAcceptanceTime()}
	machines := []string{a.node.options.Self.Machine}
	for _, peer := range a.node.listPeers() {
		if len(incarnations) == replica.CopyCount || slices.Contains(machines, peer.Machine) {
			continue
		}
		status, err := transport.RequestStatus(ctx, a.node.clientTLS, peer, request)
		if err == nil && !status.Retiring && !status.HasFailedDisk {
			machines, incarnations = append(machines, peer.Machine), append(incarnations, status.Incarnation)
		}
	}
	return incarnations
}
