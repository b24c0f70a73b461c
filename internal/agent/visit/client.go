package visit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/protocol"
)

const (
	// ownerCount makes a visit survive the loss or the restart of one owner.
	ownerCount = 2
	// candidateCount bounds the agents that a member tries.
	candidateCount = 4
)

// ErrOwnerSilent reports that an agent cannot be reached, but may still have its visits.
var ErrOwnerSilent = errors.New("the visit's owner is silent")

// DialFunc returns the result of Directory.Join on the named agent. An error other
// than ErrOwnerSilent means that the agent has lost its visits.
type DialFunc func(ctx context.Context, agentName string, binding protocol.Binding) (protocol.Conn, error)

// Client finds the owners of visits for a proxy. It is safe for concurrent use.
type Client struct {
	dial DialFunc
	// inventories lists the current inventory last.
	inventories atomic.Pointer[[]inventory]
	members     sync.Map // each *Member is a key
}

type inventory struct {
	agentNames []string
	// expiryTime is zero for the current inventory.
	expiryTime time.Time
}

// candidate is an agent in the rendezvous order of one visit.
type candidate struct {
	name   string
	weight uint64
}

func compareCandidates(a, b candidate) int { return cmp.Compare(a.weight, b.weight) }

// NewClient returns a client with no agents.
func NewClient(dial DialFunc) *Client {
	c := &Client{dial: dial}
	c.inventories.Store(&[]inventory{{}})
	return c
}

// SetAgents replaces the inventory. For returnTTL, members also join the owners
// of the previous one, which know the visits that are between connections.
// Calls must not overlap.
func (c *Client) SetAgents(agentNames []string, returnTTL time.Duration) {
	inventories := slices.Clone(*c.inventories.Load())
	current := &inventories[len(inventories)-1]
	if slices.Equal(current.agentNames, agentNames) {
		return
	}
	current.expiryTime = time.Now().Add(returnTTL)
	inventories = append(slices.DeleteFunc(inventories, inventory.isExpired), inventory{agentNames: agentNames})
	c.inventories.Store(&inventories)
	for member := range c.members.Range {
		m := member.(*Member)
		m.update(m.joinOwnersLocked)
	}
}

func (i inventory) isExpired() bool { return !i.expiryTime.IsZero() && time.Now().After(i.expiryTime) }

// rankAgents returns the first candidateCount agents in the order of key.
func (i inventory) rankAgents(key Key) []candidate {
	prefix := append(key.Target.AppendTo(append(key.Source.AppendTo(make([]byte, 0, 256)), 0)), key.Protocol...)
	ranked := make([]candidate, 0, candidateCount+1)
	for _, name := range i.agentNames {
		next := candidate{name: name, weight: xxhash.Sum64(append(prefix, name...))}
		index, _ := slices.BinarySearchFunc(ranked, next, compareCandidates)
		ranked = slices.Insert(ranked, index, next)
		ranked = ranked[:min(len(ranked), candidateCount)]
	}
	return ranked
}

// Join makes a connection a member of its visit, without blocking. The caller
// must call Leave. handleChange is called in a new goroutine after a change of
// the member's Status.
func (c *Client) Join(binding protocol.Binding, handleChange func()) *Member {
	m := &Member{client: c, binding: binding, handleChange: handleChange}
	m.changed.L = &m.mutex
	m.ctx, m.cancel = context.WithCancel(context.Background())
	c.members.Store(m, nil)
	m.update(m.joinOwnersLocked)
	return m
}
