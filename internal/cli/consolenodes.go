package cli

import (
	"context"
	"sync"
	"time"

	"decoysplice/internal/analysis/console"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/cluster/rpc"
	"decoysplice/internal/proxy"
)

const sessionCountTimeout = 1500 * time.Millisecond

// newNodeChecker returns console.Options.CheckNodes. The console also works
// without a running cluster, so a failure to connect is the result of each check.
func newNodeChecker(flags *deploymentFlags) func(context.Context) ([]console.Node, error) {
	cluster, err := flags.connectToCluster()
	if err != nil {
		return func(context.Context) ([]console.Node, error) { return nil, err }
	}
	proxies := rpc.NewClient(cluster.credentials.ClientConfig(pki.RoleProxy))
	return func(ctx context.Context) ([]console.Node, error) {
		status, err := cluster.collectStatus(ctx)
		if err != nil {
			for _, node := range cluster.deployment.ListNodes() {
				status.Nodes = append(status.Nodes, nodeStatus{Name: node.Name, Role: node.Role, Address: node.Address.String(), State: "unknown"})
			}
		}
		return countSessions(ctx, proxies, status.Nodes), err
	}
}

func countSessions(ctx context.Context, proxies *rpc.Client, statuses []nodeStatus) []console.Node {
	ctx, cancel := context.WithTimeout(ctx, sessionCountTimeout)
	defer cancel()
	nodes := make([]console.Node, len(statuses))
	var calls sync.WaitGroup
	for index, status := range statuses {
		nodes[index] = console.Node{Name: status.Name, Role: string(status.Role), State: status.State}
		if status.Role == pki.RoleProxy {
			calls.Go(func() {
				var err error
				if nodes[index].SessionCount, err = proxy.CountSessions.Call(ctx, proxies, status.Address, struct{}{}); err != nil {
					nodes[index].State = "down"
				}
			})
		}
	}
	calls.Wait()
	return nodes
}
