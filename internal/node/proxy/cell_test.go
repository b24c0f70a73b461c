package proxy

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/cluster/pki"
)

// buildCells has a proxy and a capture node for each letter of cells, which names their cell.
func buildCells(cells string) *config.Deployment {
	deployment := &config.Deployment{}
	for index, letter := range cells {
		node := config.Node{Name: fmt.Sprint("proxy-", index), Machine: fmt.Sprint(index), Cell: string(letter), Role: pki.RoleProxy}
		deployment.Proxies = append(deployment.Proxies, config.Proxy{Node: node, Weight: 1})
		node.Name, node.Role = fmt.Sprint("capture-", index), pki.RoleCapture
		deployment.Captures = append(deployment.Captures, config.Capture{Node: node})
	}
	return deployment
}

func TestStandbysAndArbitersAreInTheCell(t *testing.T) {
	deployment := buildCells("aaabbb")
	self := deployment.Proxies[4].Node
	settings := buildStandbySettings(findPlacement(deployment, self), self)
	var names []string
	for _, peer := range settings.Peers {
		names = append(names, peer.Name)
	}
	for _, arbiter := range settings.Arbiters {
		names = append(names, arbiter.Name)
	}
	if expected := "[proxy-5 proxy-3 capture-4 capture-5 capture-3]"; fmt.Sprint(names) != expected {
		t.Errorf("the standbys and arbiters are %v, expected %s", names, expected)
	}
}

func TestCellsTakeTurnsAsRepairers(t *testing.T) {
	deployment := buildCells("aaabcc")
	var indexes []int
	for _, proxy := range deployment.Proxies {
		indexes = append(indexes, findPlacement(deployment, proxy.Node).repairIndex)
	}
	if expected := "[0 3 5 1 2 4]"; fmt.Sprint(indexes) != expected {
		t.Errorf("the indexes are %v, expected %s", indexes, expected)
	}
}

func TestProxyReportsAFlowOfAnotherCellUntilAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		deployment, use := buildCells("aabb"), &shardUse{}
		placed := findPlacement(deployment, deployment.Proxies[0].Node)
		var removeForeign func()
		for shard := 0; shard < flowtable.ShardCount && removeForeign == nil; shard++ {
			if use.computeHomesDigest(&placed) != placed.homes.GetDigest() {
				t.Fatalf("the flows of the shards below %d are reported as foreign", shard)
			}
			if remove := use.addFlow(shard); !placed.homes.IsHome(shard, "a") {
				removeForeign = remove
			}
		}
		whileOpen := use.computeHomesDigest(&placed)
		removeForeign()
		afterEnd := use.computeHomesDigest(&placed)
		time.Sleep(foreignFlowTimeout)
		if later := use.computeHomesDigest(&placed); whileOpen != 0 || afterEnd != 0 || later != placed.homes.GetDigest() {
			t.Errorf("the digests are %d, %d and %d, expected 0, 0 and %d", whileOpen, afterEnd, later, placed.homes.GetDigest())
		}
	})
}

func TestProxyBehindTheSwitchesTakesNoFlows(t *testing.T) {
	var lag settingsLag
	expectReady := func(requiredVersion int64, expected bool) {
		t.Helper()
		if err := lag.checkVersion(requiredVersion); (err == nil) != expected {
			t.Errorf("version %d against %d gives the error %v", lag.appliedVersion, requiredVersion, err)
		}
	}
	expectReady(0, true)
	expectReady(5, false)
	lag.setAppliedVersion(5) // A proxy that restarts has its stored settings.
	expectReady(5, true)
	expectReady(6, false)
	lag.setAppliedVersion(7)
	expectReady(6, true)
}
