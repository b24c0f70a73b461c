package controller

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// Raft assumes that no disk goes back in time. To survive one that does, each
// controller records the latest settings version that it has applied, and a change
// is confirmed once a majority has. Without a running majority, controllers compare
// these versions before they vote.
var getDiskState = rpc.Method[struct{}, diskState]{Path: "/v1/disk", Roles: []pki.Role{pki.RoleController}}

type diskState struct {
	// IsVoting is true while the controller's etcd member runs or is about to.
	IsVoting        bool  `json:"is_voting"`
	SettingsVersion int64 `json:"settings_version"`
	// ClusterID is that of the running etcd member, or 0.
	ClusterID uint64 `json:"cluster_id,omitempty"`
}

func (c *controller) getVersionPath() string {
	return filepath.Join(c.getDataDirectory(), "settings-version.v1")
}

func (c *controller) saveVersion(version int64) error {
	return atomicfile.Write(c.getVersionPath(), strconv.AppendInt(nil, version, 10), 0o600)
}

func (c *controller) readDiskState(context.Context, string, struct{}) (diskState, error) {
	// A missing or damaged file counts as version 0, the oldest.
	text, _ := os.ReadFile(c.getVersionPath())
	version, _ := strconv.ParseInt(string(text), 10, 64)
	state := diskState{IsVoting: c.isVoting.Load(), SettingsVersion: version}
	if current := c.store.Load(); current != nil {
		state.ClusterID = uint64(current.server.Cluster().ID())
	}
	return state, nil
}

// confirmVersion waits until a majority of controllers has recorded version.
func (c *controller) confirmVersion(ctx context.Context, controllers []config.Controller, version int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var confirmedCount atomic.Int64
	hasMajority := func() bool { return 2*int(confirmedCount.Load()) > len(controllers) }
	for _, peer := range controllers {
		go func() {
			for sleep.For(ctx, retryInterval/10) {
				if state, err := getDiskState.Call(ctx, c.peerClient, peer.Address.String(), struct{}{}); err == nil && state.SettingsVersion >= version {
					if confirmedCount.Add(1); hasMajority() {
						cancel()
					}
					return
				}
			}
		}()
	}
	if <-ctx.Done(); !hasMajority() {
		return markUnavailable("confirm the settings", ctx.Err())
	}
	return nil
}

// checkDiskAgainstPeers returns nil if the controller may vote with its own data.
func (c *controller) checkDiskAgainstPeers(ctx context.Context) (err error) {
	// Announcing first makes two controllers that check at once see each other.
	c.isVoting.Store(true)
	defer func() { c.isVoting.Store(err == nil) }()
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	voters := c.listVoters()
	states, ownIndex := make([]diskState, len(voters)), 0
	var calls errgroup.Group
	for index, peer := range voters {
		if peer.Name == c.node.Name {
			ownIndex = index
		}
		calls.Go(func() (err error) {
			if states[index], err = getDiskState.Call(ctx, c.peerClient, peer.Address.String(), struct{}{}); err != nil {
				return fmt.Errorf("%s may have a newer disk (if it is gone, restart with --trust-disk): %w", peer.Name, err)
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	if !mayVote(states, ownIndex) {
		return errors.New("other controllers have newer settings")
	}
	return nil
}

// mayVote keeps the controllers with outdated disks a minority of the voters. Every
// majority then includes a current one, so Raft elects a leader that has all changes.
func mayVote(states []diskState, ownIndex int) bool {
	var latestVersion int64
	for _, state := range states {
		latestVersion = max(latestVersion, state.SettingsVersion)
	}
	outdatedCount := 0
	for _, state := range states {
		if state.IsVoting && state.SettingsVersion < latestVersion {
			outdatedCount++
		}
	}
	return states[ownIndex].SettingsVersion == latestVersion || 2*outdatedCount <= len(states)
}
