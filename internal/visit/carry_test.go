package visit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMemberCarriesAnotherRecordOnlyToALateOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(3)
		bystander := c.joinVisit(0)
		bystander.KeepVisit()
		setState := func(step int, ownerRanks ...int) (requestCount int64) {
			previousCount := c.requestCount.Load()
			for _, rank := range ownerRanks {
				time.Sleep(lateTimeout / 4)
				sendRequest(t, c.directories[c.getOwner(rank)], request{Record: Record{Ballot: ballot{Number: 1, Step: step}}})
			}
			time.Sleep(time.Second)
			return c.requestCount.Load() - previousCount
		}
		setState(1, 0, 1) // The first state makes the bystander keep the visit.
		if count := setState(2, 0, 1); count != 0 {
			t.Errorf("the bystander has sent %d requests to owners that got the record in time, expected 0", count)
		}
		setState(3, 0)
		if step := sendRequest(t, c.directories[c.getOwner(1)], request{}).Record.Ballot.Step; step != 3 {
			t.Errorf("the owner that the proposer has missed has step %d, expected 3", step)
		}
		bystander.Leave()
		time.Sleep(time.Second)
	})
}
