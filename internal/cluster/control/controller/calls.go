package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"

	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
)

// leaseTTL lets a node time out on one controller and reach the next.
const leaseTTL = 4 * control.PollInterval

func (s *store) answerPoll(ctx context.Context, caller string, report control.Report) (control.Update, error) {
	role, ok := s.getSnapshot().roles[caller]
	if !ok {
		return control.Update{}, fmt.Errorf("node %q is not in the cluster's inventory: add it with `decoysplice config apply`", caller)
	}
	report.Failure = strings.ToValidUTF8(report.Failure[:min(len(report.Failure), control.MaxFailureLength)], "")
	if err := s.registerMember(ctx, caller, report); err != nil {
		return control.Update{}, markUnavailable("register the node", err)
	}
	ctx, cancel := context.WithTimeout(ctx, control.PollInterval)
	defer cancel()
	for {
		var update control.Update
		current := s.getSnapshot()
		if current.settings.Version > report.SettingsVersion {
			update.Settings, update.CompiledInventory = &current.settings, current.compiledInventory
		}
		if role == pki.RoleSwitch && current.table.Version.After(report.TableVersion) {
			update.Table = &current.table
		}
		if update.Settings != nil || update.Table != nil || ctx.Err() != nil {
			return update, nil
		}
		select {
		case <-current.updated:
		case <-ctx.Done():
		}
	}
}

// registerMember writes to the raft log only for a new member or a new report.
func (s *store) registerMember(ctx context.Context, name string, report control.Report) error {
	member, isRegistered := s.getSnapshot().members[name]
	if isRegistered {
		_, err := s.server.LeaseRenew(ctx, lease.LeaseID(member.lease))
		isRegistered = err == nil
	}
	if isRegistered && member.report == report {
		return nil
	}
	if !isRegistered {
		granted, err := s.client.Grant(ctx, int64(leaseTTL.Seconds()))
		if err != nil {
			return err
		}
		member.lease = granted.ID
	}
	encoded, err := json.Marshal(report)
	if err != nil {
		return err
	}
	_, err = s.client.Put(ctx, memberKeyPrefix+name, string(encoded), clientv3.WithLease(member.lease))
	return err
}

func (s *store) getStatus(ctx context.Context, _ string, _ struct{}) (control.Status, error) {
	current, err := s.readLatestSnapshot(ctx)
	if err != nil {
		return control.Status{}, markUnavailable("read the cluster state", err)
	}
	status := control.Status{Settings: current.settings, TableVersion: current.table.Version, Members: map[string]control.Report{}}
	for name, member := range current.members {
		// A node that has left the inventory keeps its lease until that expires.
		if _, isListed := current.roles[name]; isListed {
			status.Members[name] = member.report
		}
	}
	return status, nil
}

func (s *store) applyChange(ctx context.Context, caller string, change control.Change) (int64, error) {
	for {
		current, err := s.readLatestSnapshot(ctx)
		if err != nil {
			return 0, markUnavailable("read the cluster state", err)
		}
		next, err := change.BuildSettings(current.settings, current.deployment, time.Now())
		if err != nil {
			return 0, err
		}
		err = s.replaceValue(ctx, settingsKey, current.settingsRevision, next)
		if errors.Is(err, errConflict) {
			continue
		}
		if err != nil {
			return 0, markUnavailable("store the settings", err)
		}
		slog.Info("applied a change", "caller", caller, "version", next.Version,
			"inventory", change.Inventory != nil, "rules", change.Rules != nil, "drain", change.Drain)
		return next.Version, s.versions.confirmVersion(ctx, current.deployment.Controllers, next.Version)
	}
}
