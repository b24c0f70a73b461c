package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/protocol"
)

// countOnlyCopies returns, for those of decoyNames that have the only copy of a visit's writes, the most visits that one
// owner of deployment knows. An agent does not know those of a stopped host or of a third-party cheap decoy.
func (c *clusterClient) countOnlyCopies(ctx context.Context, deployment *config.Deployment, decoyNames []string) map[string]float64 {
	counts := map[string]float64{}
	if len(decoyNames) == 0 {
		return counts
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentHealthChecks)
	for _, ownerName := range deployment.ListVisitOwners().ListNames() {
		owner, _ := deployment.FindNode(ownerName)
		calls.Go(func() error {
			// A majority has each record, so an owner that is down hides none.
			metrics, _ := monitorClient{node: owner, credentials: c.credentials}.fetchPath(ctx, "/metrics", 0)
			reported, _ := monitor.ParseGauge(metrics, "visits_with_one_copy")
			mutex.Lock()
			defer mutex.Unlock()
			for _, name := range decoyNames {
				if reported[name] > counts[name] {
					counts[name] = reported[name]
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // No goroutine returns an error.
	return counts
}

// checkRemovedDecoys refuses to remove a decoy of previous that has the only copy of a visit's writes, unless its agent is down.
func (c *clusterClient) checkRemovedDecoys(ctx context.Context, previous *config.Deployment) (err error) {
	agents := map[string]config.Node{}
	for _, agent := range previous.Agents {
		for _, name := range c.deployment.ListRemovedDecoys(agent) {
			agents[name] = agent.Node
		}
	}
	if c.deployment.ReturnTTL == 0 {
		return nil
	}
	counts := c.countOnlyCopies(ctx, previous, slices.Collect(maps.Keys(agents)))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if _, fetchErr := (monitorClient{node: agents[name], credentials: c.credentials}).fetchPath(ctx, "/metrics", 0); fetchErr == nil {
			err = errors.Join(err, fmt.Errorf("the change would remove %s, which has the only copy of the writes of at least %.0f visits, expected 0: "+
				"run its host and `drain %[1]s` and repeat the change later, or stop %[3]s to give them up", name, counts[name], agents[name].Name))
		}
	}
	return err
}

// waitForAgent returns once the agent has no lease, slot or unlogged event, and no visit returns to its cheap decoys.
func (c *clusterClient) waitForAgent(command *cobra.Command, agent config.Agent) error {
	var cheapNames []string
	for _, host := range agent.Hosts {
		for _, member := range host.Decoys {
			if member.Tier == protocol.Cheap && host.External != nil {
				cheapNames = append(cheapNames, member.Name)
			}
		}
	}
	for previousReport := ""; ; {
		if err := (monitorClient{node: agent.Node, credentials: c.credentials}).waitForNoLeases(command); err != nil {
			return err
		}
		counts := c.countOnlyCopies(command.Context(), c.deployment, cheapNames)
		if len(counts) == 0 {
			return nil
		}
		if report := fmt.Sprintf("Visits have their writes on %q until return_ttl after their last connection\n", slices.Sorted(maps.Keys(counts))); report != previousReport {
			previousReport = report
			fmt.Fprint(command.OutOrStdout(), report)
		}
		if !sleep.For(command.Context(), 5*time.Second) {
			return context.Cause(command.Context())
		}
	}
}
