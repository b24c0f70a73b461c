package proxy

import (
	"slices"
	"sync/atomic"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/node/proxy/pool"
)

// foreignFlowTimeout is how long a proxy still reports a flow of another cell after its end.
// That covers the flow's move to a peer, and keeps the report from alternating.
const foreignFlowTimeout = 30 * time.Second

// placement is where a proxy is in one version of the inventory.
type placement struct {
	pool.Position
	// cell has only the proxies, capture nodes and agents of the proxy's cell.
	cell  *config.Deployment
	homes flowtable.Homes
	// repairIndex is the proxy's index in an order in which the cells take turns.
	repairIndex int
}

// findPlacement takes a proxy that is not in the inventory for the first of its cell.
func findPlacement(deployment *config.Deployment, self config.Node) placement {
	isSelf := func(proxy config.Proxy) bool { return proxy.Name == self.Name }
	found := placement{Position: pool.Position{Cell: deployment.FindCell(self)}, homes: flowtable.NewHomes(deployment.ListCellShares())}
	found.cell = deployment.SelectCell(found.Cell)
	found.Index, found.Count = max(slices.IndexFunc(deployment.Proxies, isSelf), 0), len(deployment.Proxies)
	found.IndexInCell, found.CountInCell = max(slices.IndexFunc(found.cell.Proxies, isSelf), 0), len(found.cell.Proxies)
	proxyCounts := map[string]int{}
	for index, proxy := range deployment.Proxies {
		if rank := proxyCounts[proxy.Cell]; rank < found.IndexInCell || rank == found.IndexInCell && index < found.Index {
			found.repairIndex++
		}
		proxyCounts[proxy.Cell]++
	}
	return found
}

// shardUse tells whether a proxy has flows whose home is another cell, as after a change of the cells or a failure of one.
type shardUse struct {
	flowCounts [flowtable.ShardCount]atomic.Int32
	// foreignTime is when there last was such a flow.
	foreignTime atomic.Pointer[time.Time]
}

func (u *shardUse) addFlow(shard int) (remove func()) {
	u.flowCounts[shard].Add(1)
	return func() { u.flowCounts[shard].Add(-1) }
}

// computeHomesDigest returns flowtable.Status.HomesDigest.
func (u *shardUse) computeHomesDigest(current *placement) uint32 {
	if current.homes.IsEmpty() {
		return current.homes.GetDigest()
	}
	for shard := range u.flowCounts {
		if u.flowCounts[shard].Load() > 0 && !current.homes.IsHome(shard, current.Cell) {
			u.foreignTime.Store(new(time.Now()))
			break
		}
	}
	if foreignTime := u.foreignTime.Load(); foreignTime != nil && time.Since(*foreignTime) < foreignFlowTimeout {
		return 0
	}
	return current.homes.GetDigest()
}
