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
			for running := true; running; running = sleep.For(ctx, clusterPollInterval) {
				count, err := (monitorClient{node: node, credentials: c.credentials}).sumGauges(ctx, "visit_owner_recovering")
				if err != nil {
					break // A node may start after the change.
				}
				if count == 0 {
					pendingNames[index] = ""
					break
				}
			}
			return nil
		})
	}
	_ = checks.Wait() // No goroutine returns an error.
	if pendingNames = slices.DeleteFunc(pendingNames, func(name string) bool { return name == "" }); len(pendingNames) > 0 {
		command.PrintErrf("Before you stop an owner of visits, wait until visit_owner_recovering is 0 on the new ones: %s.\n", strings.Join(pendingNames, ", "))
	}
}
