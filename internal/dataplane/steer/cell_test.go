package steer

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
)

func TestKernelSendsAllFlowsOfTwoAddressesToTheirCell(t *testing.T) {
	n := buildTestNetwork(t)
	n.deployment.Proxies[0].Cell, n.deployment.Proxies[1].Cell = "a", "b"
	homes := flowtable.NewHomes(n.deployment.ListCellShares())
	for _, health := range []flowtable.Health{flowtable.Ready, flowtable.Dead} {
		n.installHealth(flowtable.Ready, health)
		homeNames := map[string]bool{}
		for index := range 10 {
			for _, format := range []string{"100.64.0.%d:22", "100.64.0.%d:5432", "[2001:db8:64::%d]:22", "[2001:db8:64::%d]:5432"} {
				target := fmt.Sprintf(format, index+1)
				conn, name := n.connectToProxy(target)
				flow := Flow{Source: netip.MustParseAddrPort(conn.LocalAddr().String()), Target: netip.MustParseAddrPort(target)}
				expected := homes.GetCell(flow.findShard()).Name
				if homeNames[expected] = true; health == flowtable.Dead {
					expected = "a"
				}
				if name != expected {
					t.Errorf("with b %s, the flow to %s reached %s, expected %s", health, target, name, expected)
				}
			}
		}
		if len(homeNames) != 2 {
			t.Errorf("the flows have the homes %v, expected both cells", homeNames)
		}
	}
}

func TestUnknownFlowIsSearchedOnlyInCellsThatMayHaveIt(t *testing.T) {
	deployment, health := &config.Deployment{}, map[string]flowtable.Health{}
	for index := range 4 {
		node := buildNode(fmt.Sprint("cell-", index), 2+index)
		node.Cell, health[node.Name] = node.Name, flowtable.Ready
		deployment.Proxies = append(deployment.Proxies, config.Proxy{Node: node, Weight: 1})
	}
	installed := &installation{table: flowtable.Compile(deployment, nil, nil), homes: flowtable.NewHomes(deployment.ListCellShares())}
	flow := Flow{Source: netip.MustParseAddrPort("198.18.0.1:1"), Target: netip.MustParseAddrPort("100.64.0.1:22")}
	home := installed.homes.GetCell(flow.findShard()).Name
	other := installed.table.Proxies[slices.IndexFunc(installed.table.Proxies, func(proxy flowtable.Proxy) bool { return proxy.Cell != home })]
	expectCells := func(foreignCells []string, expected ...string) {
		t.Helper()
		slices.Sort(expected)
		if names := slices.Sorted(maps.Keys(installed.groupFlowsByCell([]Flow{flow}, foreignCells))); !slices.Equal(names, expected) {
			t.Errorf("the search covers %q, expected %q", names, expected)
		}
	}
	installed.assignment = installed.table.AssignFlows(installed.homes, health)
	expectCells(nil, home)
	expectCells([]string{other.Cell}, home, other.Cell)
	installed.fencedProxies = []peer{getPeer(other)}
	expectCells(nil, home, other.Cell)
	installed.fencedProxies, health[home] = nil, flowtable.Unready
	installed.assignment = installed.table.AssignFlows(installed.homes, health)
	expectCells(nil, home, findAssignedProxy(installed.assignment, nil, flow).Cell)
}
