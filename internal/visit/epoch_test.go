package visit

import (
	"context"
	"errors"
	"testing"
	"time"
)

var changedEpoch = Epoch{SettingsVersion: 2, ChangeID: 1}

// changeOwnersWithoutLastProxy reaches neither the proxy of enterVisit nor the owners themselves.
func (c *modelCluster) changeOwnersWithoutLastProxy(next Owners) {
	c.addOwners(next)
	for _, proxy := range c.proxies[:2] {
		proxy.SetOwnersAt(changedEpoch, next, returnTTL)
	}
}

// enterThrough returns the version that a new connection of the proxy finds within 5 s.
func enterThrough(proxy *Client) (version uint64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	m := joinSession(proxy, 0, time.Now().String())
	defer leaveVisit(m)
	state, err := m.Enter(ctx)
	return state.Version, err
}

func expectVersion(t *testing.T, proxy *Client, expectedVersion uint64, expectedErr error) {
	t.Helper()
	if version, err := enterThrough(proxy); version != expectedVersion || !errors.Is(err, expectedErr) {
		t.Errorf("a login has the version %d and the error %v, expected %d and %v", version, err, expectedVersion, expectedErr)
	}
}

// moveVisitWithoutLastProxy leaves a visit with the version 1, after the former owners have expired.
func (c *modelCluster) moveVisitWithoutLastProxy(t *testing.T, next Owners) {
	t.Helper()
	writer, _ := c.enterVisit(t, newBinding(0))
	commitDeltas(t, writer, 100)
	leaveVisit(writer)
	c.changeOwnersWithoutLastProxy(next)
	for range 7 {
		time.Sleep(returnTTL / 3)
		expectVersion(t, c.proxies[0], 1, nil)
	}
}

func TestProxyThatHasMissedADrainGetsNoEmptyMachine(t *testing.T) {
	runOnCluster(t, buildCellOwners(0, "abc", "def"), func(t *testing.T, c *modelCluster) {
		c.moveVisitWithoutLastProxy(t, buildCellOwners(1, "abc", "def"))
		expectVersion(t, c.proxies[2], 0, ErrNoQuorum)
		c.proxies[2].SetOwnersAt(changedEpoch, c.inventory, returnTTL)
		expectVersion(t, c.proxies[2], 1, nil)
	})
}

// expectLoginAfterLossOfOnlyFormerAgent gives its new process knownEpoch, and no repair from a current proxy.
func expectLoginAfterLossOfOnlyFormerAgent(t *testing.T, former Owners, knownEpoch Epoch, expected error) {
	runOnCluster(t, former, func(t *testing.T, c *modelCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go c.proxies[2].RunRepairs(ctx, func() int { return 2 })
		c.moveVisitWithoutLastProxy(t, threeAgents)
		c.setLink(linkName{0, "a"}, linkCut)
		c.setLink(linkName{1, "a"}, linkCut)
		erased := NewDirectory(returnTTL)
		erased.SetEpoch(knownEpoch)
		c.startOwner("a", erased)
		time.Sleep(10 * time.Second)
		expectVersion(t, c.proxies[2], 0, expected)
		if expected != nil && erased.hasAllRecords() {
			t.Error("the outdated proxy has ended the agent's recovery")
		}
	})
}

func TestProxyThatHasMissedNewAgentsGetsNoEmptyMachine(t *testing.T) {
	expectLoginAfterLossOfOnlyFormerAgent(t, Owners{Agents: []string{"a"}}, changedEpoch, ErrNoQuorum)
}

func TestWitnessesOfAnErasedSingleAgentRefuseAProxyThatHasMissedItsSuccessors(t *testing.T) {
	expectLoginAfterLossOfOnlyFormerAgent(t, Owners{Agents: []string{"a"}, Witness: "w", SpareWitnesses: []string{"x"}}, Epoch{}, ErrNoQuorum)
}

func TestSessionOnAProxyThatHasMissedADrainKeepsItsVisit(t *testing.T) {
	runOnCluster(t, buildCellOwners(0, "abc", "def"), func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 100)
		c.changeOwnersWithoutLastProxy(buildCellOwners(1, "abc", "def"))
		time.Sleep(3 * returnTTL)
		commitDeltas(t, writer, 100)
		leaveVisit(writer)
		time.Sleep(returnTTL / 2)
		expectVersion(t, c.proxies[0], 2, nil)
		time.Sleep(returnTTL/2 + time.Minute)
		if count := len(c.proxies[0].listInventories()); count != 1 {
			t.Errorf("%d inventories are in use after the session, expected 1", count)
		}
	})
}
