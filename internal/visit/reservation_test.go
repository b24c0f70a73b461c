package visit

import (
	"testing"
	"time"
)

// The owners keep the memberships of a killed proxy, which answer nothing, for a takeover.
func TestLoginDoesNotWaitForTheHandshakeOfAKilledProxy(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 1)
		leaveVisit(writer)
		time.Sleep(time.Second)

		binding := newBinding(0)
		binding.SessionID = "handshake"
		for _, name := range c.rankOwnerNames() {
			conn := c.owners[name].Join(binding)
			defer time.AfterFunc(10*time.Second, func() { conn.Close() }).Stop()
		}
		startTime := time.Now()
		reader, state := c.enterVisit(t, newBinding(0))
		defer leaveVisit(reader)
		if delay := time.Since(startTime); delay > time.Second || state.Version != 1 {
			t.Errorf("the login got version %d after %s, expected 1 within 1s", state.Version, delay)
		}
	})
}
