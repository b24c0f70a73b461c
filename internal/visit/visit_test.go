package visit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/protocol"
)

const returnTTL = 10 * time.Minute

var testSlot = Slot{Decoy: "full-1", SessionID: "first"}

// testCluster is a set of agents that can be killed, paused and restarted.
type testCluster struct {
	*Client
	mutex        sync.Mutex
	directories  map[string]*Directory
	conns        map[string][]protocol.Conn
	pausedAgent  string
	requestCount atomic.Int64
}

// delayedConn delays each message by up to a millisecond.
type delayedConn struct {
	protocol.Conn
	requestCount *atomic.Int64
}

func (c delayedConn) Read() (protocol.Message, error) {
	defer func() { time.Sleep(rand.N(time.Millisecond)) }()
	return c.Conn.Read()
}

func (c delayedConn) Write(messages ...protocol.Message) error {
	c.requestCount.Add(1)
	time.Sleep(rand.N(time.Millisecond))
	return c.Conn.Write(messages...)
}

func newTestCluster(agentCount int) *testCluster {
	c := &testCluster{directories: map[string]*Directory{}, conns: map[string][]protocol.Conn{}}
	c.Client = NewClient(c.dialAgent)
	c.growInventory(agentCount)
	c.repairRecords(context.Background(), c.listInventories())
	c.requestCount.Store(0)
	clear(c.conns)
	return c
}

func (c *testCluster) growInventory(agentCount int) {
	var names []string
	c.mutex.Lock()
	for index := range agentCount {
		names = append(names, fmt.Sprint("agent-", index))
		if c.directories[names[index]] == nil {
			c.directories[names[index]] = NewDirectory(returnTTL)
		}
	}
	c.mutex.Unlock()
	c.SetOwners(Owners{Agents: names}, returnTTL)
}

func (c *testCluster) dialAgent(ctx context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
	time.Sleep(rand.N(time.Millisecond))
	if name == c.pausedAgent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories[name] == nil {
		return nil, errors.New("connection refused")
	}
	conn := c.directories[name].Join(binding)
	c.conns[name] = append(c.conns[name], conn)
	return delayedConn{conn, &c.requestCount}, nil
}

// replaceAgent kills the agent if next is nil.
func (c *testCluster) replaceAgent(name string, next *Directory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, conn := range c.conns[name] {
		conn.Close()
	}
	c.directories[name] = next
}

func (c *testCluster) getOwner(rank int) string {
	inventories := *c.inventories.Load()
	return inventories[len(inventories)-1].rankOwners(NewKey(newBinding(0)))[rank].name
}

func newBinding(sourceIndex int) protocol.Binding {
	return protocol.Binding{Protocol: "ssh", Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 0, byte(sourceIndex)}), 40000)}
}

func (c *testCluster) joinVisit(sourceIndex int) *Member {
	return joinSession(c.Client, sourceIndex, fmt.Sprint(rand.Uint64()))
}

func joinSession(client *Client, sourceIndex int, sessionID string) *Member {
	binding := newBinding(sourceIndex)
	binding.SessionID = sessionID
	return client.Join(binding, func(*Member) {})
}

func (c *testCluster) publishSlot(sourceIndex int) {
	m := c.joinVisit(sourceIndex)
	_, _ = m.Enter(context.Background()) // It has no timeout.
	m.SetSlot(testSlot, 0)
	m.Leave()
	time.Sleep(time.Second)
}

func (c *testCluster) expectSlot(t *testing.T, sourceIndex int, expected Slot) {
	t.Helper()
	m := c.joinVisit(sourceIndex)
	record, _ := m.Enter(t.Context()) // It fails only after the test.
	if actual := record.Slot; actual != expected {
		t.Errorf("source %d has the slot %v, expected %v", sourceIndex, actual, expected)
	}
	m.KeepVisit()
	m.Leave()
	time.Sleep(time.Second)
}

// runConnection behaves as a proxy does, and returns the slot that it used, if any.
func (c *testCluster) runConnection(t *testing.T, sessionID string, cheapCount *atomic.Int64) Slot {
	time.Sleep(rand.N(20 * time.Millisecond))
	m := c.joinVisit(0)
	defer m.Leave()
	time.Sleep(rand.N(5 * time.Millisecond))
	if rand.N(4) == 0 { // a client that never logs in
		time.Sleep(time.Minute)
		return Slot{}
	}
	startTime := time.Now()
	record, _ := m.Enter(t.Context()) // It fails only after the test.
	if time.Since(startTime) > time.Second {
		t.Errorf("Enter took %s", time.Since(startTime))
	}
	if record.HasSlot() {
		if cheapCount.Load() > 0 {
			t.Error("a connection attached while another was on the cheap tier")
		}
		return record.Slot
	}
	defer cheapCount.Add(-1)
	if cheapCount.Add(1) > 1 {
		t.Error("two connections are on the cheap tier")
	}
	var created Slot
	if rand.N(3) == 0 {
		created = Slot{Decoy: "full-1", SessionID: sessionID}
		m.SetSlot(created, 0)
	}
	time.Sleep(rand.N(15 * time.Millisecond))
	return created
}

func TestConnectionsAgreeWhileAnOwnerFails(t *testing.T) {
	for round := range 600 {
		synctest.Test(t, func(t *testing.T) {
			c, slots := newTestCluster(3), make([]Slot, 8)
			var cheapCount atomic.Int64
			var connections sync.WaitGroup
			for index := range slots {
				connections.Go(func() { slots[index] = c.runConnection(t, fmt.Sprint(index), &cheapCount) })
			}
			time.Sleep(rand.N(30 * time.Millisecond))
			switch owner := c.getOwner(round % 2); round % 3 {
			case 0:
				c.replaceAgent(owner, nil)
			case 1:
				c.replaceAgent(owner, NewDirectory(returnTTL))
			default:
				c.growInventory(50)
			}
			connections.Wait()
			time.Sleep(time.Second)
			distinct := map[Slot]bool{{}: true}
			for _, slot := range slots {
				distinct[slot] = true
			}
			if len(distinct) > 2 {
				t.Errorf("the visit used the slots %v", slots)
			}
		})
	}
}

func TestIdleVisitSurvivesChangesOfItsOwners(t *testing.T) {
	for name, change := range map[string]func(*testCluster){
		"kill":    func(c *testCluster) { c.replaceAgent(c.getOwner(0), nil) },
		"restart": func(c *testCluster) { c.replaceAgent(c.getOwner(0), NewDirectory(returnTTL)) },
		"pause":   func(c *testCluster) { c.pausedAgent = c.getOwner(0) },
		"new proxy": func(c *testCluster) {
			former := (*c.inventories.Load())[1].Owners
			c.growInventory(500)
			next := (*c.inventories.Load())[2].Owners
			c.Client = NewClient(c.dialAgent)
			c.SetOwners(next, returnTTL, FormerOwners{Owners: former})
		},
		"growth": func(c *testCluster) { c.growInventory(500) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(4)
				firstOwner, secondOwner := c.getOwner(0), c.getOwner(1)
				c.publishSlot(0)
				synctest.Wait()
				change(c)
				c.expectSlot(t, 0, testSlot)
				// That connection has restored the second copy. A majority needs the first owner again.
				if name == "kill" {
					c.replaceAgent(firstOwner, NewDirectory(returnTTL))
				}
				c.pausedAgent = ""
				c.repairRecords(t.Context(), c.listInventories())
				c.replaceAgent(secondOwner, nil)
				time.Sleep(returnTTL - time.Minute)
				c.expectSlot(t, 0, testSlot)
				c.expectSlot(t, 1, Slot{})
				time.Sleep(returnTTL)
				c.expectSlot(t, 0, Slot{})
			})
		})
	}
}

func TestOnlyConnectionNeitherWaitsNorSendsARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(10)
		m := c.joinVisit(0)
		time.Sleep(10 * time.Millisecond) // the handshake
		startTime := time.Now()
		_, _ = m.Enter(t.Context()) // It has no timeout.
		delay := time.Since(startTime)
		m.Leave()
		time.Sleep(time.Second)
		if delay != 0 || c.requestCount.Load() != 0 || len(c.conns) != 2 {
			t.Errorf("Enter took %s, with %d requests to %d agents", delay, c.requestCount.Load(), len(c.conns))
		}
		if count := c.directories[c.getOwner(0)].CountVisits(); count != 0 {
			t.Errorf("the owner has %d visits, expected 0", count)
		}
	})
}

func TestPasswordsKeepTheirResultsAfterTheVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(3)
		for index, password := range []string{"a", "a", "b", "c", "d", "a", "c"} {
			m := c.joinVisit(0)
			_, _, _ = m.ReadState(t.Context()) // It has no timeout.
			if isAccepted := m.TryPassword(t.Context(), "root", password, 3); isAccepted != (password == "c") {
				t.Errorf("the result of attempt %d is %t", index, isAccepted)
			}
			m.Leave()
			time.Sleep(time.Hour)
		}
	})
}
