package visit

import (
	"cmp"
	"context"
	"math"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/flowtable"
	"decoysplice/internal/protocol"
)

// DialFunc returns the result of Directory.Join on the named node.
type DialFunc func(ctx context.Context, ownerName string, binding protocol.Binding) (protocol.Conn, error)

// Client finds the owners of visits for a proxy. It is safe for concurrent use.
type Client struct {
	// IsInInventory reports false for a node that the operator has removed. It may be replaced before the first Join.
	IsInInventory func(ownerName string) bool

	// GetMachine returns equal values for nodes that fail together. It may be replaced before the first Join.
	GetMachine func(ownerName string) string

	// StartTask runs task concurrently. It may be replaced before the first Join, by a pool whose stacks have grown.
	StartTask func(task func())

	repairDue  signal
	isRepairer atomic.Bool
	dial       DialFunc
	getTime    func() time.Time
	// inventories lists the current inventory last.
	inventories atomic.Pointer[[]*inventory]
	members     sync.Map // each *Member is a key until it is done, since it can commit after Leave
	// appliedChanges has each FormerOwners.ChangeID that SetOwners has received.
	appliedChanges map[int64]bool
	// retention is the latest argument of SetOwners.
	retention time.Duration
}

// Owners names the nodes that own the visits of one inventory.
type Owners = config.VisitOwners

// FormerOwners is an inventory that the change with ChangeID has replaced.
type FormerOwners struct {
	Owners   Owners
	ChangeID int64
}

type inventory struct {
	Owners
	homes flowtable.Homes
	// startTime is when SetOwners learned that the inventory was replaced.
	startTime time.Time
	// expiryTime is zero for the current inventory.
	expiryTime time.Time
	// lists is nil for the current inventory.
	lists *ballotLists
}

func newInventory(owners Owners) *inventory {
	return &inventory{Owners: owners, homes: flowtable.NewHomes(owners.Cells)}
}

// candidate is an owner in the rendezvous order of one visit.
type candidate struct {
	name   string
	weight uint64
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(a.weight, b.weight), cmp.Compare(a.name, b.name))
}

// NewClient returns a client with no owners.
func NewClient(dial DialFunc) *Client {
	c := &Client{IsInInventory: func(string) bool { return true }, dial: dial, getTime: time.Now, appliedChanges: map[int64]bool{}}
	c.GetMachine, c.repairDue = func(ownerName string) string { return ownerName }, make(signal, 1)
	c.StartTask = func(task func()) { go task() }
	c.inventories.Store(&[]*inventory{{}})
	return c
}

// SetOwners replaces the inventory. For retention, members also need a majority of the
// previous one and of each of former, which know the visits that are between
// connections. A repeated ChangeID does not restart that time. A higher retention
// extends it, unless it has ended. Calls must not overlap.
func (c *Client) SetOwners(next Owners, retention time.Duration, former ...FormerOwners) {
	inventories := slices.DeleteFunc(slices.Clone(*c.inventories.Load()), (*inventory).isExpired)
	previous := inventories[len(inventories)-1].Owners
	inventories = inventories[:len(inventories)-1]
	expiryTime, increase := time.Now().Add(retention), max(retention-c.retention, 0)
	c.retention = retention
	for index, listed := range inventories {
		listed.lists.extension.Add(int64(increase))
		lifetime := max(listed.expiryTime.Sub(listed.startTime), retention)
		inventories[index] = new(*listed)
		inventories[index].expiryTime = listed.startTime.Add(lifetime)
		if inventories[index].expiryTime.After(expiryTime) {
			inventories[index].expiryTime = expiryTime
		}
	}
	var replaced []Owners
	for _, change := range former {
		if !c.appliedChanges[change.ChangeID] {
			replaced = append(replaced, change.Owners)
		}
	}
	for _, change := range former {
		c.appliedChanges[change.ChangeID] = true
	}
	for _, owners := range append(replaced, previous) {
		if !owners.IsEqual(next) {
			inventories = slices.DeleteFunc(inventories, func(listed *inventory) bool { return listed.IsEqual(owners) })
			added := newInventory(owners)
			added.startTime, added.expiryTime, added.lists = time.Now(), expiryTime, &ballotLists{}
			inventories = append(inventories, added)
		}
	}
	c.inventories.Store(new(append(inventories, newInventory(next))))
	for _, listed := range inventories {
		c.startBallotLists(listed)
	}
	c.updateMembers()
	if !previous.IsEqual(next) || len(replaced) > 0 || !c.isRepairer.Load() || len(next.Groups) > 0 {
		c.repairDue.notify()
	}
}

func (c *Client) updateMembers() {
	for member := range c.members.Range {
		m := member.(*Member)
		m.update(m.setInventoriesLocked)
	}
}

func (i *inventory) isExpired() bool { return !i.expiryTime.IsZero() && time.Now().After(i.expiryTime) }

// rankOwners returns the owners of key in their order.
func (i *inventory) rankOwners(key Key) []candidate {
	prefix := append(key.Target.AppendTo(append(key.Source.AppendTo(make([]byte, 0, 256)), 0)), key.Protocol...)
	ranked := make([]candidate, 0, config.VisitAgentCount+2)
	group := i.Owners
	if !i.homes.IsEmpty() {
		group = i.Groups[i.homes.GetCell(flowtable.FindShard(key.Source, key.Target)).GroupIndex]
	}
	for _, name := range group.Agents {
		next := candidate{name: name, weight: xxhash.Sum64(append(prefix, name...))}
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

// Observe returns a member that is no connection of the visit: it never has the token, and does not keep the visit.
func (c *Client) Observe(key Key) *Member {
	binding := protocol.Binding{Source: netip.AddrPortFrom(key.Source, 0), Target: netip.AddrPortFrom(key.Target, 0), Protocol: key.Protocol}
	return c.Join(binding, func(*Member) {})
}

// Join makes a connection a member of its visit, without blocking. The caller
// must call Leave. handleChange is called in a new goroutine after a change of
// the member's Status.
func (c *Client) Join(binding protocol.Binding, handleChange func(*Member)) *Member {
	m := &Member{client: c, binding: binding, session: sessionEpoch{SessionID: binding.SessionID}, handleChange: handleChange}
	if m.isObserver() {
		m.intent = intentNone
	}
	m.changed.L = &m.mutex
	ctx, cancel := context.WithCancel(context.Background())
	m.ctx, m.cancel = ctx, func() {
		cancel()
		c.members.Delete(m)
	}
	c.members.Store(m, nil)
	m.update(m.setInventoriesLocked)
	return m
}
