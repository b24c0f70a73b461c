package visit

import (
	"testing"
	"time"
)

func TestMemberThatHasLeftFollowsTheInventory(t *testing.T) {
	runOnCluster(t, Owners{Agents: []string{"a"}}, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 100)
		leaveVisit(writer)
		cutLink := linkName{0, "a"}
		c.setLink(cutLink, linkCut)
		left := joinSession(c.proxies[0], 0, "left")
		left.Fence(1)
		left.Leave()
		c.setInventory(threeAgents)
		time.Sleep(10 * time.Second)
		// Alone, the blank owner would pass for a new deployment.
		c.setLink(linkName{1, "a"}, linkCut)
		c.startOwner("a", NewDirectory(returnTTL))
		c.setLink(cutLink, linkPaused)
		time.Sleep(2 * time.Second)
		c.healNetwork()
		<-left.Done()
		c.expectPayloadSizes(t, 100)
	})
}
