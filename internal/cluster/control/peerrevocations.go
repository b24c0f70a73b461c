package control

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// A node cannot tell whether its disk is old. It has all confirmed revocations once a controller with verified
// data has answered. Until then it asks the other nodes, since a majority of them has each such revocation.

const (
	// controllerLeadTime spares the other nodes the calls while the controllers answer.
	controllerLeadTime = 200 * time.Millisecond
	// userHoldTimeout bounds the first round of calls, for which the handshakes of users wait.
	userHoldTimeout = 3 * time.Second
	peerCallLimit   = 32
)

// getRevokingSettings takes the revocations that the caller has. It returns nil unless the called node's
// settings have others, which the caller believes only with a controller's signature.
var getRevokingSettings = rpc.Method[pki.Revocations, *SignedSettings]{Path: "/v1/revoking-settings", Roles: Poll.Roles}

// HandleCalls registers the calls of other nodes in mux, which is that of the node's metrics port.
func (m *Member) HandleCalls(mux *http.ServeMux) {
	getRevokingSettings.Handle(mux, func(_ context.Context, _ string, known pki.Revocations) (*SignedSettings, error) {
		switch state := m.GetState(); {
		case maps.EqualFunc(known.Merge(state.Revocations), known, time.Time.Equal):
			return nil, nil
		case state.signature == nil:
			return nil, errors.New("the node's settings have no signature")
		default:
			return &SignedSettings{Settings: state.Settings, Signature: *state.signature}, nil
		}
	})
}

// collectRevocations ends when credentials have all revocations, or with ctx.
func (m *Member) collectRevocations(ctx context.Context, releaseUsers func()) {
	defer releaseUsers()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		m.credentials.WaitForRevocations(ctx)
		cancel()
	}()
	peers := slices.DeleteFunc(m.GetState().Deployment.ListNodes(), func(node config.Node) bool {
		return node.Role == pki.RoleController || node.Name == m.node.Name
	})
	// This node may have been part of the majority, so half of all nodes besides it must answer.
	missingCount := (len(peers) + 2) / 2
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for interval := controllerLeadTime; sleep.For(ctx, interval); interval = min(2*interval, userHoldTimeout) {
		var mutex sync.Mutex
		var calls errgroup.Group
		var failed []config.Node
		calls.SetLimit(peerCallLimit)
		for _, peer := range peers {
			calls.Go(func() error {
				err := m.copyRevocations(ctx, peer)
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					failed = append(failed, peer)
				} else if missingCount--; missingCount == 0 {
					m.credentials.ConfirmRevocations()
				}
				return nil
			})
		}
		_ = calls.Wait() // No call returns an error.
		releaseUsers()
		peers = failed
	}
}

func (m *Member) copyRevocations(ctx context.Context, peer config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, userHoldTimeout)
	defer cancel()
	client := rpc.NewClient(m.credentials.ClientConfig(peer.Role))
	defer client.Close()
	signed, err := getRevokingSettings.Call(ctx, client, peer.MetricsAddress().String(), m.credentials.ListEnforcedRevocations())
	if err != nil || signed == nil {
		return err
	}
	if err := signed.VerifySignature(m.credentials); err != nil {
		slog.Warn("ignoring the revocations of a node", "peer", peer.Name, "error", err)
		return err
	}
	m.credentials.AddRevocations(signed.Settings.Revocations)
	return nil
}
