package visit

import "time"

const (
	// repairerCount is the number of proxies that repair one group of owners.
	repairerCount = 3
	// volunteerDuration is how long another proxy repairs after an owner has had none of those.
	volunteerDuration = 5 * time.Minute
)

// repairDuty is the part of the repairs that one proxy does.
type repairDuty struct {
	// inventories has the owners, the current ones last.
	inventories []*inventory
	// rank orders the proxies that have the same owners.
	rank int
	// endTime, unless it is zero, is when the duty may change without an event.
	endTime time.Time
}

func (c *Client) volunteerForRepairs() {
	if previous := c.unwatchedTime.Swap(new(time.Now())); previous == nil || time.Since(*previous) > volunteerDuration {
		c.repairDue.notify()
	}
}

// findRepairDuty divides the groups among the proxies. Every proxy repairs all groups while there is a former
// inventory, since each must learn when that may expire. The ranks bound the rate of those rounds.
func (c *Client) findRepairDuty(proxyIndex int) (duty repairDuty, found bool) {
	inventories, unwatchedTime := c.listInventories(), c.unwatchedTime.Load()
	current := inventories[len(inventories)-1]
	groups := current.ListGroups()
	duty = repairDuty{inventories: inventories, rank: proxyIndex}
	switch {
	case proxyIndex < 0:
		return repairDuty{}, false
	case len(inventories) > 1:
		for _, former := range inventories[:len(inventories)-1] {
			if !former.isHeld && (duty.endTime.IsZero() || former.expiryTime.Before(duty.endTime)) {
				duty.endTime = former.expiryTime
			}
		}
	case unwatchedTime != nil && time.Since(*unwatchedTime) <= volunteerDuration:
		duty.rank, duty.endTime = proxyIndex%repairerCount, unwatchedTime.Add(volunteerDuration)
	case proxyIndex >= repairerCount*len(groups):
		return repairDuty{}, false
	case len(groups) > 1:
		duty.rank = proxyIndex / len(groups)
		group := newInventory(groups[(proxyIndex+duty.rank)%len(groups)])
		group.epoch, duty.inventories = current.epoch, []*inventory{group}
	}
	return duty, true
}
