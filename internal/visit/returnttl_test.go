package visit

import (
	"testing"
	"testing/synctest"
	"time"
)

const raisedTTL = 3 * returnTTL

func (c *testCluster) raiseReturnTTL() {
	for _, directory := range c.directories {
		directory.SetReturnTTL(raisedTTL)
	}
	c.SetOwners(c.getCurrentOwners(), raisedTTL)
}

func TestRaisedReturnTTLAppliesToDepartedVisits(t *testing.T) {
	for _, name := range []string{"running", "restarted", "stopped"} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(1)
				closeStore := c.directories["agent-0"].OpenStore(path)
				defer closeStore()
				c.publishSlot(0)
				c.publishSlot(1)
				time.Sleep(returnTTL / 2)
				if name != "stopped" {
					c.raiseReturnTTL()
					time.Sleep(returnTTL)
				}
				if name != "running" {
					closeStore()
					restarted := NewDirectory(raisedTTL)
					defer restarted.OpenStore(path)()
					c.replaceAgent("agent-0", restarted)
				}
				if name == "stopped" {
					time.Sleep(returnTTL)
				}
				time.Sleep(3*returnTTL/2 - time.Minute)
				c.expectSlot(t, 0, testSlot)
				time.Sleep(2 * time.Minute)
				c.expectSlot(t, 1, Slot{})
			})
		})
	}
}

// Of the two owners with the record, one is removed, and the other fails after the change.
func TestRaisedReturnTTLExtendsFormerOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(4)
		removed, holder, outdated := c.getOwner(0), c.getOwner(1), c.getOwner(2)
		outdatedDirectory := c.directories[outdated]
		c.replaceAgent(outdated, nil)
		c.publishSlot(0)
		c.replaceAgent(outdated, outdatedDirectory)
		c.removeAgent(t, removed)
		time.Sleep(1500 * time.Millisecond)
		c.raiseReturnTTL()
		c.replaceAgent(holder, nil)
		time.Sleep(2 * returnTTL)
		c.expectEntry(t, 5*time.Second, ErrNoQuorum)
		time.Sleep(returnTTL + ballotListTimeout)
		c.SetOwners(c.getCurrentOwners(), 2*raisedTTL)
		c.expectEntry(t, 5*time.Second, nil)
	})
}

func TestRestoredReturnTTLDoesNotExtendFormerOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(4)
		c.removeAgent(t, c.getOwner(0))
		expected := time.Now().Add(returnTTL)
		time.Sleep(returnTTL / 2)
		c.SetOwners(c.getCurrentOwners(), returnTTL/4)
		c.SetOwners(c.getCurrentOwners(), returnTTL)
		inventories := *c.inventories.Load()
		if actual := inventories[len(inventories)-2].expiryTime; !actual.Equal(expected) {
			t.Errorf("the former owners expire at %s, expected %s", actual, expected)
		}
		time.Sleep(2*returnTTL + ballotListTimeout) // ends the requests for their lists
	})
}

func TestVisitDoesNotExpireUnderALoginThatWaitsForItsOwners(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		owners := c.rankOwnerNames()
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 1)
		leaveVisit(m)
		c.stopOwner(owners[0])
		c.stopOwner(owners[1])
		time.Sleep(returnTTL - 10*time.Second)
		time.AfterFunc(40*time.Second, func() { c.startOwner(owners[1], copyDisk(c.owners[owners[1]], recoveryIntact)) })
		c.expectPayloadSizes(t, 1)
	})
}
