package visit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
)

// Owners names the nodes that own the visits of one inventory.
type Owners = config.VisitOwners

// FormerOwners is an inventory that the change with ChangeID has replaced.
type FormerOwners struct {
	Owners   Owners
	ChangeID int64
	// HasExpired is set if only blobs can be left on the owners.
	HasExpired bool
}

// inventory is immutable. A former one is part of each quorum until it expires, and
// is then searched for missing blobs during config.VisitOutageLimit.
type inventory struct {
	Owners
	homes flowtable.Homes
	// startTime is when the client learned that the inventory was replaced, or when isHeld ended.
	startTime time.Time
	// expiryTime is zero for the current inventory.
	expiryTime time.Time
	// isHeld suspends the expiry.
	isHeld bool
	// lists is nil for the current inventory.
	lists *ballotLists
	// epoch is set for the current inventory.
	epoch Epoch
}

func newInventory(owners Owners) *inventory {
	return &inventory{Owners: owners, homes: flowtable.NewHomes(owners.Cells)}
}

func (i *inventory) isExpired() bool {
	return !i.expiryTime.IsZero() && !i.isHeld && time.Now().After(i.expiryTime)
}

// candidate is an owner in the rendezvous order of one visit.
type candidate struct {
	name   string
	weight uint64
	// machine is set if the group has Machines.
	machine string
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.name, b.name))
}

// SetOwners is SetOwnersAt with the zero Epoch.
func (c *Client) SetOwners(next Owners, retention time.Duration, former ...FormerOwners) {
	c.SetOwnersAt(Epoch{}, next, retention, former...)
}

// SetOwnersAt replaces the inventory. For retention, members also need a majority of the
// previous one and of each of former, which know the visits that are between
// connections. A repeated ChangeID does not restart that time. A higher retention
// extends it, unless it has ended.
func (c *Client) SetOwnersAt(epoch Epoch, next Owners, retention time.Duration, former ...FormerOwners) {
	c.inventoryMutex.Lock()
	defer c.inventoryMutex.Unlock()
	inventories := slices.Clone(*c.inventories.Load())
	previous := inventories[len(inventories)-1].Owners
	inventories = slices.DeleteFunc(inventories[:len(inventories)-1], func(listed *inventory) bool {
		return listed.isExpired() && time.Since(listed.expiryTime) > config.VisitOutageLimit
	})
	expiryTime, increase := time.Now().Add(retention), max(retention-c.retention, 0)
	c.retention = retention
	c.cache.setReturnTTL(retention)
	for index, listed := range inventories {
		if listed.isExpired() {
			continue
		}
		listed.lists.extension.Add(int64(increase))
		lifetime := max(listed.expiryTime.Sub(listed.startTime), retention)
		inventories[index] = new(*listed)
		inventories[index].expiryTime, inventories[index].isHeld = listed.startTime.Add(lifetime), listed.isHeld && retention > 0
		if inventories[index].expiryTime.After(expiryTime) {
			inventories[index].expiryTime = expiryTime
		}
	}
	replaced := slices.DeleteFunc(slices.Clone(former), func(change FormerOwners) bool { return c.appliedChanges[change.ChangeID] })
	for _, change := range former {
		c.appliedChanges[change.ChangeID] = true
	}
	for _, change := range append(replaced, FormerOwners{Owners: previous}) {
		if change.Owners.IsEqual(next) {
			continue
		}
		added := newInventory(change.Owners)
		if added.startTime, added.expiryTime, added.lists = time.Now(), expiryTime, (&ballotLists{}); change.HasExpired {
			added.expiryTime = time.Now().Add(-time.Nanosecond)
		} else {
			inventories = slices.DeleteFunc(inventories, func(listed *inventory) bool { return listed.IsEqual(change.Owners) })
		}
		inventories = append(inventories, added)
	}
	current := newInventory(next)
	current.epoch = epoch
	c.inventories.Store(new(append(inventories, current)))
	for _, listed := range inventories {
		c.startBallotLists(listed)
	}
	c.updateMembers()
	if !previous.IsEqual(next) || len(replaced) > 0 || !c.isRepairer.Load() || len(next.Groups) > 0 {
		c.repairDue.notify()
	}
}

// holdFormerOwners suspends the expiry of the former inventories, or starts their retention anew.
func (c *Client) holdFormerOwners(isHeld bool) {
	c.inventoryMutex.Lock()
	defer c.inventoryMutex.Unlock()
	inventories, isChanged := slices.Clone(*c.inventories.Load()), false
	for index, listed := range inventories[:len(inventories)-1] {
		if listed.isExpired() || listed.isHeld == isHeld || listed.IsEqual(Owners{}) {
			continue
		}
		changed := new(*listed)
		changed.isHeld, changed.startTime, changed.expiryTime = isHeld, time.Now(), time.Now().Add(c.retention)
		inventories[index], isChanged = changed, true
	}
	if isChanged {
		c.inventories.Store(&inventories)
		c.updateMembers()
	}
}

func (c *Client) updateMembers() {
	for member := range c.members.Range {
		m := member.(*Member)
		m.update(m.setInventoriesLocked)
	}
}

func (c *Client) getEpoch() Epoch {
	inventories := *c.inventories.Load()
	return inventories[len(inventories)-1].epoch
}

// listPastOwners returns the owners of key in all inventories, the latest first, apart from excludedNames.
func (c *Client) listPastOwners(key Key, excludedNames []string) (names []string) {
	for _, listed := range slices.Backward(*c.inventories.Load()) {
		for _, owner := range listed.rankOwners(key) {
			if !slices.Contains(excludedNames, owner.name) && !slices.Contains(names, owner.name) && c.IsInInventory(owner.name) {
				names = append(names, owner.name)
			}
		}
	}
	return names
}

// rankOwners returns the owners of key in their order.
func (i *inventory) rankOwners(key Key) []candidate {
	prefix := append(key.Target.AppendTo(append(key.Source.AppendTo(make([]byte, 0, 256)), 0)), key.Protocol...)
	ranked := make([]candidate, 0, config.VisitAgentCount+2)
	group := i.Owners
	if !i.homes.IsEmpty() {
		group = i.Groups[i.homes.GetCell(flowtable.FindShard(key.Source, key.Target)).GroupIndex]
	}
	for agentIndex, name := range group.Agents {
		next := candidate{name: name, weight: xxhash.Sum64(append(prefix, name...))}
		if len(group.Machines) > 0 {
			next.machine = group.Machines[agentIndex]
			ranked = slices.DeleteFunc(ranked, func(other candidate) bool { return other.machine == next.machine && compareCandidates(next, other) < 0 })
			if slices.ContainsFunc(ranked, func(other candidate) bool { return other.machine == next.machine }) {
				continue
			}
		}
		index, _ := slices.BinarySearchFunc(ranked, next, compareCandidates)
		ranked = slices.Insert(ranked, index, next)
		ranked = ranked[:min(len(ranked), config.VisitAgentCount)]
	}
	witnesses := group.ListWitnesses()
	for index, name := range witnesses {
		ranked = append(ranked, candidate{name: name, weight: math.MaxUint64 - uint64(len(witnesses)-index)})
	}
	return ranked
}
