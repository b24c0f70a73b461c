package visit

// repairerCount is the number of proxies that repair one group of owners.
const repairerCount = 3

// repairDuty is the part of the repairs that one proxy does.
type repairDuty struct {
	// inventories has the owners, the current ones last.
	inventories []*inventory
	// rank orders the proxies that have the same owners.
	rank int
}

// findRepairDuty divides the groups among the proxies. Every proxy repairs all groups while there is a former
// inventory, since blobs that have not moved by its expiry are lost. The ranks bound the rate of those rounds.
func (c *Client) findRepairDuty(proxyIndex int) (duty repairDuty, found bool) {
	inventories := c.listInventories()
	groups := inventories[len(inventories)-1].ListGroups()
	switch {
	case proxyIndex < 0, len(inventories) == 1 && proxyIndex >= repairerCount*len(groups):
		return repairDuty{}, false
	case len(inventories) > 1, len(groups) == 1:
		return repairDuty{inventories: inventories, rank: proxyIndex}, true
	}
	rank := proxyIndex / len(groups)
	return repairDuty{inventories: []*inventory{newInventory(groups[(proxyIndex+rank)%len(groups)])}, rank: rank}, true
}
