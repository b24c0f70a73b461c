package flowtable

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// fullShare is the part of its configured weight that a proxy normally has,
	// and minShare the part that it keeps at any load.
	fullShare, minShare = 16, 1
	// A proxy loses one part for each loadStepPercent by which its load exceeds the
	// mean plus loadTolerancePercent, once it is above busyPercent.
	loadStepPercent, loadTolerancePercent, busyPercent = 3, 5, 40
	// Above latencyTolerance times the median log latency, plus latencyMargin, a
	// share falls with the latency to the power of latencyExponent.
	latencyTolerance, latencyMargin, latencyExponent = 1.1, 500 * time.Microsecond, 4
)

// ComputeShares returns the share of each proxy that is much busier or slower than
// the others in its cell. health and statuses are keyed by proxy name.
//
// The latency reveals what a machine's own counters miss, such as a hypervisor or
// a network that is busy with other tenants.
func (t Table) ComputeShares(health map[string]Health, statuses map[string]Status) map[string]int {
	shares := map[string]int{}
	for _, cell := range t.splitCells() {
		candidates, _ := cell.selectCandidates(health)
		addShares(shares, candidates, statuses)
	}
	return shares
}

func addShares(shares map[string]int, candidates []Proxy, statuses map[string]Status) {
	totalLoad := 0
	var latencies []time.Duration
	for _, proxy := range candidates {
		totalLoad += int(statuses[proxy.Name].LoadPercent)
		latencies = append(latencies, statuses[proxy.Name].LogLatency)
	}
	slices.Sort(latencies)
	for _, proxy := range candidates {
		status := statuses[proxy.Name]
		loadLimit := max(totalLoad/len(candidates)+loadTolerancePercent, busyPercent)
		share := fullShare - (int(status.LoadPercent)-loadLimit)/loadStepPercent
		if median := latencies[(len(latencies)-1)/2]; median > 0 && status.LogLatency > median {
			latencyLimit := latencyTolerance*float64(median) + float64(latencyMargin)
			share = min(share, int(math.Ceil(fullShare*math.Pow(min(latencyLimit/float64(status.LogLatency), 1), latencyExponent))))
		}
		if share < fullShare {
			shares[proxy.Name] = max(share, minShare)
		}
	}
}

// ApplyShares returns t with its weights scaled by a result of ComputeShares.
func (t Table) ApplyShares(shares map[string]int) Table {
	t.Proxies = slices.Clone(t.Proxies)
	for index, proxy := range t.Proxies {
		t.Proxies[index].Weight *= cmp.Or(shares[proxy.Name], fullShare)
	}
	return t
}

// IsOverloaded reports whether the proxy name should give established sessions
// away. That takes enough others to tell an outlier from noise.
func (t Table) IsOverloaded(name string, shares map[string]int) bool {
	const minProxyCount = 4
	if cmp.Or(shares[name], fullShare) > fullShare/4 {
		return false
	}
	index := slices.IndexFunc(t.Proxies, func(proxy Proxy) bool { return proxy.Name == name })
	return index >= 0 && len(t.SelectCell(t.Proxies[index].Cell).Proxies) >= minProxyCount
}
