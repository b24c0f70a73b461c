package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/store"
	"decoysplice/internal/capture/transport"
)

// releaseExpired adds the store's expired batches to the manifest.
func (n *Node) releaseExpired() {
	expired, restorable := n.store.ListExpired()
	a := &n.auditor
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// The expiry file keeps this change, but a restorable batch may have returned since.
	a.manifest.Releases.AddChange(0, restorable)
	if a.manifest.Releases.ReleaseBatches(expired) {
		a.manifest.Lost, a.isSaved = a.manifest.Lost.Subtract(expired), false
	}
}

func (n *Node) getReleases() record.ReleaseHistory {
	n.releaseExpired()
	n.auditor.mutex.Lock()
	defer n.auditor.mutex.Unlock()
	return n.auditor.manifest.Releases.Clone()
}

// describeBatches sets the fields of status that are subsets of batches.
func (n *Node) describeBatches(status *transport.Status, batches record.BatchSet) {
	status.Held, status.Expired = n.store.SelectHeld(batches), n.store.SelectExpired(batches)
	n.auditor.mutex.Lock()
	releases := n.auditor.manifest.Releases.SelectBatches(batches)
	status.AcceptanceTime = n.auditor.manifest.AcceptanceTime // It must be as recent as the releases.
	n.auditor.mutex.Unlock()
	releases.ReleaseBatches(status.Expired)
	if status.Released = releases.ListReleased(); len(releases) > 1 {
		status.Releases = releases
	}
}

func (a *auditor) mergeReplies(replies []transport.StatusReply) {
	for _, reply := range replies {
		a.mergeAcceptance(reply.AcceptanceTime)
		if !reply.Released.IsEmpty() || len(reply.Releases) > 0 {
			a.updateManifest(func(manifest *store.Manifest) {
				manifest.Releases.AddChange(0, reply.Released)
				manifest.Releases.AddHistory(reply.Releases)
			})
		}
	}
}

func (a *auditor) mergeAcceptance(acceptanceTime time.Time) {
	if acceptanceTime.After(a.getAcceptanceTime()) {
		a.updateManifest(func(manifest *store.Manifest) {
			manifest.AcceptanceTime = slices.MaxFunc([]time.Time{manifest.AcceptanceTime, acceptanceTime}, time.Time.Compare)
		})
	}
}

// sendAcceptance keeps the time from ending with this node's disk: a peer that has learned of the release
// has no loss left to accept. A peer that does not answer gets the time when it catches up.
func (n *Node) sendAcceptance(ctx context.Context) {
	request := transport.Request{Operation: transport.OperationRelease, AcceptanceTime: n.auditor.getAcceptanceTime()}
	if request.AcceptanceTime.IsZero() {
		return
	}
	var requests sync.WaitGroup
	for _, peer := range n.listPeers() {
		requests.Go(func() {
			if _, err := transport.RequestStatus(ctx, n.clientTLS, peer, request); err != nil {
				slog.Warn("a capture node has not received the acceptance of a loss", "peer", peer.Name, "error", err)
			}
		})
	}
	requests.Wait()
}

func (n *Node) saveAcceptance(acceptanceTime time.Time) error {
	if acceptanceTime.IsZero() {
		return nil
	}
	n.auditor.mergeAcceptance(acceptanceTime)
	return n.saveManifest()
}

func (n *Node) addReleaseChange(index int, batches record.BatchSet) error {
	if batches.IsEmpty() {
		return nil
	}
	n.auditor.updateManifest(func(manifest *store.Manifest) { manifest.Releases.AddChange(index, batches) })
	if index%2 == 1 { // The last audit has skipped them.
		n.auditor.requestAudit()
	}
	return n.saveManifest()
}

func (n *Node) revokeReleasesPeriodically(ctx context.Context) {
	for sleep.For(ctx, n.options.StorageInterval) {
		n.revokeReleases()
	}
}

// revokeReleases makes the loss of the node's batches detectable again after a longer retention,
// or a restored disk, has returned them to the log. A batch stays released while it is
// expired at a peer, because that peer would release it again.
func (n *Node) revokeReleases() {
	returned := n.store.SelectServed(n.getReleases().ListReleased())
	for wave := range slices.Chunk(n.listPeers(), 2*replica.SubsetSize) {
		if returned.IsEmpty() {
			return
		}
		for _, reply := range n.statuses.CollectStatuses(wave, returned) {
			if reply.Err != nil || reply.IsAdopting {
				return
			}
			returned = returned.Subtract(reply.Expired)
		}
	}
	if !returned.IsEmpty() {
		n.auditor.updateManifest(func(manifest *store.Manifest) { manifest.Releases.RevokeReleases(returned) })
	}
}

// releaseAnnouncer has an announcer for each element of the node's record.ReleaseHistory.
type releaseAnnouncer []announcer

// sendReleases reports whether another machine is known to have the whole history.
func (r *releaseAnnouncer) sendReleases(ctx context.Context, node *Node) (isReceived bool) {
	isReceived = true
	for index, batches := range node.getReleases() {
		if index == len(*r) {
			*r = append(*r, announcer{node: node, operation: transport.OperationRelease, changeIndex: uint16(index)})
		}
		isReceived = (*r)[index].sendChanges(ctx, batches) > 0 && isReceived
	}
	return isReceived
}
