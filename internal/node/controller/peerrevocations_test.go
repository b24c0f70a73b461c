package controller

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/control"
	"decoysplice/internal/cluster/monitor"
	"decoysplice/internal/cluster/pki"
)

// runningNode is a member with a metrics port.
type runningNode struct {
	config.Node
	member      *control.Member
	credentials *pki.Credentials
	stop        func()
}

func (c *testCluster) startNode(node config.Node) runningNode {
	ctx, cancel := context.WithCancel(c.t.Context())
	testenv.RequireNoError(c.t, os.MkdirAll(node.Directory, 0o700))
	listener, err := net.Listen("tcp", node.MetricsAddress().String())
	testenv.RequireNoError(c.t, err)
	started, metrics := runningNode{Node: node, credentials: c.loadCredentials(node.Name)}, monitor.New()
	started.member, err = control.Join(ctx, c.deployment, started.credentials, node)
	testenv.RequireNoError(c.t, err)
	started.member.HandleCalls(metrics.Calls)
	go func() { _ = metrics.Serve(ctx, listener, started.credentials) }()
	started.stop = func() {
		cancel()
		listener.Close()
	}
	return started
}

func TestErasedNodeLearnsRevocationsFromOtherNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, string(config.ExampleFile))
	stolen := c.loadCredentials(config.AnalystName)
	revocations, err := pki.Revoke(c.deployment.PKIDirectory, config.AnalystName, pki.RoleAnalyst)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, os.Remove(filepath.Join(c.deployment.PKIDirectory, "revoked.json")))
	c.storeChange(control.Change{Revocations: revocations})
	var nodes []runningNode
	for _, node := range c.deployment.ListNodes()[len(c.deployment.Controllers):] {
		started := c.startNode(node)
		nodes = append(nodes, started)
		testenv.WaitUntil(t, "the node has the revocation", func() bool {
			return len(started.member.GetState().Revocations) > 0 && !started.credentials.MayLackRevocations()
		})
	}
	c.stopControllers()
	restartErased := func(index int) {
		nodes[index].stop()
		nodes[index].Directory = t.TempDir()
		nodes[index] = c.startNode(nodes[index].Node)
	}

	restartErased(0)
	if _, err := monitor.Fetch(t.Context(), stolen, nodes[0].Node, "/healthz"); err == nil {
		t.Error("the erased node accepts the revoked certificate")
	}
	testenv.WaitUntil(t, "half of the nodes have answered", func() bool { return !nodes[0].credentials.MayLackRevocations() })

	t.Log("fewer nodes do not confirm the revocations, and health checks go on")
	for _, node := range nodes[2:] {
		node.stop()
	}
	restartErased(0)
	_, err = monitor.Fetch(t.Context(), c.loadCredentials(config.AnalystName), nodes[0].Node, "/healthz")
	testenv.RequireNoError(t, err)
	if _, err := monitor.Fetch(t.Context(), stolen, nodes[0].Node, "/healthz"); err == nil || !nodes[0].credentials.MayLackRevocations() {
		t.Errorf("with one other node, the revoked certificate gets the error %v, and MayLackRevocations is %t", err, nodes[0].credentials.MayLackRevocations())
	}
	c.startControllers(0, 1, 2)
	testenv.WaitUntil(t, "a controller has answered", func() bool { return !nodes[0].credentials.MayLackRevocations() })
}
