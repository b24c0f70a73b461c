package visit

import (
	"fmt"
	"testing"
	"time"
)

func TestPausedOwnerDelaysAWriteBriefly(t *testing.T) {
	const stallLimit = 250 * time.Millisecond
	for _, sizes := range [][]int{{100, 100}, {100, 2 * tailLimit}, {2 * tailLimit, 2 * tailLimit}} {
		for ownerIndex := range len(threeAgents.Agents) {
			t.Run(fmt.Sprint(sizes, ownerIndex), func(t *testing.T) {
				runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
					m, _ := c.enterVisit(t, newBinding(0))
					commitDeltas(t, m, sizes[0])
					time.Sleep(time.Second)
					c.setLink(linkName{2, c.rankOwnerNames()[ownerIndex]}, linkPaused)
					startTime := time.Now()
					if commitDeltas(t, m, sizes[1]); time.Since(startTime) > stallLimit {
						t.Errorf("the append took %s, expected at most %s", time.Since(startTime), stallLimit)
					}
					c.healNetwork()
					leaveVisit(m)
					c.expectPayloadSizes(t, sizes...)
				})
			})
		}
	}
}

func TestSecondLateOwnerDoesNotKeepAWriteOnAPausedHolder(t *testing.T) {
	const stallLimit = 500 * time.Millisecond
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		m, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, m, 2*tailLimit)
		time.Sleep(time.Second)
		c.setLink(linkName{2, c.rankOwnerNames()[2]}, linkPaused)
		m.probeOwners()
		time.Sleep(lateTimeout)
		c.setLink(linkName{2, c.rankOwnerNames()[0]}, linkPaused)
		time.AfterFunc(holderProbeDelay+lateTimeout+10*time.Millisecond, func() { c.setLink(linkName{2, c.rankOwnerNames()[2]}, linkUp) })
		startTime := time.Now()
		if commitDeltas(t, m, 2*tailLimit); time.Since(startTime) > stallLimit {
			t.Errorf("the append took %s, expected at most %s", time.Since(startTime), stallLimit)
		}
		c.healNetwork()
		leaveVisit(m)
		c.expectPayloadSizes(t, 2*tailLimit, 2*tailLimit)
	})
}
