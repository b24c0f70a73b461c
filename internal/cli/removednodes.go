package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/node/agent"
)

// fenceDuration covers a change's rollout, and is shorter than a login's wait.
const fenceDuration = 3 * rolloutTimeout

// fenceRemovedMachines refuses to end a slot of previous that has the only copy of a visit's writes. Otherwise no slot gets
// such a write until release, which the caller must call in either case. An agent that does not answer counts as lost.
func (c *clusterClient) fenceRemovedMachines(ctx context.Context, previous *config.Deployment) (release func(), _ error) {
	client := rpc.NewClient(c.credentials.ClientConfig(pki.RoleAgent))
	fenceAll := func(duration time.Duration) error {
		refusals := make([]error, len(previous.Agents))
		var calls sync.WaitGroup
		for index, node := range previous.Agents {
			if names := c.deployment.ListRemovedDecoys(node); len(names) > 0 && c.deployment.ReturnTTL > 0 && previous.ReturnTTL > 0 {
				calls.Go(func() {
					refusals[index] = fenceMachines(ctx, client, node, agent.Fence{DecoyNames: names, Duration: duration})
				})
			}
		}
		calls.Wait()
		return errors.Join(refusals...)
	}
	return func() { _ = fenceAll(0) }, fenceAll(fenceDuration) // A fence also ends by itself.
}

func fenceMachines(ctx context.Context, client *rpc.Client, node config.Agent, request agent.Fence) error {
	ctx, cancel := context.WithTimeout(ctx, switchCallTimeout)
	defer cancel()
	counts, err := agent.FenceMachines.Call(ctx, client, node.MetricsAddress().String(), request)
	if errors.Is(err, rpc.ErrUnavailable) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		err = errors.Join(err, fmt.Errorf("the change would end the slots of %s, and %d have the only copy of a visit's writes, expected 0: "+
			"run `drain %[1]s` and repeat the change later, or stop %[3]s to give them up", name, counts[name], node.Name))
	}
	return err
}

// checkRemovedProxies refuses to remove a proxy of previous that has connections, which would get neither a reply nor a reset.
func (c *clusterClient) checkRemovedProxies(ctx context.Context, previous *config.Deployment) error {
	ctx, cancel := context.WithTimeout(ctx, switchCallTimeout)
	defer cancel()
	refusals := make([]error, len(previous.Proxies))
	var calls sync.WaitGroup
	for index, proxy := range previous.Proxies {
		if _, isKept := c.deployment.FindNode(proxy.Name); isKept {
			continue
		}
		calls.Go(func() {
			if count, err := (monitorClient{node: proxy.Node, credentials: c.credentials}).sumGauges(ctx, "sessions_active"); err == nil && count > 0 {
				refusals[index] = fmt.Errorf("the change would remove %s, which has %.0f connections, expected 0: run `drain %[1]s --wait` first", proxy.Name, count)
			}
		})
	}
	calls.Wait()
	return errors.Join(refusals...)
}
