package node

import (
	"context"
	"slices"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/segment"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
)

// stragglerTimeout is how long after the first peer's reply the copies on the others stop counting.
const stragglerTimeout = 100 * time.Millisecond

// serveReplication repairs the batches of scope at once. The repairer would first wait
// for a restart of their other holder, and then copy all that it shared with that node.
func (n *Node) serveReplication(ctx context.Context, conn *transport.Conn, scope record.Scope) error {
	result := n.takeUrgentCensus(n.store.LocateSessions(scope))
	if !result.missing.IsEmpty() {
		var missing record.BatchSet
		query := segment.Query{Filter: record.Filter{Scope: scope}, Include: result.missing}
		if err := n.store.Scan(ctx, query, segment.Visitor{VisitEntry: func(entry segment.Entry) error { missing.Add(entry.Batch.ID()); return nil }}); err != nil {
			return err
		}
		result.missing = missing
		n.restoreCopies(ctx, result)
		result = n.takeUrgentCensus(missing)
	}
	if result.missing.IsEmpty() && !n.getStatus().CaughtUp {
		return transport.ErrCatchingUp
	}
	return conn.SendJSON(result.missing.IsEmpty())
}

// takeUrgentCensus is takeCensus of the nearest peers, without waiting for silent ones.
func (n *Node) takeUrgentCensus(batches record.BatchSet) census {
	result := census{heldByMachine: map[string]record.BatchSet{n.options.Self.Machine: batches}, missing: batches}
	if batches.IsEmpty() {
		return result
	}
	peers := slices.DeleteFunc(n.listPeers(), func(peer config.Node) bool { return peer.Machine == n.options.Self.Machine })
	peers = peers[:min(len(peers), 2*replica.SubsetSize)]
	replies := make(chan transport.StatusReply, len(peers))
	for _, peer := range peers {
		go func() { replies <- n.statuses.CollectStatuses([]config.Node{peer}, batches)[0] }()
	}
	var timeout <-chan time.Time
	for remainingCount := len(peers); remainingCount > 0 && !result.missing.IsEmpty(); remainingCount-- {
		select {
		case <-timeout:
			return result
		case reply := <-replies:
			if reply.Err != nil || reply.HasFailedDisk {
				continue
			}
			if result.addReply(reply); timeout == nil && acceptsCopies(reply) {
				timeout = time.After(stragglerTimeout)
			}
		}
	}
	return result
}
