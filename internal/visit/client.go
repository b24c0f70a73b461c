package visit

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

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
	// unwatchedTime is when an owner has last reported that it has no repairer.
	unwatchedTime atomic.Pointer[time.Time]
	cache         *recordCache
	// firstErasureIDs maps an owner's name to the first view.ErasureID that the client has seen.
	firstErasureIDs sync.Map

	// inventoryMutex orders the changes of inventories, and guards the rest.
	inventoryMutex sync.Mutex
	// appliedChanges has each FormerOwners.ChangeID that SetOwners has received.
	appliedChanges map[int64]bool
	// retention is the latest argument of SetOwners.
	retention time.Duration
}

// NewClient returns a client with no owners.
func NewClient(dial DialFunc) *Client {
	c := &Client{IsInInventory: func(string) bool { return true }, dial: dial, getTime: time.Now, appliedChanges: map[int64]bool{}, cache: newRecordCache()}
	c.GetMachine, c.repairDue = func(ownerName string) string { return ownerName }, make(signal, 1)
	c.StartTask = func(task func()) { go task() }
	c.inventories.Store(&[]*inventory{{}})
	return c
}

// CountFormerOwners returns the number of earlier inventories whose owners a login still needs.
func (c *Client) CountFormerOwners() (count int) {
	inventories := *c.inventories.Load()
	for _, former := range inventories[:len(inventories)-1] {
		if !former.isExpired() && !former.IsEqual(Owners{}) {
			count++
		}
	}
	return count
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
		if ctx.Err() == nil {
			m.cacheRecordLocked()
		}
		cancel()
		c.members.Delete(m)
	}
	c.members.Store(m, nil)
	m.update(m.setInventoriesLocked)
	return m
}
