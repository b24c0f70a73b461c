package visit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/atomicfile"
)

// expectPassword tries password, for an account that accepts the second one, and leaves.
func expectPassword(t *testing.T, m *Member, password string, expected bool) {
	t.Helper()
	_, _, _ = m.ReadState(t.Context()) // It has no timeout.
	if isAccepted := m.TryPassword(t.Context(), "root", password, 2); isAccepted != expected {
		t.Errorf("the result of %q is %t, expected %t", password, isAccepted, expected)
	}
	m.Leave()
	time.Sleep(time.Second)
}

func TestChosenPasswordSurvivesAPowerLossOfAllOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, syncedPaths := newTestCluster(3), map[string]string{}
		for name, d := range c.directories {
			defer d.OpenStore(t.TempDir())()
			syncedPaths[name] = t.TempDir()
			d.store.log.mutex.Lock()
			d.store.log.current.file = copiedFile{d.store.log.current.file.(atomicfile.LinkedFile).File, syncedPaths[name]}
			d.store.log.mutex.Unlock()
		}
		expectPassword(t, c.joinVisit(0), "first", false)
		expectPassword(t, c.joinVisit(0), "second", true)
		for name, path := range syncedPaths {
			restarted := NewDirectory(returnTTL)
			defer restarted.OpenStore(path)()
			c.replaceAgent(name, restarted)
		}
		time.Sleep(2 * returnTTL)
		expectPassword(t, c.joinVisit(0), "second", true)
		expectPassword(t, c.joinVisit(0), "third", false)
	})
}

func TestStoredPasswordsOutliveTheVisitAndExpire(t *testing.T) {
	for _, hasSlot := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, path := newTestCluster(1), t.TempDir()
			closeStore := c.directories["agent-0"].OpenStore(path)
			restartAfter := func(delay time.Duration) {
				time.Sleep(delay)
				closeStore()
				restarted := NewDirectory(returnTTL)
				closeStore = restarted.OpenStore(path)
				c.replaceAgent("agent-0", restarted)
			}
			expectPassword(t, c.joinVisit(0), "first", false)
			restartAfter(0)
			expectPassword(t, c.joinVisit(0), "second", true)
			if hasSlot {
				c.publishSlot(0)
			}
			restartAfter(passwordTTL / 3)
			restartAfter(passwordTTL / 3)
			expectPassword(t, c.joinVisit(0), "second", true)
			restartAfter(passwordTTL / 2)
			restartAfter(passwordTTL/2 + 3*returnTTL)
			if count := c.directories["agent-0"].CountVisits(); count != 0 {
				t.Errorf("the owner has %d visits after passwordTTL, expected 0", count)
			}
			closeStore()
		})
	}
}

func TestChosenPasswordIsCopiedToEmptyOwners(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		joinVisit := func() *Member { return joinSession(c.proxies[0], 0, fmt.Sprint(c.drawInt(1<<60))) }
		expectPassword(t, joinVisit(), "first", false)
		expectPassword(t, joinVisit(), "second", true)
		c.eraseInTurn(t, listVisitOwners(threeAgents))
		expectPassword(t, joinVisit(), "second", true)
		expectPassword(t, joinVisit(), "third", false)
	})
}
