package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/protocol"
)

const (
	// DefaultStartTimeout allows for a persona that is learned from an emulated guest.
	DefaultStartTimeout  = 15 * time.Minute
	startPollInterval    = 50 * time.Millisecond
	ownerRecoveryTimeout = 10 * time.Second
)

// startNodes starts the nodes that need no persona, obtains the persona, starts
// the others, and unless rejoin is set waits until the whole lab serves.
func (s *supervisor) startNodes(ctx context.Context, rejoin bool) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.plan.StartTimeout, DefaultStartTimeout))
	defer cancel()
	needsPersona := func(node Node) bool {
		// An agent resets its attached hosts at once, which would interrupt the learner.
		resetsHost := slices.ContainsFunc(s.plan.Nodes, func(host Node) bool { return host.Program != nil && host.Agent == node.Name })
		return node.Role == string(pki.RoleProxy) || node.Tier == protocol.Cheap && node.Program == nil || resetsHost
	}
	if err := s.startLocalNodes(func(node Node) bool { return !needsPersona(node) }); err != nil {
		return err
	}
	if err := s.obtainPersona(ctx); err != nil {
		return err
	}
	if err := s.startLocalNodes(needsPersona); err != nil || rejoin {
		return err
	}
	controllers := control.NewClient(s.deployment.Controllers, s.credentials)
	defer controllers.Close()
	switches := rpc.NewClient(s.credentials.ClientConfig(pki.RoleSwitch))
	defer switches.Close()
	if err := s.waitUntil(ctx, func() error { return s.checkSteering(ctx, switches) }); err != nil {
		return err
	}
	if err := s.waitUntil(ctx, func() error { return s.checkMembership(ctx, controllers) }); err != nil {
		return err
	}
	s.waitForOwners(ctx)
	return nil
}

// waitForOwners lets the lab tolerate a fault at once. It serves also if an owner cannot recover, so that is no error.
func (s *supervisor) waitForOwners(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, ownerRecoveryTimeout)
	defer cancel()
	ownerNames := s.deployment.ListVisitOwners().ListNames()
	for _, planned := range s.plan.Nodes {
		if node, _ := s.deployment.FindNode(planned.Name); planned.HostIndex == s.hostIndex && slices.Contains(ownerNames, planned.Name) {
			_ = s.waitUntil(ctx, func() error {
				metrics, err := monitor.Fetch(ctx, s.credentials, node, "/metrics")
				if count, _ := monitor.SumGauge(metrics, "visit_owner_recovering"); count > 0 {
					return fmt.Errorf("%s is recovering", node.Name)
				}
				return err
			})
		}
	}
}

func (s *supervisor) startLocalNodes(isSelected func(Node) bool) error {
	for _, node := range s.plan.Nodes {
		if node.HostIndex == s.hostIndex && !node.IsGuest && s.getProcess(node.Name) == nil && isSelected(node) {
			if err := s.startNode(node); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitUntil repeats check until it succeeds, a node exits or ctx ends.
func (s *supervisor) waitUntil(ctx context.Context, check func() error) error {
	// All hosts poll the same few nodes.
	interval := startPollInterval + time.Duration(len(s.plan.Hosts))*5*time.Millisecond
	for {
		err := check()
		for _, node := range s.plan.Nodes {
			if child := s.getProcess(node.Name); child != nil && !child.isRunning() {
				return child.describeExit()
			}
		}
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, interval) {
			return fmt.Errorf("the lab did not start (%w; see --start-timeout, and the logs in %s): %w", ctx.Err(), s.table.logDirectory, err)
		}
	}
}

func (s *supervisor) checkSteering(ctx context.Context, client *rpc.Client) error {
	for _, node := range s.deployment.Switches {
		report, err := steer.GetFlows.Call(ctx, client, node.Address.String(), steer.FlowsRequest{})
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		for _, proxy := range report.Proxies {
			if proxy.Health != flowtable.Ready {
				return fmt.Errorf("%s finds %s %s", node.Name, proxy.Name, proxy.Health)
			}
		}
	}
	return nil
}

func (s *supervisor) checkMembership(ctx context.Context, client *control.Client) error {
	status, err := control.Call(ctx, client, control.GetStatus, struct{}{})
	if err != nil {
		return err
	}
	controllers := control.ListAvailableControllers(ctx, s.deployment.Controllers, s.credentials)
	for _, node := range s.deployment.ListNodes() {
		if status.Members[node.Name].SettingsVersion < status.Settings.Version && !slices.Contains(controllers, node.Name) {
			return fmt.Errorf("%s has not joined the cluster", node.Name)
		}
	}
	return nil
}
