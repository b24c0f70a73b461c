package visit

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// TestModelOfDiskFaults has any number of disks that are full or fail to sync, under restarts, losses of power and partitions.
func TestModelOfDiskFaults(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	var writeCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2 && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			v := &visitModel{modelCluster: startModelCluster(seed, modelInventories[seed%uint64(len(modelInventories))]), t: t, slots: map[Slot]*modelSlot{}}
			defer v.stop()
			var connections sync.WaitGroup
			for index := range 8 {
				connections.Go(func() {
					v.sleepUpTo(4 * time.Second)
					_ = v.runConnection(fmt.Sprint("s", index)) // A fault may close it.
				})
			}
			v.injectDiskFaults()
			connections.Wait()
			v.waitForRepair()
			v.cutPower(slices.Sorted(maps.Keys(v.listOwners())))
			v.waitForRepair()
			v.waitForMembers()
			v.expectConnection("last")
			if writeCount += uint64(len(v.confirmed)); t.Failed() {
				t.Logf("seed %d", seed)
			}
		})
	}
	if !t.Failed() && *seedCount >= 100 && writeCount < 5**seedCount {
		t.Errorf("%d writes were confirmed, expected at least 10 for each seed", writeCount)
	}
}

// waitForMembers outlasts the changes of those that have left. A restart has taken their tokens, so they may conflict with a new connection.
func (c *modelCluster) waitForMembers() {
	var members []*Member
	c.update(func() { members = c.members })
	for _, m := range members {
		<-m.Done()
	}
}

func (v *visitModel) injectDiskFaults() {
	for range 14 {
		v.sleepUpTo(600 * time.Millisecond)
		owners := v.listOwners()
		names := slices.Sorted(maps.Keys(owners))
		name, fault := names[v.drawInt(len(names))], faultFull+diskFault(v.drawInt(2))
		switch v.drawInt(10) {
		case 0, 1, 2:
			failDisk(owners[name], fault)
		case 3:
			for _, d := range owners {
				failDisk(d, fault)
			}
		case 4:
			repairDisk(owners[name])
		case 5:
			v.cutPower(names)
		case 6:
			v.cutPower([]string{name})
		case 7: // The process restarts, and takes its files for complete.
			v.stopOwner(name)
			restarted := loadSyncedState(owners[name])
			if owners[name].hasAllRecords() && owners[name].disk.(*modelDisk).fault.Load() == 0 {
				restarted.recovery.Phase = recoveryIntact
			}
			v.startOwner(name, restarted)
		case 8:
			for index := range v.proxies {
				v.setLink(linkName{index, name}, linkState(v.drawInt(3)))
			}
		default:
			v.healNetwork()
		}
	}
	v.healNetwork()
	for _, d := range v.listOwners() {
		repairDisk(d)
	}
}

func failDisk(d *Directory, fault diskFault) { d.disk.(*modelDisk).fault.Store(fault) }

// repairDisk also does the work of a saver.
func repairDisk(d *Directory) {
	disk := d.disk.(*modelDisk)
	disk.fault.Store(0)
	time.Sleep(10 * time.Millisecond) // A sync that has failed is reported by then.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.store.failure != nil {
		disk.rewriteLogLocked(d)
		d.store.log.mutex.Lock()
		defer d.store.log.mutex.Unlock()
		d.store.log.current = &openLogFile{file: disk.log}
		d.setFailureLocked(nil)
	}
}

func TestOneFailedDiskAmongThreeStopsNoVisit(t *testing.T) {
	for _, fault := range []diskFault{faultFull, faultSync} {
		for rank := range 3 {
			runOnCluster(t, threeAgents, func(t *testing.T, c *modelCluster) {
				names := c.rankOwnerNames()
				failDisk(c.listOwners()[names[rank]], fault)
				for _, size := range []int{100, 9000} {
					startTime := time.Now()
					m, _ := c.enterVisit(t, newBinding(0))
					commitDeltas(t, m, size)
					if duration := time.Since(startTime); duration > answerTimeout {
						t.Errorf("a login and a write of %d bytes took %s, expected at most %s", size, duration, answerTimeout)
					}
					leaveVisit(m)
				}
				// The owner with the failed disk is a source from which the others catch up.
				c.cutPower(slices.Delete(names, rank, rank+1))
				c.expectPayloadSizes(t, 100, 9000)
			})
		}
	}
}
