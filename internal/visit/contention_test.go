package visit

import (
	"context"
	"sync"
	"testing"
	"time"
)

func TestManyMembersAgreeOnOneChangeOverSlowLinks(t *testing.T) {
	const memberCount, latency, timeout = 100, 50 * time.Millisecond, 2 * time.Minute
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		first, _ := c.enterVisit(t, newBinding(0))
		slot := Slot{Decoy: "full", SessionID: first.GetBinding().SessionID}
		first.propose(func(state *State) { state.Slot = slot })
		first.Leave()
		var members []*Member
		for len(members) < memberCount {
			m, _ := c.enterVisit(t, newBinding(0))
			m.KeepVisit()
			members = append(members, m)
		}
		c.update(func() { c.latency = latency })
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		var changes sync.WaitGroup
		for index, m := range members {
			changes.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				m.MarkShared(slot)
				if state, err := m.WaitForChanges(ctx); err != nil || !state.IsShared {
					t.Errorf("IsShared of member %d is %t (error %v), expected true", index, state.IsShared, err)
				}
			})
		}
		changes.Wait()
		for _, m := range members {
			m.Leave()
		}
	})
}
