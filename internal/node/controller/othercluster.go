package controller

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/rpc"
)

// An erased controller whose file lists only itself founds a cluster, although the deployment may have grown. A node's
// or the other cluster's settings then tell it of controllers that it has not asked. It discards its data, and asks those.

const announcementInterval = time.Second

var errRejoining = fmt.Errorf("%w: the controller must ask the deployment's other controllers for admission", rpc.ErrUnavailable)

// checkFounding fails, and ends the member's run, unless the start of etcd has considered the controllers of lost.
func (c *controller) checkFounding(s *store, lost control.Settings) error {
	if c.discardsData.Load() {
		return errRejoining
	}
	own := s.getSnapshot().settings.Lineage
	if c.trustsDisk || len(s.server.Cluster().Members()) > 1 || own.ID == "" || own.ID == lost.Lineage.ID || own.RestoredVersion != 0 {
		return nil
	}
	deployment, err := lost.ParseInventory(c.deployment.Path)
	if err != nil {
		return err
	}
	known := c.listKnownControllers()
	isListed := slices.ContainsFunc(deployment.Controllers, func(peer config.Controller) bool { return peer.Name == c.node.Name })
	if !isListed || len(config.MergeControllers(known, deployment.Controllers)) == len(known) {
		return nil
	}
	slog.Warn("the local file lacks controllers of the deployment, so the new cluster is discarded (if they are gone, restart with --trust-disk)")
	c.discardsData.Store(true)
	c.learnedControllers.Store(new(config.MergeControllers(deployment.Controllers, known)))
	s.server.HardStop()
	return errRejoining
}

// announceCluster sends the settings to listed controllers that run another cluster, which no node may ever poll.
func (c *controller) announceCluster(ctx context.Context, s *store) {
	for sleep.For(ctx, announcementInterval) {
		current := s.getSnapshot()
		if s.server.Leader() != s.server.MemberID() {
			continue
		}
		for _, peer := range current.deployment.Controllers {
			callContext, cancel := context.WithTimeout(ctx, quorumTimeout)
			state, err := getDiskState.Call(callContext, c.peerClient, peer.Address.String(), struct{}{})
			if err == nil && state.ClusterID != 0 && state.ClusterID != uint64(s.server.Cluster().ID()) {
				slog.Error("a controller of the deployment runs another cluster", "controller", peer.Name)
				// The next round repeats the call if it has had no effect.
				_, _ = announceSettings.Call(callContext, c.peerClient, peer.Address.String(), current.settings)
			}
			cancel()
		}
	}
}

var announceSettings = rpc.Method[control.Settings, struct{}]{Path: "/v1/announce", Roles: requestAdmission.Roles}

func (s *store) handleAnnouncement(_ context.Context, _ string, announced control.Settings) (struct{}, error) {
	return struct{}{}, s.checkFounding(announced)
}
