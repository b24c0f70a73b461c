package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/steer"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Send no new sessions to a proxy, a decoy, an agent's decoys or a cell with its decoys, and let its sessions continue",
		Args:  cobra.ExactArgs(1),
	}
	flags := addDeploymentFlags(command)
	undo := command.Flags().Bool("undo", false, "send new sessions to it again")
	wait := command.Flags().Bool("wait", false, "return when the cell, proxy or agent has no session, visit or unlogged event left")
	command.MarkFlagsMutuallyExclusive("undo", "wait")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		name := arguments[0]
		node, _ := cluster.deployment.FindNode(name)
		proxies := slices.DeleteFunc(slices.Clone(cluster.deployment.Proxies), func(proxy config.Proxy) bool {
			return proxy.Name != name && (proxy.Cell != name || node.Name != "")
		})
		if *wait && len(proxies) == 0 && node.Role != pki.RoleAgent {
			return fmt.Errorf("--wait needs a proxy or an agent, or a cell, and %q is none of them", name)
		}
		if err := cluster.applyChange(command, control.Change{Drain: map[string]bool{name: !*undo}}); err != nil || !*wait {
			return err
		}
		if agent, err := config.Find(cluster.deployment.Agents, name); err == nil {
			return cluster.waitForAgent(command, agent)
		}
		for _, proxy := range proxies {
			if err := cluster.waitUntilDrained(command, monitorClient{node: proxy.Node, credentials: cluster.credentials}); err != nil {
				return err
			}
		}
		if node.Name != "" {
			return nil
		}
		return cluster.waitForCellAgents(command, name)
	}
	return command
}

// waitForCellAgents returns once the cell's own agents have no slot, and no proxy needs its nodes as owners.
func (c *clusterClient) waitForCellAgents(command *cobra.Command, cellName string) error {
	for _, agent := range c.deployment.Agents {
		if agent.Cell != cellName {
			continue
		}
		if err := c.waitForAgent(command, agent); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(c.deployment.ListVisitOwners().ListNames(), func(name string) bool {
		owner, _ := c.deployment.FindNode(name)
		return owner.Cell == cellName
	}) {
		return nil
	}
	fmt.Fprintf(command.OutOrStdout(), "Logins need the cell's owners of visits for at least return_ttl (%s) after its drain.\n", c.deployment.ReturnTTL)
	for _, proxy := range c.deployment.Proxies {
		for client := (monitorClient{node: proxy.Node, credentials: c.credentials}); proxy.Cell != cellName; time.Sleep(time.Second) {
			count, err := client.sumGauges(command.Context(), "visit_former_owners")
			if err != nil {
				return fmt.Errorf("ask %s for its former owners: %w", proxy.Name, err)
			}
			if count == 0 {
				break
			}
		}
	}
	return nil
}

// waitUntilDrained asks the proxy for its sessions. A switch lacks idle flows after
// a reboot, and keeps those that have ended through another switch.
func (c *clusterClient) waitUntilDrained(command *cobra.Command, proxy monitorClient) error {
	// Each poll makes the switches read their whole conntrack table.
	const pollInterval = 500 * time.Millisecond
	for previousCount := -1.0; ; time.Sleep(pollInterval) {
		reports, err := c.collectFlows(command.Context(), steer.FlowsRequest{})
		if err != nil {
			return err
		}
		bucketCount, isDead := 0, true
		for _, report := range reports {
			for _, reported := range report.Proxies {
				if reported.Name == proxy.node.Name {
					bucketCount, isDead = bucketCount+reported.BucketCount, isDead && reported.Health == flowtable.Dead
				}
			}
		}
		var sessionCount float64
		if !isDead {
			if sessionCount, err = proxy.sumGauges(command.Context(), "sessions_active"); err != nil {
				// The proxy answers again, or the switches declare it dead.
				fmt.Fprintf(command.ErrOrStderr(), "Waiting for %s: %v\n", proxy.node.Name, err)
				continue
			}
		}
		if sessionCount != previousCount {
			fmt.Fprintf(command.OutOrStdout(), "Connections on %s: %.0f\n", proxy.node.Name, sessionCount)
		}
		if previousCount = sessionCount; sessionCount == 0 && bucketCount == 0 {
			return nil
		}
	}
}

func (c monitorClient) sumGauges(ctx context.Context, names ...string) (float64, error) {
	metrics, err := c.fetchPath(ctx, "/metrics", 0)
	sum, sumErr := sumMetrics(metrics, names...)
	return sum, cmp.Or(err, sumErr)
}

func sumMetrics(metrics []byte, names ...string) (sum float64, err error) {
	for _, name := range names {
		value, valueErr := monitor.SumGauge(metrics, name)
		sum, err = sum+value, cmp.Or(err, valueErr)
	}
	return sum, err
}

func (c monitorClient) waitForNoLeases(command *cobra.Command) error {
	for previousReport := ""; ; time.Sleep(time.Second) {
		metrics, err := c.fetchPath(command.Context(), "/metrics", 0)
		leaseCount, sumErr := sumMetrics(metrics, "leases_active", "slots_idle")
		if err := cmp.Or(err, sumErr); err != nil {
			return err
		}
		hostCount, _ := monitor.SumGauge(metrics, "host_slots_unknown") // An agent of an earlier release lacks it.
		report := fmt.Sprintf("Leases and idle visits on %s: %.0f\n", c.node.Name, leaseCount)
		if hostCount > 0 {
			report += fmt.Sprintf("Full hosts that have not listed their visits: %.0f; start them, or remove them from the deployment\n", hostCount)
		}
		spoolSize, _ := monitor.SumGauge(metrics, "spool_bytes") // An agent of an earlier release lacks it.
		if spoolSize > 0 && leaseCount == 0 {
			report += fmt.Sprintf("Bytes of events that the capture log does not have yet: %.0f; restart the agent if it logs that its spool cannot be read\n", spoolSize)
		}
		if report != previousReport {
			fmt.Fprint(command.OutOrStdout(), report)
		}
		if previousReport = report; leaseCount+hostCount+spoolSize == 0 {
			return nil
		}
	}
}
