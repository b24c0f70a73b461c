package slotarchive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestModel")
	seedCount = flag.Uint64("seeds", 100, "number of seeds of TestModel")
)

// visitModel checks that each output of one visit shows all that earlier ones have.
type visitModel struct {
	*world
	t     *testing.T
	proxy *visit.Client
	// The world's mutex guards the rest.
	seen          []int
	outputCount   int
	sessionCount  uint64
	hasPartitions bool
}

// runModel gives run a visit that has written in a slot of the first host.
func runModel(t *testing.T, seed uint64, run func(*visitModel)) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(context.Background())
		v := &visitModel{world: newWorld(ctx, seed), t: t}
		defer func() {
			if t.Failed() {
				t.Logf("seed %d", seed)
			}
		}()
		defer time.Sleep(3 * returnTTL)
		defer cancel()
		v.proxy = v.newProxy(ctx)
		first, member := visit.Slot{Decoy: hostNames[0], SessionID: "first"}, v.joinVisit("first")
		v.hosts[first.Decoy].slots[first] = &modelSlot{hasJob: true}
		_, err := member.Enter(ctx)
		testenv.RequireNoError(t, err)
		member.SetSlot(first, 0)
		member.Leave()
		testenv.RequireNoError(t, v.runConnection())
		run(v)
	})
}

func (v *visitModel) joinVisit(sessionID string) *visit.Member {
	return v.proxy.Join(protocol.Binding{
		SessionID: sessionID, Protocol: visitKey.Protocol, StartTime: time.Now(),
		Source: netip.AddrPortFrom(visitKey.Source, 1), Target: netip.AddrPortFrom(visitKey.Target, 22),
	}, func(*visit.Member) {})
}

// runConnection behaves as a proxy does.
func (v *visitModel) runConnection() error {
	ctx, cancel := context.WithTimeout(v.ctx, 20*time.Second)
	defer cancel()
	var session link.Ownership
	v.update(func() { v.sessionCount++; session.LegID = v.sessionCount })
	member := v.joinVisit(fmt.Sprint("s", session.LegID))
	defer member.Leave()
	for {
		state, err := member.Enter(ctx)
		if err != nil {
			return err
		}
		slot, generation, err := v.openSession(ctx, member, state.Slot, session)
		switch current := member.GetStatus().State; {
		case slot != nil:
			defer v.update(func() { delete(slot.sessions, session) })
			member.KeepVisit()
			member.RaiseSlotGeneration(state.Slot, generation)
			return v.runCommands(ctx, member, link.ArchiveJob{Slot: state.Slot, Key: visitKey, IdleSession: session}, slot)
		case current.Slot != state.Slot:
			err = nil
		case errors.Is(err, visit.ErrSlotGone) && CanRestore(current):
			err = Restore(ctx, member, v, current)
		}
		if err != nil {
			return err
		}
	}
}

// partitionedTargets is the view of a proxy that cannot reach a host which serves other connections.
type partitionedTargets struct{ *visitModel }

func (partitionedTargets) IsSilent(string) bool { return true }

// openSession returns neither a slot nor an error if the slot has been replaced.
func (v *visitModel) openSession(ctx context.Context, member *visit.Member, name visit.Slot, session link.Ownership) (opened *modelSlot, generation uint64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var targets Targets = v
	var partitionDuration time.Duration
	v.update(func() {
		if v.hasPartitions && v.random.IntN(2) == 0 {
			targets, partitionDuration = partitionedTargets{v}, time.Duration(v.random.IntN(2000))*time.Millisecond
		}
	})
	var isReplaced bool
	var replacement sync.WaitGroup
	replacement.Go(func() {
		if isReplaced, _ = ReplaceSilentSlot(ctx, member, targets, name); isReplaced {
			cancel()
		}
	})
	sleep.For(ctx, partitionDuration)
	err = v.callSlot(ctx, name, func() uint64 { return member.GetStatus().GetSlotGeneration(name) }, func(slot *modelSlot) error {
		if slot.sessions == nil {
			slot.sessions = map[link.Ownership]bool{}
		}
		slot.sessions[session] = true
		slot.generation++
		opened, generation = slot, slot.generation
		return nil
	})
	cancel()
	if replacement.Wait(); !isReplaced {
		return opened, generation, err
	}
	if opened != nil {
		v.update(func() { delete(opened.sessions, session) })
	}
	return nil, 0, nil
}

// runCommands sometimes saves the slot under its session, at any time.
func (v *visitModel) runCommands(ctx context.Context, member *visit.Member, job link.ArchiveJob, slot *modelSlot) error {
	outputMutex := make(chan struct{}, 1) // A sync.Mutex would stop the clock.
	isMarked := false
	for range 1 + v.drawInt(3) {
		output, err := v.runCommand(ctx, job.Slot, slot)
		if err != nil {
			return err
		}
		outputMutex <- struct{}{}
		if !isMarked {
			member.MarkDirty(job.Slot)
			isMarked = true
		}
		state, err := member.WaitForChanges(ctx)
		if err == nil && state.Slot == job.Slot {
			v.observeOutput(output)
		}
		if <-outputMutex; err != nil || state.Slot != job.Slot {
			return errors.Join(err, visit.ErrConflict)
		}
		if v.hasFaults() && v.drawInt(3) == 0 {
			go NewArchiver(v.ctx, v.proxy, v, func(string) {}).SaveConnectedSlot(v.ctx, job, func() {
				outputMutex <- struct{}{}
				isMarked = false
				<-outputMutex
			})
			v.sleepUpTo(time.Second)
		}
	}
	return nil
}

func (v *visitModel) hasFaults() (hasFaults bool) {
	v.update(func() { hasFaults = v.hasPartitions })
	return hasFaults
}

// runCommand returns what the slot shows. Each command must see all that was shown before it began.
func (v *visitModel) runCommand(ctx context.Context, name visit.Slot, slot *modelSlot) (output modelOutput, err error) {
	v.update(func() { output.minimumCount = len(v.seen) })
	err = v.callHost(ctx, name.Decoy, func(host *modelHost) error {
		if host.slots[name] != slot {
			return visit.ErrSlotGone
		}
		if v.random.IntN(2) == 0 || len(slot.writes) == 0 {
			v.writeLocked(slot)
			slot.hasJob = true
		}
		output.writes = slot.writes
		return nil
	})
	return output, err
}

type modelOutput struct {
	writes       []int
	minimumCount int
}

func (v *visitModel) observeOutput(output modelOutput) {
	v.update(func() {
		commonCount := min(len(output.writes), len(v.seen))
		if commonCount < output.minimumCount || !slices.Equal(output.writes[:commonCount], v.seen[:commonCount]) {
			v.t.Errorf("an output shows %v, expected at least %d of %v", output.writes, output.minimumCount, v.seen)
		}
		v.seen = append(v.seen, output.writes[commonCount:]...)
		v.outputCount++
	})
}

// startJobs has a new proxy archive each unconfirmed slot, idle or not. That proxy crashes after lifetime.
func (v *visitModel) startJobs(lifetime time.Duration) {
	ctx, cancel := context.WithCancel(v.ctx)
	time.AfterFunc(lifetime, cancel)
	archiver := NewArchiver(ctx, v.newProxy(ctx), v, func(string) {})
	v.update(func() {
		for _, host := range v.hosts {
			for name, slot := range host.slots {
				if slot.generation != slot.confirmedGeneration {
					archiver.StartJob(link.ArchiveJob{Slot: name, Key: visitKey, Ticket: slot.generation})
				}
			}
		}
	})
}

func (v *visitModel) readState() visit.State {
	member := v.proxy.Observe(visitKey)
	defer member.Leave()
	state, err := member.ReadCommittedState(v.ctx)
	testenv.RequireNoError(v.t, err)
	return state
}

func (v *visitModel) setPaused(hostName string, isPaused bool) {
	v.update(func() { v.hosts[hostName].isPaused = isPaused })
}

// runFaults has logins that race with uploads, crashes of proxies, pauses, partitions, and empty or old disks.
func (v *visitModel) runFaults() {
	v.update(func() { v.maxDelay, v.hasPartitions = 30*time.Millisecond, true })
	var actors sync.WaitGroup
	for range 16 {
		actors.Go(func() {
			v.sleepUpTo(20 * time.Second)
			_ = v.runConnection() // A refusal is safe.
		})
	}
	for range 40 {
		v.sleepUpTo(time.Second)
		v.injectFault()
		v.startJobs(time.Duration(1+v.drawInt(20)) * 100 * time.Millisecond)
	}
	actors.Wait()
	v.update(func() { v.maxDelay, v.hasPartitions = time.Millisecond, false })
	for _, name := range hostNames {
		v.setPaused(name, false)
	}
	time.Sleep(2 * time.Minute)
}

// checkSurvival requires that a visit, unless it has lost its slot while it was dirty, survives the loss of its host.
func (v *visitModel) checkSurvival() (isServed bool) {
	if err := v.runConnection(); err != nil {
		if !errors.Is(err, visit.ErrSlotGone) || !v.readState().IsDirty() {
			v.t.Errorf("a login without faults: %v", err)
		}
		return false
	}
	v.startJobs(time.Minute)
	time.Sleep(time.Second)
	v.setPaused(v.readState().Slot.Decoy, true)
	startTime := time.Now()
	if err := v.runConnection(); err != nil || time.Since(startTime) > 2*time.Second {
		v.t.Errorf("the login after the loss of the host returned %v after %s, expected success within 2s", err, time.Since(startTime))
	}
	return true
}

func TestModel(t *testing.T) {
	var outputCount, servedCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		runModel(t, seed, func(v *visitModel) {
			if v.runFaults(); v.checkSurvival() {
				servedCount++
			}
			outputCount += uint64(v.outputCount)
		})
	}
	t.Logf("%d outputs were checked, and %d visits were served at the end", outputCount, servedCount)
	if !t.Failed() && *seedCount >= 100 && (outputCount < 8**seedCount || servedCount < *seedCount/4) {
		t.Error("expected 8 outputs for each seed, and a quarter of the visits to be served")
	}
}

func TestHostThatIsBrieflyAwayKeepsItsVisit(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		v.startJobs(time.Minute)
		time.Sleep(time.Second)
		before := v.readState()
		v.setPaused(before.Slot.Decoy, true)
		time.AfterFunc(900*time.Millisecond, func() { v.setPaused(before.Slot.Decoy, false) })
		testenv.RequireNoError(v.t, v.runConnection())
		slotCount := len(v.hosts["full-2"].slots) + len(v.hosts["full-3"].slots)
		if after := v.readState(); !CanRestore(before) || after.Slot != before.Slot || v.lastNumber <= len(v.seen) || slotCount > 0 {
			v.t.Errorf("the slot is %v beside %d others, expected only %v after an unused restore", after.Slot, slotCount, before.Slot)
		}
	})
}

func TestLoginStopsWaitingForAnObsoleteSlot(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		member := v.joinVisit("login")
		defer member.Leave()
		ctx, cancel := context.WithTimeout(v.ctx, time.Second)
		defer cancel()
		if isReplaced, err := ReplaceSilentSlot(ctx, member, v, visit.Slot{Decoy: "full-2", SessionID: "earlier"}); !isReplaced || err != nil {
			v.t.Errorf("the result is %t and %v, expected true", isReplaced, err)
		}
	})
}
