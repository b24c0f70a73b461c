package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/dataplane/steer"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Send no new sessions to a proxy, a decoy or an agent's decoys, and let its sessions continue",
		Args:  cobra.ExactArgs(1),
	}
	flags := addDeploymentFlags(command)
	undo := command.Flags().Bool("undo", false, "send new sessions to it again")
	wait := command.Flags().Bool("wait", false, "return when the proxy or agent has no session or visit left")
	command.MarkFlagsMutuallyExclusive("undo", "wait")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		name := arguments[0]
		node, _ := cluster.deployment.FindNode(name)
		if *wait && node.Role != pki.RoleProxy && node.Role != pki.RoleAgent {
			return fmt.Errorf("--wait needs a proxy or an agent, and %q is neither", name)
		}
		if err := cluster.applyChange(command, buildDrainChange(cluster.deployment, name, !*undo)); err != nil || !*wait {
			return err
		}
		if node.Role == pki.RoleAgent {
			return monitorClient{node: node, credentials: cluster.credentials}.waitForNoLeases(command)
		}
		return cluster.waitUntilDrained(command, name)
	}
	return command
}

func (c *clusterClient) waitUntilDrained(command *cobra.Command, name string) error {
	// Each poll makes the switches read their whole conntrack table.
	const pollInterval = 500 * time.Millisecond
	for previousCount := -1; ; time.Sleep(pollInterval) {
		reports, err := c.collectFlows(command.Context(), steer.FlowsRequest{})
		if err != nil {
			return err
		}
		flowCount, bucketCount := 0, 0
		for _, report := range reports {
			for _, proxy := range report.Proxies {
				if proxy.Name == name {
					flowCount, bucketCount = flowCount+proxy.FlowCount, bucketCount+proxy.BucketCount
				}
			}
		}
		if flowCount != previousCount {
			fmt.Fprintf(command.OutOrStdout(), "Connections on %s: %d\n", name, flowCount)
		}
		if previousCount = flowCount; flowCount == 0 && bucketCount == 0 {
			return nil
		}
	}
}

func buildDrainChange(deployment *config.Deployment, name string, drained bool) control.Change {
	agent, err := config.Find(deployment.Agents, name)
	if err != nil {
		return control.Change{Drain: map[string]bool{name: drained}}
	}
	change := control.Change{Drain: map[string]bool{}}
	for _, host := range agent.Hosts {
		for _, decoy := range host.Decoys {
			change.Drain[decoy.Name] = drained
		}
	}
	return change
}

func (c monitorClient) waitForNoLeases(command *cobra.Command) error {
	for previousCount := -1.0; ; time.Sleep(time.Second) {
		metrics, err := c.fetchPath(command.Context(), "/metrics", 0)
		if err != nil {
			return err
		}
		leaseCount, err := monitor.SumGauge(metrics, "leases_active")
		idleCount, idleErr := monitor.SumGauge(metrics, "slots_idle")
		leaseCount, err = leaseCount+idleCount, cmp.Or(err, idleErr)
		if err == nil && leaseCount != previousCount {
			fmt.Fprintf(command.OutOrStdout(), "Leases and idle visits on %s: %.0f\n", c.node.Name, leaseCount)
		}
		if previousCount = leaseCount; err != nil || leaseCount == 0 {
			return err
		}
	}
}
