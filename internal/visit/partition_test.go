package visit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
)

var ownerNames = []string{"agent-0", "agent-1", "witness"}

// testProxy is a client whose links to two agents and their witness can be cut one by one.
type testProxy struct {
	*Client
	mutex sync.Mutex
	isCut map[string]bool
	conns map[string][]protocol.Conn
}

// startProxies gives each proxy's clock another offset.
func startProxies(count int) (proxies []*testProxy) {
	directories := map[string]*Directory{}
	for _, name := range ownerNames {
		directories[name] = NewDirectory(returnTTL)
		directories[name].finishRepair(repairResult{})
	}
	for index := range count {
		p := &testProxy{isCut: map[string]bool{}, conns: map[string][]protocol.Conn{}}
		p.Client = NewClient(func(_ context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.isCut[name] {
				return nil, errors.New("unreachable")
			}
			conn := directories[name].Join(binding)
			p.conns[name] = append(p.conns[name], conn)
			return delayedConn{conn, new(atomic.Int64)}, nil
		})
		p.getTime = func() time.Time { return time.Now().Add(-time.Duration(index) * time.Hour) }
		p.SetOwners(Owners{Agents: ownerNames[:2], Witness: ownerNames[2]}, returnTTL)
		proxies = append(proxies, p)
	}
	return proxies
}

// cutLinks restores all other links.
func (p *testProxy) cutLinks(names ...string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	clear(p.isCut)
	for _, name := range names {
		p.isCut[name] = true
		for _, conn := range p.conns[name] {
			conn.Close()
		}
	}
}

func (p *testProxy) enterVisit(sessionID string) (*Member, State, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	m := joinSession(p.Client, 0, sessionID)
	state, err := m.Enter(ctx)
	return m, state, err
}

func (p *testProxy) expectLogin(t *testing.T, expectedSlot Slot, expectedErr error) {
	t.Helper()
	m, state, err := p.enterVisit("reader")
	if state.Slot != expectedSlot || !errors.Is(err, expectedErr) {
		t.Errorf("a login got the slot %v and the error %v, expected %v and %v", state.Slot, err, expectedSlot, expectedErr)
	}
	leaveVisit(m)
}

func leaveVisit(members ...*Member) {
	for _, m := range members {
		m.Leave()
		<-m.Done()
	}
	time.Sleep(time.Second)
}

// waitForDecision gives up after two seconds.
func waitForDecision(m *Member) Status {
	for deadline := time.Now().Add(2 * time.Second); m.GetStatus().IsPending && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return m.GetStatus()
}

func (p *testProxy) startWriter(t *testing.T) *Member {
	m, _, err := p.enterVisit(testSlot.SessionID)
	testenv.RequireNoError(t, err)
	m.SetSlot(testSlot, 0)
	m.MarkDirty(testSlot)
	waitForDecision(m)
	return m
}

// writeHistory holds the values that were confirmed, and those of each slot.
type writeHistory struct {
	mutex     sync.Mutex
	confirmed []string
	slots     map[Slot][]string
}

func (h *writeHistory) update(change func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	change()
}

// runWriter behaves as a proxy does for a connection that writes its session id.
func (h *writeHistory) runWriter(t *testing.T, p *testProxy, sessionID string) {
	m, state, err := p.enterVisit(sessionID)
	defer leaveVisit(m)
	if err != nil {
		return
	}
	m.KeepVisit()
	time.Sleep(rand.N(300 * time.Millisecond))
	used := state.Slot
	if state.HasSlot() {
		m.MarkShared(used)
	} else {
		used = Slot{Decoy: "full-1", SessionID: sessionID}
		m.SetSlot(used, 0)
	}
	m.MarkDirty(used)
	if status := waitForDecision(m); status.IsPending || status.Slot != used || !status.HasWriter(sessionID) {
		return
	}
	h.update(func() {
		if !slices.Equal(h.slots[used], h.confirmed) {
			t.Errorf("session %s writes on a machine with %v, expected %v", sessionID, h.slots[used], h.confirmed)
		}
		h.confirmed, h.slots[used] = append(h.confirmed, sessionID), append(h.slots[used], sessionID)
	})
}

func TestRandomPartitionsNeverGiveAVisitTwoMachines(t *testing.T) {
	confirmedCount := 0
	for range 300 {
		synctest.Test(t, func(t *testing.T) {
			proxies, history := startProxies(3), writeHistory{slots: map[Slot][]string{}}
			var connections sync.WaitGroup
			for index := range 9 {
				connections.Go(func() {
					time.Sleep(rand.N(time.Second))
					history.runWriter(t, proxies[index%len(proxies)], fmt.Sprint(index))
				})
			}
			for range 20 {
				proxies[rand.N(len(proxies))].cutLinks(slices.DeleteFunc(slices.Clone(ownerNames), func(string) bool { return rand.N(3) > 0 })...)
				time.Sleep(rand.N(200 * time.Millisecond))
			}
			for _, p := range proxies {
				p.cutLinks()
			}
			connections.Wait()
			confirmedCount += len(history.confirmed)
		})
	}
	if confirmedCount < 1500 {
		t.Errorf("%d of 2700 writes were confirmed, expected at least 1500", confirmedCount)
	}
}

func TestMinorityCannotReplaceConfirmedWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxies := startProxies(2)
		isolated, _, _ := proxies[0].enterVisit("isolated")
		proxies[0].cutLinks("agent-1", "witness")
		proxies[1].cutLinks("agent-0")
		isolatedSlot := Slot{Decoy: "full-2", SessionID: "isolated"}
		isolated.SetSlot(isolatedSlot, 0)
		isolated.MarkDirty(isolatedSlot)
		writer := proxies[1].startWriter(t)
		if !waitForDecision(isolated).IsPending || writer.GetStatus().IsPending {
			t.Error("expected only the write of the majority to be recorded")
		}
		leaveVisit(writer)
		proxies[0].cutLinks()
		proxies[1].cutLinks()
		leaveVisit(isolated)
		proxies[0].expectLogin(t, testSlot, nil)
		proxies[0].cutLinks("agent-1", "witness")
		proxies[0].expectLogin(t, Slot{}, ErrNoQuorum)
	})
}

func TestSuccessorFencesTheFormerOwnerAndTakesItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxies := startProxies(2)
		former, successor := proxies[0].startWriter(t), joinSession(proxies[1].Client, 0, testSlot.SessionID)
		successor.Fence(32)
		successor.Hold()
		waitForDecision(successor)
		former.SetSlot(Slot{Decoy: "full-2", SessionID: testSlot.SessionID}, 0)
		if status := waitForDecision(former); !status.IsFenced || status.Slot != testSlot {
			t.Errorf("the former owner has the status %+v, expected a fence and %v", status, testSlot)
		}
		leaveVisit(former)
		proxies[0].expectLogin(t, Slot{}, ErrLocked)
		leaveVisit(successor)
		proxies[0].expectLogin(t, testSlot, nil)
	})
}

func TestLostVisitIsRefusedUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startProxies(1)[0]
		writer := p.startWriter(t)
		time.Sleep(time.Second)
		writer.RemoveSlot(testSlot, true)
		leaveVisit(writer)
		silent := joinSession(p.Client, 0, "silent")
		for endTime := time.Now().Add(returnTTL - time.Minute); time.Now().Before(endTime); time.Sleep(30 * time.Second) {
			p.expectLogin(t, Slot{}, ErrLost)
		}
		time.Sleep(time.Minute)
		p.expectLogin(t, Slot{}, nil)
		_, err := silent.Enter(t.Context())
		testenv.RequireNoError(t, err)
		leaveVisit(silent)
	})
}

func TestReleaseIsNotCoalescedWithTheNextEnter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startProxies(1)[0]
		holder, _, _ := p.enterVisit("holder")
		var waiter sync.WaitGroup
		waiter.Go(func() { p.expectLogin(t, Slot{}, nil) })
		time.Sleep(time.Second)
		holder.MarkSplit(false)
		holder.Release()
		_, err := holder.Enter(t.Context())
		testenv.RequireNoError(t, err)
		waiter.Wait()
		leaveVisit(holder)
	})
}

func TestVisitSurvivesARestartOfAllOwners(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(1)
		restartOwner := func() (closeStore func()) {
			next := NewDirectory(returnTTL)
			defer c.replaceAgent("agent-0", next)
			return next.OpenStore(path)
		}
		closeStore := restartOwner()
		c.publishSlot(0)
		closeStore()
		closeStore = restartOwner()
		c.expectSlot(t, 0, testSlot)
		closeStore()
		time.Sleep(returnTTL)
		defer restartOwner()()
		synctest.Wait()
		c.expectSlot(t, 0, Slot{})
	})
}

func TestRacingWritesOfASplitVisitHaveOneWinner(t *testing.T) {
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			proxies := startProxies(2)
			cheap, _, _ := proxies[0].enterVisit("cheap")
			cheap.Release()
			full, _, _ := proxies[1].enterVisit(testSlot.SessionID)
			full.SetSlot(testSlot, 0)
			full.MarkDirty(testSlot)
			time.Sleep(rand.N(3 * time.Millisecond))
			cheap.Append(1, protocol.Delta{})
			if cheapStatus, fullStatus := waitForDecision(cheap), waitForDecision(full); (cheapStatus.AppendedVersion == 1) == fullStatus.IsDirty() {
				t.Errorf("the emulator has the status %+v and the slot %+v, expected one recorded write", cheapStatus, fullStatus)
			}
			leaveVisit(cheap, full)
		})
	}
}

func TestLoginWaitsForAConnectedWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := startProxies(1)[0]
		writer := p.startWriter(t)
		time.Sleep(time.Second)
		writer.RemoveSlot(testSlot, true)
		writer.Release()
		waitForDecision(writer)
		time.AfterFunc(time.Second, func() { writer.SetSlot(testSlot, 0) })
		p.expectLogin(t, testSlot, nil)
		leaveVisit(writer)
	})
}

func TestConfirmedChangeSurvivesACrashOfTheOnlyOwner(t *testing.T) {
	path, crashPath := t.TempDir(), t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(1)
		defer c.directories["agent-0"].OpenStore(path)()
		m := c.joinVisit(0)
		_, _ = m.Enter(t.Context()) // It has no timeout.
		m.Append(1, protocol.Delta{})
		waitForDecision(m)
		m.SetSlot(testSlot, 1)
		waitForDecision(m)
		synctest.Wait()
		testenv.RequireNoError(t, os.CopyFS(crashPath, os.DirFS(path)))
		leaveVisit(m)
		restarted := NewDirectory(returnTTL)
		defer restarted.OpenStore(crashPath)()
		c.replaceAgent("agent-0", restarted)
		c.expectSlot(t, 0, testSlot)
	})
}

func TestVisitSurvivesAFailedOwnerBesideAnErasedOrRemovedOne(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(4)
			first, second := c.getOwner(0), c.getOwner(1)
			c.publishSlot(0)
			c.replaceAgent(first, NewDirectory(returnTTL))
			c.repairRecords(t.Context(), c.listInventories())
			if isRemoved {
				c.removeAgent(t, first)
				time.Sleep(time.Second)
			}
			c.replaceAgent(second, nil)
			startTime := time.Now()
			if c.expectSlot(t, 0, testSlot); time.Since(startTime) > time.Minute {
				t.Errorf("the login took %s", time.Since(startTime))
			}
		})
	}
}

func (c *testCluster) removeAgent(t *testing.T, removed string) {
	var hasEnded atomic.Bool
	c.IsInInventory = func(name string) bool { return name != removed && !hasEnded.Load() }
	t.Cleanup(func() { // synctest panics if refreshBallotList is still running at the end of the test.
		hasEnded.Store(true)
		time.Sleep(ballotListTimeout + time.Second)
	})
	c.SetOwners(Owners{Agents: slices.DeleteFunc(slices.Sorted(maps.Keys(c.directories)), func(name string) bool { return name == removed })}, returnTTL)
}

// Of the two owners with the record, one is removed and the other fails.
func TestOutdatedFormerOwnerIsNoQuorum(t *testing.T) {
	for _, failureDelay := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(4)
			removed, holder, outdated := c.getOwner(0), c.getOwner(1), c.getOwner(2)
			holderDirectory, outdatedDirectory := c.directories[holder], c.directories[outdated]
			c.replaceAgent(outdated, nil)
			c.publishSlot(0)
			c.replaceAgent(outdated, outdatedDirectory)
			c.removeAgent(t, removed)
			time.Sleep(failureDelay)
			c.replaceAgent(holder, nil)
			if failureDelay > 0 {
				for sourceIndex := range 20 {
					c.expectSlot(t, 1+sourceIndex, Slot{})
				}
			}
			time.AfterFunc(time.Minute, func() { c.replaceAgent(holder, holderDirectory) })
			c.expectSlot(t, 0, testSlot)
		})
	}
}
