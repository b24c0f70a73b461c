package control

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
)

const (
	minRetryInterval = 100 * time.Millisecond
	maxRetryInterval = time.Second
)

// State is a node's view of the cluster. It is immutable.
type State struct {
	Settings
	Deployment *config.Deployment
	// Table follows the controllers only on switches.
	Table flowtable.Table
}

// Member keeps a node registered and its state current. The state never goes
// back to an older version, not even across a restart.
type Member struct {
	cachePath string
	state     atomic.Pointer[State]
	rejection atomic.Pointer[Report]

	mutex    sync.Mutex // serializes the calls of watchers
	watchers []func(State)
}

// Join returns without contacting a controller. The first state is the last one
// that the node received, or else that of its own files. The member follows the
// controllers until ctx ends.
func Join(ctx context.Context, deployment *config.Deployment, credentials *pki.Credentials, node config.Node) (*Member, error) {
	settings, err := ReadSettings(deployment)
	if err != nil {
		return nil, err
	}
	member := &Member{cachePath: filepath.Join(node.Directory, CacheFileName)}
	state := State{Settings: settings, Deployment: deployment, Table: flowtable.Compile(deployment, nil, nil)}
	if state, err = restoreState(member.cachePath, state); err != nil {
		slog.Warn("ignoring the cached cluster state", "path", member.cachePath, "error", err)
	}
	member.state.Store(&state)
	member.Watch(func(state State) { credentials.AddRevocations(state.Revocations) })
	go member.followControllers(ctx, NewClient(deployment.Controllers, credentials))
	return member, nil
}

// GetState returns the current state.
func (m *Member) GetState() State { return *m.state.Load() }

// Watch calls watcher with the current state before it returns, and then with
// each later state, in order. A version is reported as applied when all
// watchers have returned.
func (m *Member) Watch(watcher func(State)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watchers = append(m.watchers, watcher)
	watcher(m.GetState())
}

// RejectState tells the operator that a watcher could not apply state.
func (m *Member) RejectState(state State, cause error) {
	slog.Error("keeping the previous settings", "version", state.Version, "error", cause)
	m.rejection.Store(&Report{SettingsVersion: state.Version, Failure: cause.Error()})
}

func (m *Member) getFailure(state State) string {
	if rejection := m.rejection.Load(); rejection != nil && rejection.SettingsVersion == state.Version {
		return rejection.Failure
	}
	return ""
}

func (m *Member) followControllers(ctx context.Context, client *Client) {
	defer client.Close()
	var retryInterval time.Duration
	for {
		err := m.pollOnce(ctx, client)
		switch {
		case ctx.Err() != nil:
			return
		case err == nil:
			if retryInterval > 0 {
				slog.Info("following the controllers")
			}
			retryInterval = 0
			continue
		case retryInterval == 0:
			slog.Warn("continuing on the last cluster state", "version", m.GetState().Version, "error", err)
		}
		retryInterval = min(max(2*retryInterval, minRetryInterval), maxRetryInterval)
		sleep.For(ctx, retryInterval/2+rand.N(retryInterval/2))
	}
}

func (m *Member) pollOnce(ctx context.Context, client *Client) error {
	current := m.GetState()
	report := current.getReport()
	report.Failure = m.getFailure(current)
	update, err := Call(ctx, client, Poll, report)
	if err != nil {
		return err
	}
	next, err := current.applyUpdate(update)
	if err != nil || next.getReport() == current.getReport() {
		return err
	}
	// A full disk must not keep a node on old rules.
	if err := saveState(m.cachePath, next); err != nil {
		slog.Warn("cannot cache the cluster state", "path", m.cachePath, "error", err)
	}
	client.controllers = next.Deployment.Controllers

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.Store(&next)
	for _, watcher := range m.watchers {
		watcher(next)
	}
	return nil
}

func (s State) getReport() Report {
	return Report{SettingsVersion: s.Version, TableVersion: s.Table.Version}
}

// applyUpdate takes the parts of update that are newer than s. On an error it
// returns s unchanged.
func (s State) applyUpdate(update Update) (State, error) {
	if update.Settings != nil && update.Settings.Version > s.Version {
		if !bytes.Equal(update.Settings.Inventory, s.Inventory) || !slices.Equal(update.Settings.Drained, s.Drained) {
			deployment, err := update.Settings.DecodeInventory(s.Deployment.Path, update.CompiledInventory)
			if err != nil {
				return s, err
			}
			s.Deployment = deployment
		}
		s.Settings = *update.Settings
	}
	if update.Table != nil && update.Table.Version.After(s.Table.Version) {
		s.Table = *update.Table
	}
	return s, nil
}
