package visit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

// runWithReturningProxy lets the proxy of enterVisit return its records.
func runWithReturningProxy(t *testing.T, test func(*testing.T, *modelCluster)) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go c.proxies[2].RunRepairs(ctx, func() int { return -1 })
		test(t, c)
	})
}

func (c *modelCluster) writeAndLeave(t *testing.T, size int) {
	writer, _ := c.enterVisit(t, newBinding(0))
	commitDeltas(t, writer, size)
	leaveVisit(writer)
}

// eraseOwners starts the owners one after another, while a login through another proxy waits for them.
// The proxy that has the record reaches each owner a second later.
func (c *modelCluster) eraseOwners(t *testing.T, interval time.Duration, names ...string) (state State) {
	for _, name := range names {
		c.stopOwner(name)
	}
	go func() {
		for _, name := range names {
			time.Sleep(interval)
			c.setLink(linkName{2, name}, linkCut)
			c.startOwner(name, NewDirectory(returnTTL))
			time.AfterFunc(time.Second, func() { c.setLink(linkName{2, name}, linkUp) })
		}
	}()
	reader := joinSession(c.proxies[0], 0, "reader")
	defer leaveVisit(reader)
	state, err := reader.Enter(t.Context())
	testenv.RequireNoError(t, err)
	return state
}

func TestVisitOutlivesTheDisksOfAllItsOwners(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Second, time.Minute} {
		runWithReturningProxy(t, func(t *testing.T, c *modelCluster) {
			c.writeAndLeave(t, 100)
			if state := c.eraseOwners(t, interval, "a", "b", "c"); state.Version != 1 {
				t.Errorf("with starts %s apart, the version is %d, expected 1", interval, state.Version)
			}
			c.expectPayloadSizes(t, 100)
		})
	}
}

func TestOutdatedOwnerDoesNotRollBackAnErasedMajority(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Minute} {
		runWithReturningProxy(t, func(t *testing.T, c *modelCluster) {
			c.writeAndLeave(t, 100)
			c.cutOffOwner("c")
			c.writeAndLeave(t, 200)
			c.stopOwner("a")
			c.stopOwner("b")
			c.healNetwork()
			if state := c.eraseOwners(t, interval, "a", "b"); state.Version != 2 {
				t.Errorf("with starts %s apart, the version is %d, expected 2", interval, state.Version)
			}
		})
	}
}

func TestOnlyAVisitWhoseBlobsAreErasedIsRefused(t *testing.T) {
	runWithReturningProxy(t, func(t *testing.T, c *modelCluster) {
		c.writeAndLeave(t, 9000)
		c.eraseOwners(t, 0, "a", "b", "c")
		other, _ := c.enterVisit(t, newBinding(1))
		commitDeltas(t, other, 9000)
		leaveVisit(other)
		if _, err := c.readPayloadSizes(t); !errors.Is(err, ErrLost) {
			t.Errorf("the error is %v, expected %v", err, ErrLost)
		}
		time.Sleep(returnTTL)
		c.expectPayloadSizes(t)
	})
}

// The proxy of enterVisit returns nothing here, like one that has restarted.
func TestKnownIssueOfErasedOwnersWhoseProxyHasRestarted(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		c.writeAndLeave(t, 100)
		if state := c.eraseOwners(t, 0, "a", "b", "c"); state.Version != 0 {
			t.Errorf("the version is %d: the issue is fixed", state.Version)
		}
	})
}

func TestKnownIssueOfACellThatStaysCutOffAfterItsDrain(t *testing.T) {
	runOnCluster(t, buildCellOwners(0, "abc", "def"), func(t *testing.T, c *modelCluster) {
		for _, name := range c.inventory.Groups[0].Agents {
			c.setLink(linkName{0, name}, linkCut)
			c.setLink(linkName{1, name}, linkCut)
		}
		c.changeOwnersWithoutLastProxy(buildCellOwners(1, "abc", "def"))
		time.Sleep(returnTTL + time.Minute)
		c.writeAndLeave(t, 100)
		expectVersion(t, c.proxies[0], 0, nil)
	})
}

func TestProxyReturnsNoExpiredRecord(t *testing.T) {
	runWithReturningProxy(t, func(t *testing.T, c *modelCluster) {
		c.writeAndLeave(t, 100)
		time.Sleep(returnTTL)
		if state := c.eraseOwners(t, 0, "a", "b", "c"); state.Version != 0 {
			t.Errorf("the version is %d, expected 0", state.Version)
		}
	})
}

func TestOneErasedOwnerDelaysNoLogin(t *testing.T) {
	runWithReturningProxy(t, func(t *testing.T, c *modelCluster) {
		c.writeAndLeave(t, 100)
		c.startOwner(c.rankOwnerNames()[0], NewDirectory(returnTTL))
		startTime := time.Now()
		m, _ := c.enterVisit(t, newBinding(0))
		defer leaveVisit(m)
		if duration := time.Since(startTime); duration > answerTimeout {
			t.Errorf("the login took %s, expected at most %s", duration, answerTimeout)
		}
	})
}

func TestProxyThatStartsLongAfterNewOwnersDelaysNoLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{directories: map[string]*Directory{}, conns: map[string][]protocol.Conn{}}
		c.Client = NewClient(c.dialAgent)
		c.growInventory(3)
		time.Sleep(2 * returnTimeout)
		c.repairRecords(t.Context(), c.listInventories())
		startTime, m := time.Now(), c.joinVisit(0)
		defer leaveVisit(m)
		if _, err := m.Enter(t.Context()); err != nil || time.Since(startTime) > answerTimeout {
			t.Errorf("the login took %s, with the error %v, expected at most %s", time.Since(startTime), err, answerTimeout)
		}
	})
}

func TestRecordCacheDropsItsOldestRecordsAtItsLimit(t *testing.T) {
	cache := newRecordCache()
	cache.setReturnTTL(returnTTL)
	for index := range 200 {
		cache.addRecord(NewKey(newBinding(index%100)), Record{State: State{Log: deltaLog{Tail: binaryString(make([]byte, recordCacheLimit/32))}}}, nil)
	}
	if records := cache.listRecords(); len(records) != 31 || records[0].key != NewKey(newBinding(69)) {
		t.Errorf("the cache has %d records from %v, expected the last 31", len(records), records[0].key)
	}
}
