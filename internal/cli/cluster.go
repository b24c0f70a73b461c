package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/replica"
	"decoysplice/internal/capture/transport"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
)

const (
	rolloutTimeout      = 15 * time.Second
	clusterPollInterval = 100 * time.Millisecond
	switchCallTimeout   = 5 * time.Second
)

// clusterClient calls the controllers and switches for a person.
type clusterClient struct {
	deployment  *config.Deployment
	credentials *pki.Credentials
	controllers *control.Client
	switches    *rpc.Client
}

func (f *deploymentFlags) connectToCluster() (*clusterClient, error) {
	deployment, err := f.loadDeployment()
	if err != nil {
		return nil, err
	}
	credentials, err := loadUserCredentials(deployment)
	if err != nil {
		return nil, err
	}
	return &clusterClient{
		deployment: deployment, credentials: credentials,
		controllers: control.NewClient(deployment.Controllers, credentials),
		switches:    rpc.NewClient(credentials.ClientConfig(pki.RoleSwitch)),
	}, nil
}

// applyChange returns when every registered node has applied change.
func (c *clusterClient) applyChange(command *cobra.Command, change control.Change) error {
	version, err := control.Call(command.Context(), c.controllers, control.ApplyChange, change)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(rolloutTimeout); ; time.Sleep(clusterPollInterval) {
		status, err := control.Call(command.Context(), c.controllers, control.GetStatus, struct{}{})
		if err != nil {
			return fmt.Errorf("version %d is stored, but its rollout is unknown: %w", version, err)
		}
		var pending []string
		for name, report := range status.Members {
			if report.SettingsVersion < version || report.SettingsVersion > status.Settings.Version {
				pending = append(pending, name)
			} else if report.Failure != "" {
				return fmt.Errorf("version %d is stored, but %s cannot use it: %q", version, name, report.Failure)
			}
		}
		if len(pending) == 0 {
			pending = c.listOutdatedSwitches(command.Context(), version)
		}
		if len(pending) == 0 {
			_, err := fmt.Fprintf(command.OutOrStdout(), "Version %d is active on all %d registered nodes.\n", version, len(status.Members))
			return err
		}
		if time.Now().After(deadline) {
			slices.Sort(pending)
			return fmt.Errorf("version %d is stored, but after %s it is not active on %s", version, rolloutTimeout, strings.Join(pending, ", "))
		}
	}
}

// listUnusedOwners names the agents that only previous has, and that report no visit.
func (c *clusterClient) listUnusedOwners(ctx context.Context, previous *config.Deployment) (names []string) {
	for _, agent := range previous.Agents {
		if _, isKept := c.deployment.FindNode(agent.Name); isKept {
			continue
		}
		if count, err := (monitorClient{node: agent.Node, credentials: c.credentials}).sumGauges(ctx, "visits_owned"); err == nil && count == 0 {
			names = append(names, agent.Name)
		}
	}
	return names
}

// checkRemovedCaptures refuses to remove a running capture node of previous together with one that may have the other
// copies, or without a retirement: a recent change may have removed that other one.
func (c *clusterClient) checkRemovedCaptures(ctx context.Context, previous *config.Deployment) error {
	client := transport.NewStatusClient(ctx, c.credentials.ClientConfig(pki.RoleCapture))
	for _, cellName := range previous.ListCells() {
		var removed []config.Node
		for _, capture := range previous.SelectCell(cellName).Captures {
			if _, isKept := c.deployment.FindNode(capture.Name); !isKept {
				removed = append(removed, capture.Node)
			}
		}
		// The controllers check the removal of a whole cell.
		if len(removed) == 0 || len(previous.ListCells()) > 1 && len(removed) == len(previous.SelectCell(cellName).Captures) {
			continue
		}
		machines, runningNames, lacksRetirement := map[string]bool{}, []string{}, false
		for _, reply := range client.CollectStatuses(removed, record.BatchSet{}) {
			hasRecords := reply.Err == nil && !reply.Drained && reply.BatchCount > 0
			if hasRecords {
				runningNames, lacksRetirement = append(runningNames, reply.Node.Name), lacksRetirement || !reply.Retiring
			}
			if hasRecords || reply.Err != nil {
				machines[reply.Node.Machine] = true
			}
		}
		if lacksRetirement || len(machines) >= replica.CopyCount && len(runningNames) > 0 {
			return fmt.Errorf("the capture nodes %q would be removed, and may have the last copy of a record: run `capture retire` on each first, or stop them to give up their records", runningNames)
		}
	}
	return nil
}

// listOutdatedSwitches names the reachable switches whose kernel has an older table.
func (c *clusterClient) listOutdatedSwitches(ctx context.Context, version int64) (names []string) {
	reports, _ := c.collectFlows(ctx, steer.FlowsRequest{})
	for _, report := range reports {
		if report.Version.Settings < version {
			names = append(names, report.Switch)
		}
	}
	return names
}

// collectFlows returns the reports of the switches that answer, and an error for
// the others.
func (c *clusterClient) collectFlows(ctx context.Context, request steer.FlowsRequest) ([]steer.FlowsReport, error) {
	var reports []steer.FlowsReport
	var failures []error
	for _, node := range c.deployment.Switches {
		callContext, cancel := context.WithTimeout(ctx, switchCallTimeout)
		report, err := steer.GetFlows.Call(callContext, c.switches, node.Address.String(), request)
		cancel()
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", node.Name, err))
			continue
		}
		reports = append(reports, report)
	}
	return reports, errors.Join(failures...)
}
