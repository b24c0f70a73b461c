package flowtable

import (
	"cmp"
	"slices"
)

const (
	// fullShare is the part of its configured weight that a proxy normally has,
	// and minShare the part that it keeps at any load.
	fullShare, minShare = 8, 2
	// A proxy loses one part for each loadStepPercent by which its load exceeds the
	// mean plus loadTolerancePercent, once it is above busyPercent.
	loadStepPercent, loadTolerancePercent, busyPercent = 5, 5, 40
)

// ComputeShares returns the share of each proxy that is much busier than the
// others. health and loads, in percent, are keyed by proxy name.
func (t Table) ComputeShares(health map[string]Health, loads map[string]int) map[string]int {
	candidates, totalLoad := t.selectCandidates(health), 0
	for _, proxy := range candidates {
		totalLoad += loads[proxy.Name]
	}
	shares := map[string]int{}
	for _, proxy := range candidates {
		threshold := max(totalLoad/len(candidates)+loadTolerancePercent, busyPercent)
		if stepCount := (loads[proxy.Name] - threshold) / loadStepPercent; stepCount > 0 {
			shares[proxy.Name] = max(fullShare-stepCount, minShare)
		}
	}
	return shares
}

// ApplyShares returns t with its weights scaled by a result of ComputeShares.
func (t Table) ApplyShares(shares map[string]int) Table {
	t.Proxies = slices.Clone(t.Proxies)
	for index, proxy := range t.Proxies {
		t.Proxies[index].Weight *= cmp.Or(shares[proxy.Name], fullShare)
	}
	return t
}
