package visit

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func (c *testCluster) getCurrentOwners() Owners {
	inventories := *c.inventories.Load()
	return inventories[len(inventories)-1].Owners
}

// expectEntry enters the visit of source 0, and expects the error expected within timeout.
func (c *testCluster) expectEntry(t *testing.T, timeout time.Duration, expected error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	m := c.joinVisit(0)
	_, err := m.Enter(ctx)
	if (err == nil) != (expected == nil) || err == nil && ctx.Err() != nil {
		t.Errorf("Enter returned %v with the context error %v, expected %v within %s", err, ctx.Err(), expected, timeout)
	}
	m.Leave()
	time.Sleep(time.Second)
}

func TestRepeatedFormerOwnersKeepTheirExpiry(t *testing.T) {
	for name, test := range map[string]struct {
		delay, retention time.Duration
		changeID         int64
		expected         error
	}{
		"expired":           {delay: returnTTL + time.Second, retention: returnTTL, changeID: 1},
		"about to expire":   {delay: returnTTL - time.Second, retention: returnTTL, changeID: 1},
		"shorter retention": {delay: time.Second, changeID: 1},
		"unexpired":         {delay: time.Second, retention: returnTTL, changeID: 1, expected: ErrNoQuorum},
		"replaced again":    {delay: returnTTL + time.Second, retention: returnTTL, changeID: 2, expected: ErrNoQuorum},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(4)
				former := FormerOwners{Owners: c.getCurrentOwners(), ChangeID: 1}
				c.replaceAgent(c.getOwner(1), nil)
				c.removeAgent(t, c.getOwner(0))
				c.SetOwners(c.getCurrentOwners(), returnTTL, former)
				time.Sleep(test.delay)
				former.ChangeID = test.changeID
				c.SetOwners(c.getCurrentOwners(), test.retention, former)
				time.Sleep(2 * time.Second)
				c.expectEntry(t, 5*time.Second, test.expected)
			})
		})
	}
}

// Of the two owners with the record, one is removed and the other fails or is silent.
func TestFailedFormerOwnerCountsOnceItsRecordExpires(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(4)
			removed, holder, outdated := c.getOwner(0), c.getOwner(1), c.getOwner(2)
			outdatedDirectory := c.directories[outdated]
			c.replaceAgent(outdated, nil)
			c.publishSlot(0)
			c.replaceAgent(outdated, outdatedDirectory)
			time.Sleep(returnTTL - time.Minute)
			c.removeAgent(t, removed)
			time.Sleep(1500 * time.Millisecond)
			c.replaceAgent(holder, nil)
			if isSilent {
				synctest.Wait()
				c.pausedAgent = holder
			}
			c.expectEntry(t, 50*time.Second, ErrNoQuorum)
			c.expectEntry(t, 8*time.Second, nil)
			time.Sleep(returnTTL + ballotListTimeout) // It ends refreshBallotList.
		})
	}
}
