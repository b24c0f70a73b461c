package visit

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// TestModelOfLongOutage keeps a visit connected while a majority of its former or new owners is cut off
// or down for longer than return_ttl. In the end, all other owners are destroyed.
func TestModelOfLongOutage(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	transfers := append([][]Owners{{threeAgents, threeAgents}}, cellTransfers...)
	for seed := *firstSeed; seed < *firstSeed+*seedCount/6 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			inventories := transfers[seed%uint64(len(transfers))]
			v := &visitModel{modelCluster: startModelCluster(seed, inventories[0]), t: t, slots: map[Slot]*modelSlot{}}
			defer v.stop()
			ctx, cancel := context.WithCancel(context.Background())
			defer cancel()
			go v.proxies[2].RunRepairs(ctx, func() int { return 2 })
			if v.runLongOutage(inventories[1]); t.Failed() {
				t.Logf("seed %d", seed)
			}
		})
	}
}

func listVisitOwners(owners Owners) (names []string) {
	for _, owner := range newInventory(owners).rankOwners(NewKey(newBinding(0))) {
		names = append(names, owner.name)
	}
	return names
}

func (v *visitModel) runLongOutage(next Owners) {
	writer := &modelConnection{visitModel: v, ctx: v.t.Context(), sessionID: "writer", member: joinSession(v.proxies[v.drawInt(len(v.proxies))], 0, "writer")}
	defer func() { writer.member.Leave() }()
	_, err := writer.member.Enter(writer.ctx)
	for err == nil && len(writer.writes) < 4 {
		err = writer.appendDeltas()
	}
	if err != nil {
		v.t.Errorf("the writer, without faults: %v", err)
	}
	time.Sleep(time.Second)
	formerNames, nextNames := listVisitOwners(v.inventory), listVisitOwners(next)
	failedNames := [][]string{formerNames, nextNames}[v.drawInt(2)]
	if index := v.drawInt(len(failedNames) + 1); index < len(failedNames) {
		failedNames = slices.Delete(slices.Clone(failedNames), index, index+1)
	}
	v.addOwners(next)
	endOutage := v.startOutage(failedNames)
	v.setInventory(next)
	time.Sleep(returnTTL + time.Minute)
	v.sleepUpTo(returnTTL)
	// Without any owner, a visit expires return_ttl after its last served command.
	hasOwner := slices.ContainsFunc(slices.Concat(formerNames, nextNames), func(name string) bool { return !slices.Contains(failedNames, name) })
	if hasOwner && v.drawInt(2) == 0 {
		writer.member.Leave()
		v.sleepUpTo(returnTTL / 2)
	}
	endOutage()
	time.Sleep(2 * time.Second)
	writer.member.Leave()
	for index := range 4 {
		if !v.expectConnection(fmt.Sprint("returning", index)) {
			return
		}
		time.Sleep(returnTTL / 3)
	}
	v.destroyOtherOwners(nextNames)
	v.stopOwner(nextNames[v.drawInt(len(nextNames))])
	v.expectConnection("last")
}

// startOutage cuts the owners off, or cuts their power.
func (v *visitModel) startOutage(names []string) (end func()) {
	if v.drawInt(2) == 0 {
		for _, name := range names {
			v.cutOffOwner(name)
		}
		return v.healNetwork
	}
	disks := map[string]*Directory{}
	for _, name := range names {
		disks[name] = freezeDisk(v.listOwners()[name])
		v.stopOwner(name)
	}
	return func() {
		for name, frozen := range disks {
			v.startOwner(name, loadSyncedState(frozen))
		}
	}
}

func (c *modelCluster) cutOffOwner(name string) {
	for index := range c.proxies {
		c.setLink(linkName{index, name}, linkCut)
	}
}

func (c *modelCluster) destroyOtherOwners(keptNames []string) {
	for name := range c.listOwners() {
		if !slices.Contains(keptNames, name) {
			c.stopOwner(name)
			c.update(func() { c.removed[name] = true })
		}
	}
}
