package controller

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
)

// The etcd keys. Values are JSON, and the prefix holds their format version.
const (
	keyPrefix       = "/decoysplice/v1/"
	settingsKey     = keyPrefix + "settings"
	tableKey        = keyPrefix + "table"
	unverifiedKey   = keyPrefix + "unverified" // see userwait.go
	memberKeyPrefix = keyPrefix + "members/"
)

// store serves calls from a decoded copy of etcd's content.
type store struct {
	client      *clientv3.Client
	server      *etcdserver.EtcdServer
	configPath  string
	versions    versionRecorder
	credentials *pki.Credentials
	snapshot    atomic.Pointer[snapshot]
	// readyTime is the end of initialize.
	readyTime time.Time
	// trustsRevocations is that of the controller.
	trustsRevocations bool
	// checkFounding is controller.checkFounding.
	checkFounding func(lost control.Settings) error
}

// versionRecorder keeps the versions that recovery.go describes.
type versionRecorder interface {
	saveVersion(version int64) error
	savePeerRecord(current *snapshot) error
	confirmVersion(ctx context.Context, controllers []config.Controller, version int64) error
}

// snapshot is the immutable content of etcd at one revision.
type snapshot struct {
	revision          int64
	settings          control.Settings
	settingsRevision  int64
	signature         *pki.Signature
	compiledInventory []byte
	deployment        *config.Deployment
	roles             map[string]pki.Role
	table             flowtable.Table
	tableRevision     int64
	members           map[string]registration
	// unverifiedRevision is that of unverifiedKey, or 0 unless its value is true.
	unverifiedRevision int64
	// superseded is closed when a newer snapshot exists.
	superseded chan struct{}
	// updated is closed when the settings, the table or unverifiedRevision have changed. Polls wait for
	// it, so that one member's report does not wake all others.
	updated chan struct{}
}

type registration struct {
	report control.Report
	lease  clientv3.LeaseID
	// firstRevision orders the members by the start of their registration. revision is that of report.
	firstRevision, revision int64
}

func newStore(client *clientv3.Client, server *etcdserver.EtcdServer, configPath string, versions versionRecorder, credentials *pki.Credentials) *store {
	s := &store{client: client, server: server, configPath: configPath, versions: versions, credentials: credentials}
	s.snapshot.Store(&snapshot{members: map[string]registration{}, superseded: make(chan struct{}), updated: make(chan struct{})})
	return s
}

func (s *store) getSnapshot() *snapshot { return s.snapshot.Load() }

// initialize waits until the member votes, stores the result of readSettings unless
// etcd has settings, and reads the first snapshot.
func (s *store) initialize(ctx context.Context, readSettings func() (control.Settings, error), isUnverified bool) error {
	for s.server.IsLearner() {
		if !sleep.For(ctx, retryInterval/10) {
			return ctx.Err()
		}
	}
	if isUnverified {
		if _, err := s.client.Put(ctx, unverifiedKey, "true"); err != nil {
			return err
		}
	}
	stored, err := s.client.Get(ctx, settingsKey, clientv3.WithCountOnly())
	if err == nil && stored.Count == 0 {
		var settings control.Settings
		if settings, err = readSettings(); err == nil {
			err = s.replaceValue(ctx, settingsKey, 0, settings)
		}
	}
	if err != nil && !errors.Is(err, errConflict) {
		return err
	}
	response, err := s.client.Get(ctx, keyPrefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	s.readyTime = time.Now()
	return s.publishSnapshot(response.Header.Revision, response.Kvs)
}

func (s *store) followChanges(ctx context.Context) error {
	for response := range s.client.Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithRev(s.getSnapshot().revision+1)) {
		if err := response.Err(); err != nil {
			return fmt.Errorf("watch etcd: %w", err)
		}
		var entries []*mvccpb.KeyValue
		revision := s.getSnapshot().revision
		for _, event := range response.Events {
			entries, revision = append(entries, event.Kv), event.Kv.ModRevision
		}
		if err := s.publishSnapshot(revision, entries); err != nil {
			return err
		}
	}
	return errors.New("the etcd watch has ended")
}

func (s *store) publishSnapshot(revision int64, entries []*mvccpb.KeyValue) error {
	previous := s.getSnapshot()
	next := *previous
	next.revision, next.members, next.superseded = revision, maps.Clone(previous.members), make(chan struct{})
	for _, entry := range entries {
		if err := next.decodeEntry(entry, s.configPath); err != nil {
			return fmt.Errorf("decode etcd key %s: %w", entry.Key, err)
		}
	}
	if next.settings.Version != previous.settings.Version {
		s.credentials.AddRevocations(next.settings.Revocations)
		var signErr error
		next.signature, signErr = next.settings.SignWith(s.credentials)
		if err := errors.Join(signErr, s.versions.savePeerRecord(&next), s.versions.saveVersion(next.settings.Version)); err != nil {
			return err
		}
	}
	if next.settingsRevision != previous.settingsRevision || next.tableRevision != previous.tableRevision || next.unverifiedRevision != previous.unverifiedRevision {
		next.updated = make(chan struct{})
		defer close(previous.updated)
	}
	s.snapshot.Store(&next)
	close(previous.superseded)
	return nil
}

func (s *snapshot) decodeEntry(entry *mvccpb.KeyValue, configPath string) (err error) {
	key := string(entry.Key)
	name, isMember := strings.CutPrefix(key, memberKeyPrefix)
	switch {
	case isMember && len(entry.Value) == 0:
		delete(s.members, name)
	case isMember:
		member := registration{lease: clientv3.LeaseID(entry.Lease), firstRevision: entry.CreateRevision, revision: entry.ModRevision}
		err = json.Unmarshal(entry.Value, &member.report)
		s.members[name] = member
	case key == unverifiedKey && string(entry.Value) == "true":
		s.unverifiedRevision = entry.ModRevision
	case key == unverifiedKey:
		s.unverifiedRevision = 0
	case key == tableKey:
		s.table, s.tableRevision = flowtable.Table{}, entry.ModRevision
		err = json.Unmarshal(entry.Value, &s.table)
	case key == settingsKey:
		s.settingsRevision = entry.ModRevision
		err = s.decodeSettings(entry.Value, configPath)
	}
	return err
}

func (s *snapshot) decodeSettings(encoded []byte, configPath string) error {
	var settings control.Settings
	err := json.Unmarshal(encoded, &settings)
	if err == nil && !bytes.Equal(settings.Inventory, s.settings.Inventory) {
		s.compiledInventory, err = settings.CompileInventory()
	}
	if err == nil {
		s.deployment, err = settings.DecodeInventory(configPath, s.compiledInventory)
	}
	if err == nil {
		s.settings, s.roles = settings, s.deployment.ListCertificateRoles()
	}
	return err
}

// waitForSnapshot returns the first snapshot that satisfies condition.
func (s *store) waitForSnapshot(ctx context.Context, condition func(*snapshot) bool) (*snapshot, error) {
	for {
		current := s.getSnapshot()
		if condition(current) {
			return current, nil
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readLatestSnapshot returns a snapshot that includes every completed write.
func (s *store) readLatestSnapshot(ctx context.Context) (*snapshot, error) {
	response, err := s.client.Get(ctx, settingsKey, clientv3.WithCountOnly())
	if err != nil {
		return nil, err
	}
	return s.waitForSnapshot(ctx, func(current *snapshot) bool { return current.revision >= response.Header.Revision })
}

var errConflict = errors.New("the key was modified concurrently")

// replaceValue writes key if it was last modified at expectedRevision.
func (s *store) replaceValue(ctx context.Context, key string, expectedRevision int64, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	response, err := s.client.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(key), "=", expectedRevision)).
		Then(clientv3.OpPut(key, string(encoded))).Commit()
	if err == nil && !response.Succeeded {
		return errConflict
	}
	return err
}

// reconcileAsLeader maintains the flow table, unverifiedKey, the settings' format and etcd's members while this
// member leads, until ctx ends.
func (s *store) reconcileAsLeader(ctx context.Context) {
	for sleep.For(ctx, retryInterval) {
		if s.server.Leader() != s.server.MemberID() {
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, quorumTimeout)
		current, err := s.readLatestSnapshot(stepContext)
		if err == nil {
			err = errors.Join(s.compileTable(stepContext, current), s.verifyData(stepContext, current), s.upgradeSettings(stepContext, current),
				s.reconcileMembers(stepContext, current.deployment))
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot reconcile the cluster state", "error", err)
		}
	}
}

// upgradeSettings waits until the nodes have returned any settings that the controllers lack.
func (s *store) upgradeSettings(ctx context.Context, current *snapshot) error {
	next, isNeeded, err := current.settings.UpgradeOwnerRule(current.deployment, time.Now())
	if !isNeeded || err != nil || current.unverifiedRevision != 0 {
		return err
	}
	slog.Info("moving the visits to owners on more machines", "version", next.Version)
	return s.replaceValue(ctx, settingsKey, current.settingsRevision, next)
}

func (s *store) compileTable(ctx context.Context, current *snapshot) error {
	table := flowtable.Compile(current.deployment, current.settings.Drained, slices.Collect(maps.Keys(current.members)))
	table.Version.Settings = current.settings.Version
	if previous := current.table; previous.Version.Settings == current.settings.Version {
		if slices.Equal(previous.Proxies, table.Proxies) {
			return nil
		}
		table.Version.Membership = previous.Version.Membership + 1
	}
	return s.replaceValue(ctx, tableKey, current.tableRevision, table)
}
