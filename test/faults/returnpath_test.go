package faults_test

import (
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/dataplane/namespace"
	"decoysplice/internal/dataplane/steer"
	"decoysplice/internal/lab"
)

func TestReturningSessionUsesItsCurrentSwitch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "smtp", lab.Options{SwitchCount: 2})
	c.routeThroughSwitch(1)
	clients := c.startSilentClients(2)
	c.RunCLI(t, "drain", "proxy-1", "--wait")
	c.RunCLI(t, "drain", "proxy-1", "--undo")
	c.routeThroughSwitch(2)
	requireReplies(t, clients)
	// Any packet of a client would correct the path.
	heal := c.dropPackets(lab.AttackerNamespace, "")
	c.RunCLI(t, "drain", "proxy-2", "--wait")
	for _, returned := range clients {
		flow := steer.Flow{Source: netip.MustParseAddrPort(returned.LocalAddr().String()), Target: netip.MustParseAddrPort(returned.RemoteAddr().String())}
		testenv.RequireNoError(t, namespace.Run(c.openNamespace("proxy-1"), func() error {
			node, err := steer.FindSwitch(c.deployment.Switches, flow)
			if node.Name != "switch-2" {
				t.Errorf("proxy-1 sends to %s through %q, expected switch-2", flow.Source, node.Name)
			}
			return err
		}))
	}
	heal()
	requireReplies(t, clients)
}

func TestRouteChangeDuringAMoveResetsNoSession(t *testing.T) {
	t.Parallel()
	c, clients := startDelayedMove(t)
	c.routeThroughSwitch(2) // It asks the proxies for the owner while the move is undecided.
	c.requireMove(clients)
}
