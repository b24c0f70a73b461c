package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
)

// A node with an empty or old disk gets the log from its peers also while no controller
// answers, so it takes their revocations. They are unsigned, and therefore
// last only until the process ends.

const (
	// firstRoundTimeout is the wait for all peers at the node's start.
	firstRoundTimeout = 400 * time.Millisecond
	// revocationTimeout bounds the first read if none has answered by then.
	revocationTimeout = 3 * time.Second
)

type peerRevocations struct {
	// isReceived is set once a peer has sent its own, and retry runs waitForRevocations.
	isReceived atomic.Bool
	retry      sync.Once
	// firstRound is closed at the end of collectRevocations.
	firstRound chan struct{}
}

func (n *Node) collectRevocations(ctx context.Context) {
	defer close(n.revocations.firstRound)
	ctx, cancel := context.WithTimeout(ctx, firstRoundTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, peer := range n.listPeers() {
		copies.Go(func() { _ = n.copyRevocations(ctx, peer) }) // The catch-up asks again.
	}
	copies.Wait()
}

func (n *Node) copyRevocations(ctx context.Context, peer config.Node) error {
	status, err := transport.RequestStatus(ctx, n.clientTLS, peer, transport.Request{Operation: transport.OperationStatus, ListsRevocations: true})
	if err == nil {
		n.adoptRevocations(peer, status.Revocations)
	}
	return err
}

func (n *Node) adoptRevocations(peer config.Node, revocations pki.Revocations) {
	if err := revocations.Validate(time.Now()); err != nil {
		slog.Warn("ignoring the revocations of a peer", "peer", peer.Name, "error", err)
		return
	}
	n.options.Credentials.AddRevocations(revocations)
	n.revocations.isReceived.Store(true)
}

// authorizeScan checks the caller's certificate again, after the peers that run have answered.
func (n *Node) authorizeScan(ctx context.Context, conn *transport.Conn) error {
	<-n.revocations.firstRound
	n.revocations.retry.Do(func() { n.waitForRevocations(ctx) })
	return n.options.Credentials.CheckRevocation(conn.ConnectionState().PeerCertificates[0])
}

// waitForRevocations returns when one peer has answered, when all have failed, or after revocationTimeout.
func (n *Node) waitForRevocations(ctx context.Context) {
	if n.revocations.isReceived.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	var copies sync.WaitGroup
	for _, peer := range n.listPeers() {
		copies.Go(func() {
			if n.copyRevocations(ctx, peer) == nil {
				cancel()
			}
		})
	}
	copies.Wait()
}
