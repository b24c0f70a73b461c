package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// A node with an empty or old disk gets the log from its peers also while no controller
// answers, so it takes their revocations together with their fences. They are unsigned,
// and therefore last only until the process ends.

// revocationTimeout bounds the first read if no peer has answered within probeTimeout.
const revocationTimeout = 3 * time.Second

func (n *Node) adoptRevocations(peer config.Node, revocations pki.Revocations) {
	if err := revocations.Validate(time.Now()); err != nil {
		slog.Warn("ignoring the revocations of a peer", "peer", peer.Name, "error", err)
		return
	}
	n.options.Credentials.AddRevocations(revocations)
	n.fences.hasRevocations.Store(true)
}

// authorizeScan checks the caller's certificate again, after the peers that run have answered.
func (n *Node) authorizeScan(ctx context.Context, conn *transport.Conn) error {
	<-n.fences.recovered
	n.fences.revocationRetry.Do(func() { n.waitForRevocations(ctx) })
	return n.options.Credentials.CheckRevocation(conn.ConnectionState().PeerCertificates[0])
}

// waitForRevocations returns when one peer has answered, when all have failed, or after revocationTimeout.
func (n *Node) waitForRevocations(ctx context.Context) {
	if n.fences.hasRevocations.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, peer := range n.listPeers() {
		copies.Go(func() {
			if n.copyFences(ctx, peer) == nil {
				cancel()
			}
		})
	}
	copies.Wait()
}
