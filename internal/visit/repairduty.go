package visit

import "slices"

// repairerCount is the number of proxies that repair one group of owners.
const repairerCount = 3

// repairDuty is the part of the repairs that one proxy does.
type repairDuty struct {
	// inventories has the owners, the current ones last.
	inventories []*inventory
	// rank orders the proxies that have the same owners.
	rank int
}

// findRepairDuty divides the groups among the proxies. The first ones repair
// all while there is a former inventory, since visits then move between groups.
func (c *Client) findRepairDuty(proxyIndex int) (duty repairDuty, found bool) {
	inventories := c.listInventories()
	current := inventories[len(inventories)-1]
	groups := current.ListGroups()
	switch {
	case proxyIndex < 0 || proxyIndex >= repairerCount*len(groups):
		return repairDuty{}, false
	case len(groups) == 1, len(inventories) > 1 && proxyIndex < repairerCount:
		return repairDuty{inventories: inventories, rank: proxyIndex}, true
	}
	rank := proxyIndex / len(groups)
	group := groups[(proxyIndex+rank)%len(groups)]
	// An owner has not caught up before it has heard from all with which it has shared a visit.
	for _, listed := range inventories {
		for _, other := range listed.ListGroups() {
			isShared := slices.ContainsFunc(other.ListNames(), func(name string) bool { return slices.Contains(group.ListNames(), name) })
			if isShared && !other.IsEqual(group) {
				return repairDuty{}, false
			}
		}
	}
	return repairDuty{inventories: []*inventory{newInventory(group)}, rank: rank}, true
}
