package slotarchive

import (
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

func (v *visitModel) setLimits(limits config.VisitStorage, names ...string) {
	for _, name := range names {
		v.owners[name].SetLimits(limits)
	}
}

// fallBack makes the visit dirty by a write that has no record, in a session that then ends.
func (v *visitModel) fallBack() {
	v.update(func() { v.failureInterval = 1 })
	testenv.RequireNoError(v.t, v.runConnection())
	v.update(func() { v.failureInterval = 0 })
}

func (v *visitModel) countSnapshotsDuring(duration time.Duration) (count int) {
	v.update(func() { v.snapshotCount = 0 })
	time.Sleep(duration)
	v.update(func() { count = v.snapshotCount })
	return count
}

func TestArchiveFollowsTheReturnOfTheOwnersSpace(t *testing.T) {
	for _, fullNames := range [][]string{{"a", "b", "c"}, {"a", "b"}, {"a", "c"}, {"b", "c"}} {
		runModel(t, 0, func(v *visitModel) {
			v.fallBack()
			v.setLimits(config.VisitStorage{}, fullNames...)
			if count := v.countSnapshotsDuring(70 * time.Second); count > 0 || !v.readState().IsDirty() {
				v.t.Errorf("%d snapshots were taken while %v were full, expected none and a dirty visit", count, fullNames)
			}
			v.setLimits(config.DefaultVisitStorage, fullNames...)
			v.expectCopy(2 * time.Second)
		})
	}
}

func TestOneFullOwnerDelaysNoArchive(t *testing.T) {
	for _, name := range ownerNames {
		runModel(t, 0, func(v *visitModel) {
			v.fallBack()
			v.setLimits(config.VisitStorage{}, name)
			v.expectCopy(2 * time.Second)
		})
	}
}

func TestOversizedSlotIsFrozenRarely(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		name := v.readState().Slot
		v.setLimits(config.VisitStorage{VisitMiB: 1, SourceMiB: 64, NodeMiB: 64}, ownerNames...)
		v.update(func() { v.hosts[name.Decoy].slots[name].writes = make([]int, 600_000) })
		const jobCount = 7 // The delays are 1, 2, 4, 8, 16 and 32 s.
		if count := v.countSnapshotsDuring(2 * time.Minute); count == 0 || count > jobCount*uploadAttemptLimit {
			v.t.Errorf("%d snapshots were taken in 2 minutes, expected 1 to %d", count, jobCount*uploadAttemptLimit)
		}
	})
}

func TestArchiveReplacesALogThatLeavesNoSpaceForDeltas(t *testing.T) {
	runEmptyModel(t, 0, func(v *visitModel) {
		member := v.joinVisit(creatorID)
		defer member.Leave()
		_, err := member.Enter(v.ctx)
		testenv.RequireNoError(v.t, err)
		member.Append(1, protocol.Delta{Payload: make([]byte, 1<<20)})
		_, err = member.WaitForChanges(v.ctx)
		testenv.RequireNoError(v.t, err)
		v.setLimits(config.VisitStorage{VisitMiB: 1, SourceMiB: 64, NodeMiB: 64}, ownerNames...)
		testenv.RequireNoError(v.t, v.runCommands(v.ctx, v.handOff(member, hostNames[0])))
		if status := member.GetStatus(); status.RemainingBytes > 0 || status.Slot == (visit.Slot{}) {
			v.t.Fatalf("the status is %+v, expected a slot and no space", status)
		}
		v.expectCopy(copyBound)
	})
}

func TestArchiveFollowsTheEndOfAShortageOfSpace(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		v.fallBack()
		name := v.readState().Slot
		v.setLimits(config.VisitStorage{VisitMiB: 64, SourceMiB: 64, NodeMiB: 1}, ownerNames...)
		v.update(func() { v.hosts[name.Decoy].slots[name].writes = make([]int, 600_000) })
		if time.Sleep(70 * time.Second); !v.readState().IsDirty() {
			v.t.Error("the snapshot has fitted")
		}
		v.setLimits(config.DefaultVisitStorage, ownerNames...)
		v.expectCopy(2 * time.Second)
	})
}
