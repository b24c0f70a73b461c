package visit

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The first letter of each name is the owner's machine.
var machineInventories = []Owners{
	{Agents: []string{"a"}, Witness: "w", SpareWitnesses: []string{"x"}},
	{Agents: []string{"a1", "b1"}, Witness: "a2", SpareWitnesses: []string{"b2"}},
	{Agents: []string{"a1", "a3", "b1"}, Machines: []string{"a", "a", "b"}, Witness: "w", SpareWitnesses: []string{"a2", "b2"}},
	{Agents: []string{"a1", "a2", "a3", "b1", "b2", "c"}, Machines: []string{"a", "a", "a", "b", "b", "c"}},
}

// TestModelOfMachineLoss erases all owners of one machine at a time, while others are cut off.
func TestModelOfMachineLoss(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			v := &visitModel{modelCluster: startModelCluster(seed, machineInventories[seed%uint64(len(machineInventories))]), t: t, slots: map[Slot]*modelSlot{}}
			defer v.stop()
			v.update(func() { v.hasSharedMachines = true })
			for round := range 3 {
				v.loseMachine(round)
				v.waitForRepair()
			}
			v.waitForMembers()
			if v.expectConnection("last"); t.Failed() {
				t.Logf("seed %d", seed)
			}
		})
	}
}

// loseMachine lets connections write without some owners, and then read without others.
func (v *visitModel) loseMachine(round int) {
	names := v.inventory.ListNames()
	lostMachine := names[v.drawInt(len(names))][0]
	survivors := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name[0] == lostMachine })
	reachable := map[string]bool{}
	for _, name := range survivors {
		reachable[name] = v.drawInt(2) == 0
	}
	var connections sync.WaitGroup
	for step := range 2 {
		for name, isReachable := range reachable {
			for index := range v.proxies {
				v.setLink(linkName{index, name}, map[bool]linkState{true: linkUp, false: linkCut}[isReachable == (step == 0)])
			}
		}
		for _, name := range names {
			if step == 1 && name[0] == lostMachine {
				v.startOwner(name, NewDirectory(returnTTL))
			}
		}
		for index := range 2 {
			connections.Go(func() {
				v.sleepUpTo(time.Second)
				_ = v.runConnection(fmt.Sprintf("s%d%d%d", round, step, index)) // A fault may close it.
			})
		}
		time.Sleep(6 * time.Second)
	}
	v.healNetwork()
	connections.Wait()
}

func TestErasedMajorityWaitsForTheOwnerThatHasItsDisk(t *testing.T) {
	runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
		writer, _ := c.enterVisit(t, newBinding(0))
		commitDeltas(t, writer, 100)
		leaveVisit(writer)
		c.cutOffOwner("c")
		c.stopOwner("b")
		c.startOwner("a", NewDirectory(returnTTL))
		c.startOwner("b", NewDirectory(returnTTL))
		time.Sleep(10 * time.Second)
		expectVersion(t, c.proxies[0], 0, ErrNoQuorum)
		c.healNetwork()
		expectVersion(t, c.proxies[0], 1, nil)
	})
}

func TestOwnersOfAVisitAreOnDifferentMachines(t *testing.T) {
	owners, visitCounts := newInventory(machineInventories[3]), map[string]int{}
	for source := range 250 {
		var machines []byte
		for _, owner := range owners.rankOwners(NewKey(newBinding(source))) {
			machines = append(machines, owner.name[0])
			visitCounts[owner.name]++
		}
		if slices.Sort(machines); string(machines) != "abc" {
			t.Fatalf("the owners of source %d are on the machines %q, expected a, b and c", source, machines)
		}
	}
	if len(visitCounts) != len(owners.Agents) {
		t.Errorf("the agents own %v visits, expected some on each", visitCounts)
	}
}
