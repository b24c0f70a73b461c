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
