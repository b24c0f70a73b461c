package slotarchive

import (
	"slices"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

const creatorID = "creator"

// handOff publishes a slot on hostName with all that the visit has seen, as a verified replay does.
func (v *visitModel) handOff(member *visit.Member, hostName string) (session *modelSession) {
	name := visit.Slot{Decoy: hostName, SessionID: creatorID}
	v.update(func() {
		v.hosts[hostName].slots[name] = &modelSlot{writes: slices.Clone(v.seen)}
		session = v.startSessionLocked(member, name, v.hosts[hostName].slots[name])
	})
	member.SetRecordedSlot(name, 1)
	return session
}

// startCreator returns a session that has written on an emulator, and then in its slot.
func (v *visitModel) startCreator() *modelSession {
	member := v.joinVisit(creatorID)
	_, err := member.Enter(v.ctx)
	testenv.RequireNoError(v.t, err)
	member.Append(1, protocol.Delta{Payload: make([]byte, 10_000)})
	session := v.handOff(member, hostNames[0])
	member.Release()
	testenv.RequireNoError(v.t, v.runCommands(v.ctx, session))
	return session
}

func (v *visitModel) readLog(member *visit.Member) error {
	for _, err := range member.ReadDeltas(v.ctx, 0, 1, visit.WithPayloads) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestArchivedSessionFailsOverBeforeALoginRestores(t *testing.T) {
	for seed := range uint64(20) {
		runEmptyModel(t, seed, func(v *visitModel) {
			session := v.startCreator()
			defer session.member.Leave()
			v.expectCopy(copyBound)
			if v.setPaused(hostNames[0], true); seed%2 == 0 {
				v.update(func() { v.hosts[hostNames[0]].isPaused, v.hosts[hostNames[0]].slots = false, nil })
			}
			login := make(chan error)
			go func() { login <- v.runConnection() }()
			v.sleepUpTo(10 * time.Second)
			testenv.RequireNoError(v.t, v.readLog(session.member))
			testenv.RequireNoError(v.t, v.runCommands(v.ctx, v.handOff(session.member, hostNames[1])))
			testenv.RequireNoError(v.t, <-login)
		})
	}
}

func TestLogEndsWithItsLastUse(t *testing.T) {
	for name, endUse := range map[string]func(*visitModel, *modelSession){
		"the session leaves": func(v *visitModel, session *modelSession) {
			v.endSession(session)
			session.member.Leave()
		},
		"its membership outlasts the next job": func(v *visitModel, session *modelSession) {
			v.endSession(session)
			time.Sleep(copyBound)
			session.member.Leave()
			time.Sleep(recoveryBound)
		},
		"another session writes": func(v *visitModel, _ *modelSession) { testenv.RequireNoError(v.t, v.runConnection()) },
	} {
		runEmptyModel(t, 0, func(v *visitModel) {
			session := v.startCreator()
			defer session.member.Leave()
			v.expectCopy(copyBound)
			endUse(v, session)
			v.expectCopy(copyBound)
			successor := v.joinVisit(creatorID)
			defer successor.Leave()
			v.handOff(successor, hostNames[1])
			successor.SendChanges()
			if state, _ := successor.WaitForChanges(v.ctx); state.Slot != session.name || state.Log != (visit.State{}).Log {
				v.t.Errorf("%s: the state is %+v, expected the first slot and no log", name, state)
			}
		})
	}
}

func TestSuccessorWithoutTheHandoffUndoesItsArchive(t *testing.T) {
	runEmptyModel(t, 0, func(v *visitModel) {
		session := v.startCreator()
		defer session.member.Leave()
		v.expectCopy(copyBound)
		successor := v.joinVisit(creatorID)
		defer successor.Leave()
		successor.Fence(1)
		successor.ClearDirtyMark()
		if state, err := successor.WaitForChanges(v.ctx); err != nil || state.IsWritten() || v.readLog(successor) != nil {
			v.t.Errorf("the state is %+v with the error %v, expected only the log", state, err)
		}
	})
}

func TestLoginWaitsForASilentSlotByWhatASwitchWouldLose(t *testing.T) {
	for _, test := range []struct {
		hasConnection, hasFailedServer bool
		isConnectionLeaving            bool
		silence                        time.Duration
		isKept                         bool
	}{
		{silence: 2 * time.Second},
		{hasConnection: true, silence: 4 * time.Second, isKept: true},
		{hasConnection: true, isConnectionLeaving: true, silence: 4 * time.Second},
		{hasConnection: true, silence: 6 * time.Second},
		{hasFailedServer: true, silence: 14 * time.Second, isKept: true},
		{hasFailedServer: true, silence: 16 * time.Second},
	} {
		runModel(t, 0, func(v *visitModel) {
			member, name := v.joinVisit("idle"), v.readState().Slot
			defer member.Leave()
			if test.hasConnection {
				session, err := v.openSession(v.ctx, member, name)
				testenv.RequireNoError(v.t, err)
				testenv.RequireNoError(v.t, v.runCommands(v.ctx, session))
			}
			v.expectCopy(copyBound)
			v.update(func() { v.hasFailedServer = test.hasFailedServer })
			v.setPaused(name.Decoy, true)
			if test.isConnectionLeaving {
				time.AfterFunc(2*time.Second, member.Leave)
			}
			time.AfterFunc(test.silence, func() { v.setPaused(name.Decoy, false) })
			testenv.RequireNoError(v.t, v.runConnection())
			if after := v.readState().Slot; (after == name) != test.isKept {
				v.t.Errorf("%+v: the slot is %v after %v", test, after, name)
			}
		})
	}
}
