package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/lease"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
)

// leaseTTL lets a node time out on one controller and reach the next.
const leaseTTL = 4 * control.PollInterval

func (s *store) answerPoll(ctx context.Context, caller string, report control.Report) (control.Update, error) {
	// This precedes the check of the caller, whom an outdated inventory may lack.
	if report.IsSigned && s.getSnapshot().settings.Lacks(report.LineageID, report.RevisionID, report.SettingsVersion) {
		return control.Update{NeedsRestore: true}, nil
	}
	role, ok := s.getSnapshot().roles[caller]
	if !ok {
		return control.Update{}, fmt.Errorf("node %q is not in the cluster's inventory: add it with `decoysplice config apply`", caller)
	}
	report.Failure = strings.ToValidUTF8(report.Failure[:min(len(report.Failure), control.MaxFailureLength)], "")
	knownConflict, mayLackRevocations := report.IdentityConflict, report.MayLackRevocations
	report.IdentityConflict, report.MayLackRevocations = control.IdentityConflict{}, false
	if err := s.registerMember(ctx, caller, report); err != nil {
		return control.Update{}, markUnavailable("register the node", err)
	}
	ctx, cancel := context.WithTimeout(ctx, control.PollInterval)
	defer cancel()
	for {
		current := s.getSnapshot()
		update := control.Update{HasAllRevocations: current.unverifiedRevision == 0 || s.trustsRevocations}
		if current.settings.Version > report.SettingsVersion {
			update.Settings, update.CompiledInventory = &current.settings, current.compiledInventory
		}
		if update.Settings != nil || current.settings.Version == report.SettingsVersion && current.settings.Lineage.ID == report.LineageID {
			update.Signature = current.signature
		}
		if role == pki.RoleSwitch && current.table.Version.After(report.TableVersion) {
			update.Table = &current.table
		}
		if role == pki.RoleProxy && report.IdentityDigest != "" {
			update.IdentityConflict = current.findIdentityConflict(caller, report.IdentityDigest)
		}
		if update.Settings != nil || update.Table != nil || update.IdentityConflict != knownConflict || update.Signature != nil && !report.IsSigned ||
			update.HasAllRevocations && mayLackRevocations || ctx.Err() != nil {
			return update, nil
		}
		select {
		case <-current.updated:
		case <-ctx.Done():
		}
	}
}

// registerMember writes to the raft log only for a new member, a new report, or unverified data.
func (s *store) registerMember(ctx context.Context, name string, report control.Report) error {
	current := s.getSnapshot()
	member, isRegistered := current.members[name]
	if isRegistered {
		_, err := s.server.LeaseRenew(ctx, lease.LeaseID(member.lease))
		isRegistered = err == nil
	}
	if isRegistered && member.report == report && member.revision > current.unverifiedRevision {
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
		if err == nil {
			err = errors.Join(current.overtakeMembers(&next), current.checkRunningNodes(change.Inventory))
		}
		if err != nil {
			return 0, err
		}
		next.AddRevision(current.settings, change, rpc.GetCallerCertificate(ctx))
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

// checkRunningNodes refuses an inventory by which the others would no longer reach a node.
func (s *snapshot) checkRunningNodes(inventory []byte) error {
	if inventory == nil {
		return nil
	}
	next, err := config.Parse(s.deployment.Path, inventory)
	if err != nil {
		return err
	}
	const advice = "change one node at a time, and restart it with the new file before `config apply`"
	for _, node := range next.ListNodes() {
		previous, isListed := s.deployment.FindNode(node.Name)
		switch report := s.members[node.Name].report; {
		case !isListed:
		case node.Address != previous.Address:
			if report.Address == previous.Address {
				return fmt.Errorf("the address of %s is %s, but it is running at %s: %s", node.Name, node.Address, report.Address, advice)
			}
		case node.Role == pki.RoleCapture && node.Machine != previous.Machine && node.Machine != report.Machine:
			return fmt.Errorf("the machine of %s is %q, but it has not started with that label: %s", node.Name, node.Machine, advice)
		}
	}
	return s.checkRemovedCells(next)
}

// checkRemovedCells refuses to drop the log of a cell that still runs, since no other node would miss it.
func (s *snapshot) checkRemovedCells(next *config.Deployment) error {
	isKept := func(node config.Capture) bool {
		_, err := config.Find(next.Captures, node.Name)
		return err == nil
	}
	isRunning := func(node config.Capture) bool {
		_, found := s.members[node.Name]
		return found
	}
	for _, name := range s.deployment.ListCells() {
		captures := s.deployment.SelectCell(name).Captures
		if len(captures) < len(s.deployment.Captures) && !slices.ContainsFunc(captures, isKept) && slices.ContainsFunc(captures, isRunning) {
			return fmt.Errorf("all capture nodes of the cell %q would be removed, with its log: move the cell's nodes to another cell and retire them there, or stop them first to give up that log", name)
		}
	}
	return nil
}

// overtakeMembers covers members whose settings the controllers have lost and cannot restore,
// as after a new authority. next gets a newer version, but not with the controllers' first inventory.
func (s *snapshot) overtakeMembers(next *control.Settings) error {
	// maxVersionLead keeps a false report from exhausting the versions.
	const maxVersionLead = 100 * 365 * 24 * time.Hour
	for name, member := range s.members {
		version := member.report.SettingsVersion
		if version <= s.settings.Version || version > time.Now().Add(maxVersionLead).Unix() {
			continue
		}
		if lineage := next.Lineage; lineage.ID != "" && lineage.RestoredVersion == 0 && !lineage.HasInventory {
			return fmt.Errorf("%s has settings version %d, which the controllers have lost and cannot restore: run `decoysplice config apply` first", name, version)
		}
		next.Version = max(next.Version, version+1)
	}
	return nil
}

func (s *store) restoreSettings(ctx context.Context, caller string, lost control.SignedSettings) (response struct{}, err error) {
	if err := lost.VerifySignature(s.credentials); err != nil {
		return response, fmt.Errorf("the settings have no valid signature of a controller: %w", err)
	}
	for {
		current, err := s.readLatestSnapshot(ctx)
		if err != nil {
			return response, markUnavailable("read the cluster state", err)
		}
		if !current.settings.Lacks(lost.Settings.Lineage.ID, lost.Settings.History.GetLastID(), lost.Settings.Version) {
			return response, nil
		}
		if err := s.checkFounding(lost.Settings); err != nil {
			return response, err
		}
		next, err := current.settings.RestoreFrom(lost.Settings, current.deployment, time.Now())
		if err != nil {
			return response, err
		}
		if err := s.replaceValue(ctx, settingsKey, current.settingsRevision, next); err == nil {
			slog.Warn("restored the settings from a node's cache", "caller", caller, "cached_version", lost.Settings.Version, "version", next.Version)
		} else if !errors.Is(err, errConflict) {
			return response, markUnavailable("store the settings", err)
		}
	}
}
