package slotarchive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/link"
	"decoysplice/internal/node/decoyhost/changefeed"
	"decoysplice/internal/node/decoyhost/snapshotgate"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of TestModel")
	seedCount = flag.Uint64("seeds", 200, "number of seeds of TestModel")
)

// A copy is due copyBound after a visit's last message, and recoveryBound after the last fault.
const copyBound, recoveryBound = 2*link.SessionIdleTime + 500*time.Millisecond, 10 * time.Second

// visitModel checks that each output of one visit shows all that earlier ones have.
type visitModel struct {
	*world
	t     *testing.T
	proxy *visit.Client
	// The world's mutex guards the rest.
	seen         []int
	outputCount  int
	sessionCount uint64
}

func runEmptyModel(t *testing.T, seed uint64, run func(*visitModel)) {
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
		go v.runAgents()
		run(v)
	})
}

// runModel gives run a visit that has written in a slot of the first host.
func runModel(t *testing.T, seed uint64, run func(*visitModel)) {
	runEmptyModel(t, seed, func(v *visitModel) {
		first, member := visit.Slot{Decoy: hostNames[0], SessionID: "first"}, v.joinVisit("first")
		v.update(func() { v.hosts[first.Decoy].slots[first] = &modelSlot{hasJob: true} })
		_, err := member.Enter(v.ctx)
		testenv.RequireNoError(v.t, err)
		member.SetSlot(first, 0)
		member.Leave()
		testenv.RequireNoError(v.t, v.runConnection())
		run(v)
	})
}

func (v *visitModel) joinVisit(sessionID string) *visit.Member {
	return v.proxy.Join(protocol.Binding{
		SessionID: sessionID, Protocol: visitKey.Protocol, StartTime: time.Now(),
		Source: netip.AddrPortFrom(visitKey.Source, 1), Target: netip.AddrPortFrom(visitKey.Target, 22),
	}, func(*visit.Member) {})
}

// modelSession is a lease, and the state of its relay.
type modelSession struct {
	member *visit.Member
	name   visit.Slot
	slot   *modelSlot
	gate   *snapshotgate.Session
	// outputs is the slot's end of conn.
	outputs  modelConn
	conn     *changefeed.Session
	appender *Appender
}

// modelConn has an empty output for each value.
type modelConn chan struct{}

func (c modelConn) Read() (protocol.Message, error) {
	if _, isOpen := <-c; !isOpen {
		return protocol.Message{}, net.ErrClosed
	}
	return protocol.EndMarker(0), nil
}

func (modelConn) Write(...protocol.Message) error { return nil }
func (modelConn) Close() error                    { return nil }

func (v *visitModel) startSessionLocked(member *visit.Member, name visit.Slot, slot *modelSlot) *modelSession {
	slot.leaseCount++
	slot.schedule.RecordUse(time.Now())
	session := &modelSession{member: member, name: name, slot: slot, gate: slot.gate.OpenSession(), outputs: make(modelConn, 1)}
	source := changefeed.Source{Slot: recordingSlot{slot, v.world}, Encode: func(record []byte, _ bool) ([]byte, error) { return record, nil }}
	session.conn = slot.feed.OpenSession(session.outputs, source, member.GetStatus().GetChangeSequence(name))
	session.conn.RecordChanges()
	session.appender = NewAppender(member, func(string) { v.update(func() { v.fallbackCount++ }) })
	context.AfterFunc(v.ctx, func() { close(session.outputs) })
	return session
}

func (s *modelSession) closeLocked() {
	s.gate.Close()
	s.slot.leaseCount--
	s.slot.schedule.RecordSessionEnd(time.Now())
}

// runConnection behaves as a proxy does.
func (v *visitModel) runConnection() error {
	ctx, cancel := context.WithTimeout(v.ctx, 20*time.Second)
	defer cancel()
	var sessionID string
	v.update(func() { v.sessionCount++; sessionID = fmt.Sprint("s", v.sessionCount) })
	member := v.joinVisit(sessionID)
	defer member.Leave()
	for {
		state, err := member.Enter(ctx)
		if err != nil {
			return err
		}
		var session *modelSession
		if err = visit.ErrSlotGone; state.HasSlot() {
			session, err = v.openSession(ctx, member, state.Slot)
		}
		switch current := member.GetStatus(); {
		case session != nil:
			defer v.endSession(session)
			member.KeepVisit()
			member.MarkShared(state.Slot)
			return v.runCommands(ctx, session)
		case current.Slot != state.Slot:
			err = nil
		case !errors.Is(err, visit.ErrSlotGone):
		case CanRestore(current):
			err = Restore(ctx, member, v, current.State)
			member.Release()
		case member.RemoveSlot(state.Slot, true):
			err = nil
		}
		if err != nil {
			return err
		}
	}
}

// endSession sometimes leaves the lease behind, as an idle client or a lost proxy does.
func (v *visitModel) endSession(session *modelSession) {
	v.update(func() {
		if !v.hasFaults || v.random.IntN(8) > 0 {
			session.closeLocked()
		}
	})
}

// partitionedTargets is the view of a proxy that cannot reach a host which serves other connections.
type partitionedTargets struct{ *visitModel }

func (partitionedTargets) IsSilent(string) bool { return true }

// openSession returns neither a session nor an error if the slot has been replaced.
func (v *visitModel) openSession(ctx context.Context, member *visit.Member, name visit.Slot) (opened *modelSession, err error) {
	var generation uint64
	ctx, cancel := context.WithCancel(ctx)
	var targets Targets = v
	var partitionDuration time.Duration
	v.update(func() {
		if v.hasFaults && v.random.IntN(2) == 0 {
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
		slot.generation++
		opened, generation = v.startSessionLocked(member, name, slot), slot.generation
		return nil
	})
	cancel()
	if replacement.Wait(); !isReplaced {
		member.RaiseSlotGeneration(name, generation)
		return opened, err
	}
	if opened != nil {
		v.update(opened.closeLocked)
	}
	return nil, nil //nolint:nilnil // The caller reads the state again.
}

// runCommands admits each output as a relay does.
func (v *visitModel) runCommands(ctx context.Context, session *modelSession) error {
	for range 1 + v.drawInt(3) {
		if err := v.deliverCommand(ctx, session); err != nil {
			return err
		}
		v.pauseSometimes()
	}
	return nil
}

// deliverCommand sometimes loses the records that the session has read, as a proxy that crashes does.
func (v *visitModel) deliverCommand(ctx context.Context, session *modelSession) error {
	output, err := v.runCommand(ctx, session)
	if err != nil {
		return err
	}
	v.readChanges(session)
	var isCrashed bool
	if v.update(func() { isCrashed = v.hasFaults && v.random.IntN(12) == 0 }); isCrashed {
		return net.ErrClosed
	}
	v.delayStep()
	if err = session.appender.Commit(ctx, session.name); err == nil {
		v.observeOutput(output)
	}
	return err
}

// readChanges gives the appender of session the changes that precede one output.
func (v *visitModel) readChanges(session *modelSession) {
	session.outputs <- struct{}{}
	for {
		message, err := session.conn.Read()
		testenv.RequireNoError(v.t, err)
		if !link.IsChangeMessage(message) {
			break
		}
		change, err := link.DecodeChangeMessage(message)
		testenv.RequireNoError(v.t, err)
		session.appender.AddChange(change)
	}
}

// pauseSometimes allows a snapshot beside a session during faults.
func (v *visitModel) pauseSometimes() {
	var isPaused bool
	if v.update(func() { isPaused = v.hasFaults && v.random.IntN(4) == 0 }); isPaused {
		v.sleepUpTo(3 * link.SessionIdleTime)
	}
}

// runCommand returns what the slot shows. Each command must see all that was shown before it began.
func (v *visitModel) runCommand(ctx context.Context, session *modelSession) (output modelOutput, err error) {
	v.update(func() { output.minimumCount = len(v.seen) })
	session.appender.RecordInput()
	session.gate.RecordMessage()
	v.pauseSometimes()
	err = v.callHost(ctx, session.name.Decoy, func(host *modelHost) error {
		slot := session.slot
		if host.slots[session.name] != slot {
			return visit.ErrSlotGone
		}
		if v.random.IntN(2) == 0 || len(slot.writes) == 0 {
			v.writeLocked(slot)
			slot.hasJob = true
		}
		output.writes = slot.writes
		session.gate.RecordMessage()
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

// startJobs repeats a job for each slot outside of its schedule. Its proxy crashes after lifetime.
func (v *visitModel) startJobs(lifetime time.Duration) {
	v.update(func() {
		for _, host := range v.hosts {
			for name := range host.slots {
				go v.startJob(link.ArchiveJob{Slot: name, Key: visitKey, IsRefresh: v.random.IntN(2) == 0}, lifetime)
			}
		}
	})
}

// expectCopy requires a current archive after delay, unless the visit has lost its slot.
func (v *visitModel) expectCopy(delay time.Duration) {
	time.Sleep(delay)
	state := v.readState()
	if !state.HasSlot() {
		return
	}
	v.update(func() {
		slot := v.hosts[state.Slot.Decoy].slots[state.Slot]
		if slot != nil && slot.generation >= state.GetSlotGeneration(state.Slot) && state.IsDirty() {
			v.t.Errorf("the visit is dirty after %s beside %d idle sessions", delay, slot.leaseCount)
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
	v.update(func() { v.maxDelay, v.hasFaults = 30*time.Millisecond, true })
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
	v.update(func() { v.maxDelay, v.hasFaults, v.failureInterval = time.Millisecond, false, 0 })
	for _, name := range hostNames {
		v.setPaused(name, false)
	}
	v.expectCopy(recoveryBound)
	time.Sleep(2 * time.Minute)
}

// checkSurvival requires that a visit, unless it has lost its slot while it was dirty, survives the loss of its host.
func (v *visitModel) checkSurvival() (isServed bool) {
	if err := v.runConnection(); err != nil {
		if !errors.Is(err, visit.ErrSlotGone) && !errors.Is(err, visit.ErrLost) || !v.readState().IsDirty() {
			v.t.Errorf("a login without faults: %v, in the state %+v", err, v.readState())
		}
		return false
	}
	if v.readState().IsDirty() || v.drawInt(2) == 0 { // A clean visit must survive at once.
		v.expectCopy(copyBound)
	}
	v.setPaused(v.readState().Slot.Decoy, true)
	startTime := time.Now()
	if err := v.runConnection(); err != nil || time.Since(startTime) > 2*time.Second {
		v.t.Errorf("the login after the loss of the host returned %v after %s, expected success within 2s", err, time.Since(startTime))
	}
	return true
}

// TestModel has records that fail for odd seeds, and large ones for a fifth.
func TestModel(t *testing.T) {
	var outputCount, servedCount uint64
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		runModel(t, seed, func(v *visitModel) {
			v.update(func() {
				v.failureInterval, v.paddingSize = int(seed%2)*6, []int{0, 20_000, 0, 0, 400_000, 0, 0, 0, 0, 0}[seed%10]
			})
			v.runFaults()
			if v.checkSurvival() {
				servedCount++
			} else if v.fallbackCount == 0 { // checkSurvival has required that the visit is still dirty from one.
				t.Error("a visit without a fallback was lost")
			}
			outputCount += uint64(v.outputCount)
		})
	}
	t.Logf("%d outputs were checked, and %d visits were served at the end", outputCount, servedCount)
	if !t.Failed() && *seedCount >= 100 && (outputCount < 8**seedCount || servedCount < *seedCount*3/4) {
		t.Error("expected 8 outputs for each seed, and three quarters of the visits to be served")
	}
}

func TestHostThatIsBrieflyAwayKeepsItsVisit(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		v.expectCopy(copyBound)
		before := v.readState()
		v.setPaused(before.Slot.Decoy, true)
		time.AfterFunc(900*time.Millisecond, func() { v.setPaused(before.Slot.Decoy, false) })
		testenv.RequireNoError(v.t, v.runConnection())
		slotCount := len(v.hosts["full-2"].slots) + len(v.hosts["full-3"].slots)
		if after := v.readState(); !CanRestore(visit.Status{State: before}) || after.Slot != before.Slot || v.lastNumber <= len(v.seen) || slotCount > 0 {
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
