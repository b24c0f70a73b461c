package flowtable

import (
	"math/bits"
	"slices"

	"decoysplice/internal/cluster/config"
)

// bucketsPerProxy is the least mean number of buckets of a proxy in one of several cells.
const bucketsPerProxy = 32

// Assignment is where a switch sends new flows: to a cell by their addresses, and then to a proxy.
type Assignment struct {
	// Cells has those that get flows. It is empty if all proxies are dead.
	Cells []CellBuckets
	// Shards has the index in Cells of each shard.
	Shards []int
}

// CellBuckets has the proxy of each bucket of one cell.
type CellBuckets struct {
	Name string
	// Buckets is equal on all switches, so it also finds the proxy of a database
	// session that is to be canceled.
	Buckets []Proxy
	// LoadBuckets takes the other new flows. It is nil while the load is even.
	LoadBuckets []Proxy
}

// splitCells returns a table for the proxies of each cell.
func (t Table) splitCells() (cells []Table) {
	for _, proxy := range t.Proxies {
		index := slices.IndexFunc(cells, func(cell Table) bool { return cell.Proxies[0].Cell == proxy.Cell })
		if index < 0 {
			index, cells = len(cells), append(cells, Table{Cells: t.Cells})
		}
		cells[index].Proxies = append(cells[index].Proxies, proxy)
	}
	return cells
}

// SelectCell returns a table for the proxies of the named cell.
func (t Table) SelectCell(name string) Table {
	t.Proxies = slices.DeleteFunc(slices.Clone(t.Proxies), func(proxy Proxy) bool { return proxy.Cell != name })
	return t
}

func (t Table) countBuckets() int {
	if len(t.Cells) == 0 {
		return BucketCount
	}
	return min(1<<bits.Len(uint(bucketsPerProxy*len(t.Proxies)-1)), BucketCount)
}

// AssignFlows keeps each shard at its home, unless another cell has proxies of a better rank, or less than
// half of the home's capacity is left. homes is that of t.Cells, and health is keyed by proxy name.
func (t Table) AssignFlows(homes Homes, health map[string]Health) (assignment Assignment) {
	var targets []target
	best := rankLastResort
	for _, cell := range t.splitCells() {
		name := cell.Proxies[0].Cell
		candidates, cellRank := cell.selectCandidates(health)
		if !homes.IsEmpty() && !slices.ContainsFunc(t.Cells, func(share config.CellShare) bool { return share.Name == name }) {
			cellRank = min(cellRank, rankDrained)
		}
		if len(candidates) == 0 || cellRank < best {
			continue
		}
		if cellRank > best {
			best, targets, assignment.Cells = cellRank, nil, nil
		}
		targets = append(targets, target{name: name})
		for _, proxy := range candidates {
			targets[len(targets)-1].weight += proxy.Weight
		}
		assignment.Cells = append(assignment.Cells, CellBuckets{Name: name, Buckets: cell.AssignBuckets(health)})
	}
	assignment.Shards = make([]int, ShardCount)
	for shard := 0; shard < ShardCount && len(targets) > 1 && !homes.IsEmpty(); shard++ {
		home := homes.GetCell(shard)
		index := slices.IndexFunc(targets, func(candidate target) bool { return candidate.name == home.Name })
		if index < 0 || shard*home.Weight >= 2*ShardCount*targets[index].weight {
			index = selectTarget(targets, shard, func(other int) bool { return other != index })
		}
		assignment.Shards[shard] = index
	}
	return assignment
}

// BalanceLoad returns assignment with the LoadBuckets for a result of ComputeShares.
func (t Table) BalanceLoad(assignment Assignment, health map[string]Health, shares map[string]int) Assignment {
	assignment.Cells = slices.Clone(assignment.Cells)
	for index, assigned := range assignment.Cells {
		cell := t.SelectCell(assigned.Name)
		if assignment.Cells[index].LoadBuckets = nil; slices.ContainsFunc(cell.Proxies, func(proxy Proxy) bool { return shares[proxy.Name] != 0 }) {
			assignment.Cells[index].LoadBuckets = cell.ApplyShares(shares).AssignBuckets(health)
		}
	}
	return assignment
}

// FindCell requires that a has cells.
func (a Assignment) FindCell(shard int) CellBuckets { return a.Cells[a.Shards[shard]] }

// CountBuckets returns each proxy's part of the new flows, rounded up to a part of BucketCount.
func (a Assignment) CountBuckets() map[string]int {
	shardCounts, counts := map[int]int{}, map[string]int{}
	for _, index := range a.Shards {
		shardCounts[index]++
	}
	for index, cell := range a.Cells {
		buckets := cell.LoadBuckets
		if buckets == nil {
			buckets = cell.Buckets
		}
		for _, proxy := range buckets {
			counts[proxy.Name] += shardCounts[index] * BucketCount / len(buckets)
		}
	}
	for name, count := range counts {
		counts[name] = (count + ShardCount - 1) / ShardCount
	}
	return counts
}
