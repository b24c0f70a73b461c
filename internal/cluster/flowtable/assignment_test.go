package flowtable

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"decoysplice/internal/cluster/config"
)

const proxiesPerCell = 8

func buildCells(cellCount int, drainedCells ...string) (Table, map[string]Health) {
	deployment, health := &config.Deployment{DrainedCells: drainedCells}, map[string]Health{}
	for index := range cellCount * proxiesPerCell {
		node := config.Node{Name: fmt.Sprint("proxy-", index), Cell: fmt.Sprint("cell-", index/proxiesPerCell)}
		deployment.Proxies, health[node.Name] = append(deployment.Proxies, config.Proxy{Node: node, Weight: 1}), Ready
	}
	return Compile(deployment, nil, nil), health
}

func listShardCells(table Table, health map[string]Health) (names []string) {
	assignment := table.AssignFlows(NewHomes(table.Cells), health)
	for shard := range ShardCount {
		names = append(names, assignment.FindCell(shard).Name)
	}
	return names
}

func TestProxiesOfManyCellsGetEqualShares(t *testing.T) {
	table, health := buildCells(16)
	counts := slices.Collect(maps.Values(table.AssignFlows(NewHomes(table.Cells), health).CountBuckets()))
	if expected := BucketCount / len(table.Proxies); len(counts) != len(table.Proxies) || slices.Min(counts) != expected || slices.Max(counts) != expected {
		t.Errorf("the shares are %v, expected %d each", counts, expected)
	}
}

func TestOnlyTheShardsOfAFailingCellMove(t *testing.T) {
	table, health := buildCells(4)
	before := listShardCells(table, health)
	for index := range proxiesPerCell {
		health[fmt.Sprint("proxy-", index)] = []Health{Dead, Silent, Unready}[index%3]
		counts := map[string]int{}
		for shard, name := range listShardCells(table, health) {
			if counts[name]++; name != before[shard] && before[shard] != "cell-0" {
				t.Fatalf("shard %d moved from %s to %s", shard, before[shard], name)
			}
		}
		// The remaining proxies get at most twice their load.
		readyCount, homeCount := proxiesPerCell-index-1, ShardCount/4
		expected := min(2*readyCount*homeCount/proxiesPerCell, homeCount)
		if kept := counts["cell-0"]; kept < expected*3/4 || kept > expected*5/4 || counts["cell-1"] > 2*homeCount*3/4 {
			t.Errorf("with %d ready proxies the cells have %v shards, expected about %d in cell-0", readyCount, counts, expected)
		}
	}
}

func TestAddedCellTakesFewShardsFromEachOther(t *testing.T) {
	before, after := listShardCells(buildCells(8)), listShardCells(buildCells(9))
	movedCount := 0
	for shard := range before {
		if before[shard] != after[shard] {
			movedCount++
		}
	}
	if movedCount < ShardCount/10 || movedCount > ShardCount/6 {
		t.Errorf("%d shards moved, expected about %d", movedCount, ShardCount/9)
	}
}

func TestDrainedCellGetsFlowsOnlyIfNoOtherIsReady(t *testing.T) {
	table, health := buildCells(2, "cell-0")
	if names := slices.Compact(listShardCells(table, health)); !slices.Equal(names, []string{"cell-1"}) {
		t.Errorf("the shards are in %q", names)
	}
	for _, proxy := range table.SelectCell("cell-1").Proxies {
		health[proxy.Name] = Dead
	}
	if names := slices.Compact(listShardCells(table, health)); !slices.Equal(names, []string{"cell-0"}) {
		t.Errorf("without cell-1, the shards are in %q", names)
	}
}

// Stored visits are found by these values.
func TestHomesAreStable(t *testing.T) {
	table, _ := buildCells(3)
	homes, names := NewHomes(table.Cells), ""
	for index := range 24 {
		names += homes.GetCell(FindShard(netip.AddrFrom4([4]byte{198, 18, 0, byte(index)}), netip.MustParseAddr("100.64.0.1"))).Name[len("cell-"):]
	}
	if expected := "211010001121201222221220"; names != expected {
		t.Errorf("the homes are %s, expected %s", names, expected)
	}
}
