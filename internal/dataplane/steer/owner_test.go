package steer

import (
	"net/netip"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/flowtable"
)

func TestTakeoverClaimNeedsTheFence(t *testing.T) {
	n := buildTestNetwork(t)
	flow := Flow{Source: netip.MustParseAddrPort("198.18.0.2:4000"), Target: netip.MustParseAddrPort(sshTargets[0])}
	for expectedCount, fenced := range [][]flowtable.Proxy{nil, {{Name: "a"}}} {
		n.runInside(n.flowSwitch, func() error {
			s := &flowSwitch{tunnel: n.tunnel, fencedProxies: fenced}
			owned, err := s.applyClaims(peer{n.deployment.Proxies[1].Address.Addr()}.getMark(), []Claim{{Flow: flow, Epoch: 32, CreatesEntry: true, LostProxy: "a"}})
			if len(owned) != expectedCount {
				t.Errorf("with the fences %v the switch granted %v, expected %d flows", fenced, owned, expectedCount)
			}
			return err
		})
	}
	testenv.RequireNoError(t, deleteEntry(flow)) // The process keeps its netlink socket, and so this namespace's table.
}
