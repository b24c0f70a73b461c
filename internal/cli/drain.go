package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"decoysplice/internal/config"
	"decoysplice/internal/control"
	"decoysplice/internal/dataplane/steer"
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Send no new sessions to a proxy or decoy, and let its sessions continue",
		Args:  cobra.ExactArgs(1),
	}
	flags := addDeploymentFlags(command)
	undo := command.Flags().Bool("undo", false, "send new sessions to it again")
	wait := command.Flags().Bool("wait", false, "return when the proxy has no connection left")
	command.MarkFlagsMutuallyExclusive("undo", "wait")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		cluster, err := flags.connectToCluster()
		if err != nil {
			return err
		}
		name := arguments[0]
		if _, err := config.Find(cluster.deployment.Proxies, name); err != nil && *wait {
			return fmt.Errorf("--wait needs a proxy: %w", err)
		}
		if err := cluster.applyChange(command, control.Change{Drain: map[string]bool{name: !*undo}}); err != nil || !*wait {
			return err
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
