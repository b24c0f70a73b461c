package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
)

// waitForAddedOwners waits up to rolloutTimeout for the owners of visits that previous lacks. Until one has
// caught up, it cannot tell its first start from a lost disk, so the failure of another stops their visits.
func (c *clusterClient) waitForAddedOwners(command *cobra.Command, previous *config.Deployment) {
	ctx, cancel := context.WithTimeout(command.Context(), rolloutTimeout)
	defer cancel()
	formerNames := previous.ListVisitOwners().ListNames()
	pendingNames := slices.DeleteFunc(c.deployment.ListVisitOwners().ListNames(), func(name string) bool { return slices.Contains(formerNames, name) })
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentHealthChecks)
	for index, name := range pendingNames {
		node, _ := c.deployment.FindNode(name)
		checks.Go(func() error {
			if (monitorClient{node: node, credentials: c.credentials}).waitForRecovery(ctx) {
				pendingNames[index] = ""
			}
			return nil
		})
	}
	_ = checks.Wait() // No goroutine returns an error.
	if pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool { return name == "" }); len(pendingNames) > 0 {
		command.PrintErrf("Before you stop an owner of visits, wait until visit_owner_recovering is 0 on the new ones: %s.\n", strings.Join(pendingNames, ", "))
	}
}

// waitForRecovery does not wait for a node that is down, which may start after the change.
func (c monitorClient) waitForRecovery(ctx context.Context) (isRecovered bool) {
	for {
		count, err := c.sumGauges(ctx, "visit_owner_recovering")
		if err != nil || count == 0 || !sleep.For(ctx, clusterPollInterval) {
			return err == nil && count == 0
		}
	}
}
