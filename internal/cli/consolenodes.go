package cli

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/analysis/console"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
)

const nodeCheckTimeout = 3 * time.Second

// nodeChecker asks each node itself, so that its results do not depend on the controllers.
type nodeChecker struct {
	cluster *clusterClient
	// inventory is the last one that the controllers had, or else the local file.
	inventory *config.Deployment
	clients   map[pki.Role]monitor.Client
}

// newNodeChecker returns console.Options.CheckNodes. The console also works
// without a running cluster, so a failure to connect is the result of each check.
func newNodeChecker(flags *deploymentFlags) func(context.Context) ([]console.Node, error) {
	cluster, err := flags.connectToCluster()
	if err != nil {
		return func(context.Context) ([]console.Node, error) { return nil, err }
	}
	checker := &nodeChecker{cluster: cluster, inventory: cluster.deployment, clients: map[pki.Role]monitor.Client{}}
	for _, role := range []pki.Role{pki.RoleController, pki.RoleSwitch, pki.RoleProxy, pki.RoleCapture, pki.RoleAgent, pki.RoleIndexer} {
		checker.clients[role] = monitor.NewClient(cluster.credentials, role)
	}
	return checker.checkNodes
}

func (c *nodeChecker) checkNodes(ctx context.Context) ([]console.Node, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCheckTimeout)
	defer cancel()
	inventory := c.inventory
	listed := inventory.ListNodes()
	nodes, metrics := make([]console.Node, len(listed)), make([][]byte, len(listed))
	var checks sync.WaitGroup
	for index, node := range listed {
		checks.Go(func() { nodes[index], metrics[index] = c.checkNode(ctx, node) })
	}
	status, err := c.cluster.collectStatus(ctx)
	checks.Wait()
	c.inventory = cmp.Or(status.inventory, inventory)
	indexesByName := make(map[string]int)
	for index, node := range listed {
		indexesByName[node.Name] = index
	}
	for _, member := range status.Nodes {
		if index, ok := indexesByName[member.Name]; ok && member.State == console.NodeOutdated && nodes[index].State == console.NodeUp {
			nodes[index].State, nodes[index].Failure = member.State, member.Failure
		}
	}
	for _, agent := range inventory.Agents {
		nodes = append(nodes, describeHosts(inventory, agent, metrics[indexesByName[agent.Name]])...)
	}
	return nodes, errors.Join(err, c.cluster.credentials.CheckExpiry())
}

// checkNode also returns the metrics of a proxy or an agent that answers.
func (c *nodeChecker) checkNode(ctx context.Context, node config.Node) (checked console.Node, metrics []byte) {
	checked = console.Node{Name: node.Name, Role: string(node.Role), State: console.NodeUp}
	_, err := c.clients[node.Role].Fetch(ctx, node, "/readyz")
	if refusal, ok := errors.AsType[monitor.StatusError](err); ok {
		checked.State, checked.Failure, err = console.NodeUnready, refusal.Body, nil
	}
	if err == nil && (node.Role == pki.RoleProxy || node.Role == pki.RoleAgent) {
		metrics, err = c.clients[node.Role].Fetch(ctx, node, "/metrics")
	}
	if err != nil {
		checked.State, checked.Failure = console.NodeDown, cmp.Or(errors.Unwrap(err), err).Error()
		return checked, nil
	}
	sessionCount, _ := monitor.SumGauge(metrics, "sessions_active") // Malformed metrics count as 0.
	checked.SessionCount = int(sessionCount)
	return checked, metrics
}

func describeHosts(inventory *config.Deployment, agent config.Agent, metrics []byte) (hosts []console.Node) {
	// A host that is missing from malformed metrics counts as down.
	isReady, _ := monitor.ParseGauge(metrics, "host_ready")
	isContained, _ := monitor.ParseGauge(metrics, "host_contained")
	for _, host := range agent.Hosts {
		described := console.Node{Name: host.Name, Role: console.RoleDecoyHost, State: console.NodeUp, Pools: listPools(inventory, host)}
		switch {
		case metrics == nil:
			described.State, described.Failure = console.NodeUnknown, "its agent "+agent.Name+" is down"
		case isContained[host.Name] == 0:
			described.State, described.Failure = console.NodeUnready, "its containment is not verified"
		case isReady[host.Name] == 0:
			described.State, described.Failure = console.NodeDown, "it does not answer "+agent.Name
		}
		hosts = append(hosts, described)
	}
	return hosts
}

func listPools(inventory *config.Deployment, host config.DecoyHost) []console.Pool {
	pools := make(map[console.Pool]bool)
	for _, service := range inventory.Services {
		for _, protocolName := range service.Ports {
			protocolName = inventory.GetDecoyProtocol(protocolName)
			for _, decoy := range host.Decoys {
				if decoy.Persona == service.Persona && !decoy.Drained && host.ServesProtocol(decoy, protocolName) {
					pools[console.Pool{Tier: decoy.Tier, Persona: decoy.Persona, Protocol: protocolName}] = true
				}
			}
		}
	}
	return slices.Collect(maps.Keys(pools))
}
