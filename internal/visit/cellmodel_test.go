package visit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/cluster/config"
)

// buildCellOwners returns groups with one-letter agents, of which only that with activeIndex has a cell that is not drained.
func buildCellOwners(activeIndex int, groups ...string) Owners {
	owners := Owners{Cells: []config.CellShare{{Name: "cell", Weight: 1, GroupIndex: activeIndex}}}
	for _, letters := range groups {
		var group Owners
		for _, letter := range letters {
			group.Agents = append(group.Agents, string(letter))
		}
		owners.Groups = append(owners.Groups, group)
	}
	return owners
}

// cellTransfers lists the inventories through which a visit passes.
var cellTransfers = [][]Owners{
	{threeAgents, buildCellOwners(1, "abc", "def")},
	{buildCellOwners(0, "abc", "def"), buildCellOwners(1, "abc", "def")},
	{buildCellOwners(1, "abc", "def"), buildCellOwners(0, "abc", "def"), buildCellOwners(1, "abc", "def")},
	{buildCellOwners(1, "abc", "def"), buildCellOwners(2, "abc", "def", "ghi")},
	{buildCellOwners(0, "abcd", "efgh"), buildCellOwners(1, "abi", "cde", "fgh")},
	{buildCellOwners(1, "abc", "def"), {Agents: []string{"a", "b", "c", "d", "e", "f"}}},
}

// TestModelOfCellTransfer moves a visit to other owners while its connections write, and while
// whole groups are cut off or lose power. In the end, all other owners are destroyed.
func TestModelOfCellTransfer(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	var writeCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			inventories := cellTransfers[seed%uint64(len(cellTransfers))]
			v := &visitModel{modelCluster: startModelCluster(seed, inventories[0]), t: t, slots: map[Slot]*modelSlot{}}
			defer v.stop()
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			go v.proxies[2].RunRepairs(ctx, func() int { return 2 })
			v.runTransfers(inventories[1:])
			if writeCount += uint64(len(v.confirmed)); t.Failed() {
				t.Logf("seed %d", seed)
			}
		})
	}
	if !t.Failed() && *seedCount >= 100 && writeCount < 5**seedCount {
		t.Errorf("%d writes were confirmed, expected at least 10 for each seed", writeCount)
	}
}

func (v *visitModel) runTransfers(inventories []Owners) {
	v.expectConnection("first")
	var connections sync.WaitGroup
	for index := range 8 {
		connections.Go(func() {
			v.sleepUpTo(4 * time.Second)
			_ = v.runConnection(fmt.Sprint("s", index)) // A fault may close it.
		})
	}
	for _, next := range inventories {
		v.injectGroupFaults()
		v.addOwners(next)
		for _, proxy := range v.proxies {
			proxy.SetOwners(next, returnTTL)
			v.sleepUpTo(time.Second)
		}
	}
	v.injectGroupFaults()
	v.healNetwork()
	connections.Wait()
	v.waitForRepair()
	for index := range 4 {
		if !v.expectConnection(fmt.Sprint("returning", index)) {
			return
		}
		time.Sleep(returnTTL / 3)
	}

	// The group repairs a lost disk without the others.
	keptNames := listVisitOwners(v.inventory)
	v.destroyOtherOwners(keptNames)
	v.startOwner(keptNames[v.drawInt(len(keptNames))], NewDirectory(returnTTL))
	v.waitForRepair()
	v.stopOwner(keptNames[v.drawInt(len(keptNames))])
	v.expectConnection("last")
}

// expectConnection accepts a refusal only after a slot was destroyed without an archive.
func (v *visitModel) expectConnection(sessionID string) (isServed bool) {
	err := v.runConnection(sessionID)
	if err != nil && (!v.mayBeLost || !errors.Is(err, ErrLost)) {
		v.t.Errorf("connection %s, without faults: %v", sessionID, err)
	}
	return err == nil
}

func (v *visitModel) injectGroupFaults() {
	for range 3 {
		v.sleepUpTo(400 * time.Millisecond)
		groups := v.inventory.ListGroups()
		names := groups[v.drawInt(len(groups))].Agents
		switch kind, state := v.drawInt(6), linkState(1+v.drawInt(2)); kind {
		case 0:
			v.cutPower(names)
		case 1:
			v.healNetwork()
		case 2:
			for _, group := range groups {
				name := group.Agents[v.drawInt(len(group.Agents))]
				for index := range v.proxies {
					v.setLink(linkName{index, name}, state)
				}
			}
		default:
			for _, name := range names {
				v.setLink(linkName{kind - 3, name}, state)
			}
		}
	}
}

func TestVisitsOfOtherGroupsIgnoreALostGroup(t *testing.T) {
	owners := buildCellOwners(0, "abc", "def")
	owners.Cells = append(owners.Cells, config.CellShare{Name: "other", Weight: 1, GroupIndex: 1})
	runOnCluster(t, owners, func(t *testing.T, c *modelCluster) {
		for _, name := range owners.Groups[0].Agents {
			c.stopOwner(name)
		}
		const sourceCount = 40
		servedCount := 0
		for source := range sourceCount {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			member := joinSession(c.proxies[0], source, "session")
			_, err := member.Enter(ctx)
			cancel()
			member.Leave()
			ownerName := newInventory(owners).rankOwners(NewKey(newBinding(source)))[0].name
			if isLost := slices.Contains(owners.Groups[0].Agents, ownerName); isLost != (err != nil) {
				t.Errorf("the visit of source %d on %s: error %v", source, ownerName, err)
			} else if !isLost {
				servedCount++
			}
		}
		if servedCount < sourceCount/4 || servedCount > 3*sourceCount/4 {
			t.Errorf("the second group has %d of %d visits, expected about half", servedCount, sourceCount)
		}
	})
}

func TestAnyProxyMovesTheBlobsOfADrainedCell(t *testing.T) {
	for _, proxyIndex := range []int{3, 6, 127} {
		runOnCluster(t, buildCellOwners(0, "abc", "def"), func(t *testing.T, c *modelCluster) {
			for name := range c.listOwners() {
				c.setLink(linkName{0, name}, linkCut)
				c.setLink(linkName{1, name}, linkCut)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go c.proxies[2].RunRepairs(ctx, func() int { return proxyIndex })
			m, _ := c.enterVisit(t, newBinding(0))
			commitDeltas(t, m, 9000)
			leaveVisit(m)
			c.setInventory(buildCellOwners(1, "abc", "def"))
			for range 4 {
				time.Sleep(returnTTL / 3)
				c.expectPayloadSizes(t, 9000)
			}
		})
	}
}

func TestEachGroupHasThreeRepairersThatContactNoOther(t *testing.T) {
	c := NewClient(nil)
	c.SetOwners(buildCellOwners(0, "abc", "def", "ghi", "jkl"), 0)
	ranks := map[string][]int{}
	for proxyIndex := range 20 {
		if duty, found := c.findRepairDuty(proxyIndex); found {
			names := fmt.Sprint(c.listOwnerNames(duty.inventories))
			ranks[names] = append(ranks[names], duty.rank)
		}
	}
	if expected := "map[[a b c]:[0 1 2] [d e f]:[0 1 2] [g h i]:[0 1 2] [j k l]:[0 1 2]]"; fmt.Sprint(ranks) != expected {
		t.Errorf("the ranks of the repairers are %v, expected %s", ranks, expected)
	}
}
