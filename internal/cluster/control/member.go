package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/persona"
)

const (
	minRetryInterval = 100 * time.Millisecond
	// MaxRetryInterval is the longest pause of a node after a failed Poll.
	MaxRetryInterval = time.Second
)

// State is a node's view of the cluster. It is immutable.
type State struct {
	Settings
	Deployment *config.Deployment
	// Table follows the controllers only on switches.
	Table flowtable.Table

	// signature is a controller's signature of Settings, or nil.
	signature *pki.Signature
	// accepted holds the last earlier settings that no watcher rejected, or nil.
	accepted *Settings
	// knownRevocations holds those of all settings that the node has ever received.
	knownRevocations pki.Revocations
}

// Member keeps a node registered and its state current. The state never goes
// back to an older version, not even across a restart.
type Member struct {
	cachePath   string
	credentials *pki.Credentials
	// local is the node's own deployment file, and node is its entry there.
	node      config.Node
	local     *config.Deployment
	state     atomic.Pointer[State]
	rejection atomic.Pointer[Report]
	// cacheErr is the result of the latest attempt to cache the state.
	cacheErr atomic.Pointer[error]
	// refusal says why the last offered settings were not taken. Only pollOnce uses it.
	refusal string
	// identityDigest is Report.IdentityDigest.
	identityDigest   string
	identityConflict atomic.Pointer[IdentityConflict]

	mutex    sync.Mutex // serializes the calls of watchers
	watchers []func(State)
}

// Join returns without contacting a controller. The first state is the last one
// that the node received, or else that of its own files. The member follows the
// controllers until ctx ends.
func Join(ctx context.Context, deployment *config.Deployment, credentials *pki.Credentials, node config.Node) (*Member, error) {
	member := &Member{cachePath: filepath.Join(node.Directory, CacheFileName), credentials: credentials, local: deployment, node: node}
	local := State{Settings: Settings{Inventory: compressInventory(deployment.Source)}, Deployment: deployment, Table: flowtable.Compile(deployment, nil, nil)}
	state, err := restoreState(member.cachePath, local)
	if err != nil {
		slog.Warn("ignoring the cached cluster state", "path", member.cachePath, "error", err)
	}
	if state.Version == 0 {
		if state.Settings, err = ReadSettings(deployment); err != nil {
			return nil, err
		}
	}
	if node.Role == pki.RoleProxy {
		// The proxy itself reports a secret that cannot be read.
		if identities, err := persona.OpenExistingIdentities(deployment.IdentityDirectory); err == nil {
			member.identityDigest = identities.ComputeDigest()
		}
	}
	member.identityConflict.Store(&IdentityConflict{})
	member.state.Store(&state)
	member.Watch(func(state State) { credentials.AddRevocations(state.knownRevocations) })
	go member.collectRevocations(ctx, credentials.ExpectRevocations(userHoldTimeout))
	go member.followControllers(ctx, NewClient(config.MergeControllers(state.Deployment.Controllers, deployment.Controllers), credentials))
	return member, nil
}

// GetState returns the current state.
func (m *Member) GetState() State { return *m.state.Load() }

// GetIdentityConflict returns the controllers' last comparison of the proxies' identity secrets.
func (m *Member) GetIdentityConflict() IdentityConflict { return *m.identityConflict.Load() }

// Watch calls watcher with the current state before it returns, and then with
// each later state, in order. A version is reported as applied when all
// watchers have returned. If watcher rejects the current state, it gets the last
// accepted one and then the current one again, as before the node's restart.
func (m *Member) Watch(watcher func(State)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.watchers = append(m.watchers, watcher)
	current, earlierRejection := m.GetState(), m.rejection.Load()
	watcher(current)
	if m.rejection.Load() == earlierRejection || current.accepted == nil {
		return
	}
	fallback := current
	fallback.Version = -1
	if fallback, err := fallback.applyUpdate(Update{Settings: current.accepted}); err == nil {
		watcher(fallback)
		watcher(current)
	}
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
		retryInterval = min(max(2*retryInterval, minRetryInterval), MaxRetryInterval)
		sleep.For(ctx, retryInterval/2+rand.N(retryInterval/2))
	}
}

func (m *Member) pollOnce(ctx context.Context, client *Client) error {
	current := m.GetState()
	if m.checkCache() != nil {
		m.cacheState(current)
	}
	report := current.getReport()
	report.Failure, report.Address, report.Machine = cmp.Or(m.refusal, m.getFailure(current)), m.node.Address, m.node.Machine
	report.IdentityDigest, report.IdentityConflict = m.identityDigest, m.GetIdentityConflict()
	report.MayLackRevocations = m.credentials.MayLackRevocations()
	update, err := Call(ctx, client, Poll, report)
	if err != nil {
		return err
	}
	if update.NeedsRestore {
		return m.returnSettings(ctx, client, current)
	}
	m.identityConflict.Store(new(update.IdentityConflict))
	if offered := update.Settings; offered != nil && offered.Lineage.ID != current.Lineage.ID && offered.Lineage.hasRevokedAuthor(current.knownRevocations) {
		m.refusal = "a revoked certificate has changed the settings since the controllers lost their data: erase the controllers again"
		return errors.New(m.refusal)
	}
	m.refusal = ""
	next, err := current.applyUpdate(update)
	if err == nil && update.HasAllRevocations && report.MayLackRevocations {
		m.credentials.AddRevocations(next.knownRevocations)
		m.credentials.ConfirmRevocations()
	}
	isNewer := next.Version != current.Version || next.Table.Version != current.Table.Version
	if err != nil || !isNewer && reflect.DeepEqual(next.signature, current.signature) {
		return err
	}
	if next.Version != current.Version && m.getFailure(current) == "" {
		next.accepted = new(current.Settings)
	}
	// A full disk must not keep a node on old rules.
	m.cacheState(next)
	client.controllers = config.MergeControllers(next.Deployment.Controllers, m.local.Controllers)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.Store(&next)
	if !isNewer {
		return nil
	}
	for _, watcher := range m.watchers {
		watcher(next)
	}
	return nil
}

// returnSettings forgets a signature that the controllers refuse, after which they do not ask again.
func (m *Member) returnSettings(ctx context.Context, client *Client, current State) error {
	if current.signature == nil {
		return errors.New("the controllers ask for settings that have no signature")
	}
	_, err := Call(ctx, client, RestoreSettings, SignedSettings{Settings: current.Settings, Signature: *current.signature})
	if err != nil && !errors.Is(err, rpc.ErrUnavailable) {
		slog.Error("the controllers refuse to restore the cached settings", "version", current.Version, "error", err)
		current.signature = nil
		m.state.Store(&current)
	}
	return err
}

func (s State) getReport() Report {
	return Report{
		SettingsVersion: s.Version, TableVersion: s.Table.Version, LineageID: s.Lineage.ID, RevisionID: s.History.GetLastID(), IsSigned: s.signature != nil,
	}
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
			// Only the local file changes the keys that would break the node's next start.
			deployment.Steering.TunnelPort, deployment.IdentityDirectory = s.Deployment.Steering.TunnelPort, s.Deployment.IdentityDirectory
			s.Deployment = deployment
		}
		s.Settings, s.signature = *update.Settings, update.Signature
		s.knownRevocations = s.knownRevocations.Merge(s.Revocations)
	} else if update.Settings == nil && update.Signature != nil {
		s.signature = update.Signature
	}
	if update.Table != nil && update.Table.Version.After(s.Table.Version) {
		s.Table = *update.Table
	}
	return s, nil
}
