package slotarchive

import (
	"context"
	"errors"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// busyInterval separates the commands of a session that never lets its slot be idle.
const busyInterval = 100 * time.Millisecond

// openBusySession returns a further session in the visit's slot. The caller leaves its member.
func (v *visitModel) openBusySession(sessionID string) *modelSession {
	member := v.joinVisit(sessionID)
	state, err := member.Enter(v.ctx)
	testenv.RequireNoError(v.t, err)
	session, err := v.openSession(v.ctx, member, state.Slot)
	testenv.RequireNoError(v.t, err)
	member.KeepVisit()
	member.MarkShared(state.Slot)
	return session
}

func (v *visitModel) runBusySession(session *modelSession, duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(busyInterval) {
		testenv.RequireNoError(v.t, v.deliverCommand(v.ctx, session))
	}
}

func (v *visitModel) destroySlots(hostName string) {
	v.update(func() { clear(v.hosts[hostName].slots) })
}

func TestBusyVisitSurvivesItsHostRightAfterEachOutput(t *testing.T) {
	for seed := range uint64(10) {
		runModel(t, seed, func(v *visitModel) {
			v.update(func() { v.paddingSize = []int{0, 9000, 700_000}[seed%3] })
			for index := range 5 {
				session := v.openBusySession(string(rune('a' + index)))
				v.runBusySession(session, time.Duration(1+v.drawInt(30))*busyInterval)
				v.destroySlots(session.name.Decoy)
				session.member.Leave()
				testenv.RequireNoError(t, v.runConnection())
			}
			if v.fallbackCount > 0 {
				t.Errorf("the visit has fallen back %d times, expected never", v.fallbackCount)
			}
		})
	}
}

func TestBusyVisitHasACopyAgainSoonAfterAFallback(t *testing.T) {
	for seed := range uint64(10) {
		runModel(t, seed, func(v *visitModel) {
			session := v.openBusySession("busy")
			v.runBusySession(session, time.Duration(v.drawInt(50))*busyInterval)
			v.update(func() { session.slot.hasFailed = true })
			if v.runBusySession(session, busyInterval); v.fallbackCount != 1 {
				t.Errorf("the visit has fallen back %d times, expected once", v.fallbackCount)
			}
			v.runBusySession(session, copyBound)
			v.destroySlots(session.name.Decoy)
			session.member.Leave()
			testenv.RequireNoError(t, v.runConnection())
		})
	}
}

func TestArchivesKeepABusyVisitWithinItsStorage(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		const limitMiB = 8
		v.setLimits(config.VisitStorage{VisitMiB: limitMiB, SourceMiB: 64, NodeMiB: 1024}, ownerNames...)
		v.update(func() { v.paddingSize = 200_000 }) // The session writes 0.5 MB/s.
		session := v.openBusySession("busy")
		defer session.member.Leave()
		for range 60 {
			v.runBusySession(session, time.Second)
			for name, owner := range v.owners {
				if size := owner.CountStoredBytes(); size > limitMiB<<20 || v.fallbackCount > 0 {
					t.Fatalf("owner %s stores %d bytes after %d fallbacks, expected at most %d MiB and none", name, size, v.fallbackCount, limitMiB)
				}
			}
		}
	})
}

// deafConn drops the views of its owner while isDeaf returns true.
type deafConn struct {
	protocol.Conn
	isDeaf func() bool
}

func (c deafConn) Read() (protocol.Message, error) {
	for {
		if message, err := c.Conn.Read(); err != nil || !c.isDeaf() {
			return message, err
		}
	}
}

func TestReplacedSlotAnswersNoReader(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		var isCutOff bool
		sharedProxy := v.proxy
		v.proxy = visit.NewClient(func(_ context.Context, name string, binding protocol.Binding) (protocol.Conn, error) {
			return deafConn{v.owners[name].Join(binding), func() (isDeaf bool) {
				v.update(func() { isDeaf = isCutOff })
				return isDeaf
			}}, nil
		})
		v.proxy.SetOwners(visit.Owners{Agents: ownerNames}, returnTTL)
		reader := v.openBusySession("reader")
		defer reader.member.Leave()
		v.runBusySession(reader, busyInterval)
		v.update(func() { isCutOff, v.proxy = true, sharedProxy })
		v.setPaused(reader.name.Decoy, true)
		testenv.RequireNoError(t, v.runConnection())

		ctx, cancel := context.WithTimeout(v.ctx, time.Minute)
		defer cancel()
		reader.appender.RecordInput()
		if err := reader.appender.Commit(ctx, reader.name); !errors.Is(err, visit.ErrNoQuorum) {
			t.Errorf("a reply without a write has the error %v while its proxy is cut off, expected ErrNoQuorum", err)
		}
		v.update(func() { isCutOff = false })
		reader.appender.RecordInput()
		if err := reader.appender.Commit(v.ctx, reader.name); !errors.Is(err, visit.ErrConflict) {
			t.Errorf("that reply then has the error %v, expected ErrConflict", err)
		}
	})
}

// A write that no record holds has one copy until the next archive, which is the known issue journal-1.
// The visit is refused, and never gets its older copy.
func TestKnownIssueOfAnOversizedWriteThatEndsWithItsHost(t *testing.T) {
	runModel(t, 0, func(v *visitModel) {
		session := v.openBusySession("busy")
		v.update(func() { session.slot.hasFailed = true })
		testenv.RequireNoError(t, v.deliverCommand(v.ctx, session))
		v.destroySlots(session.name.Decoy)
		session.member.Leave()
		if err := v.runConnection(); !errors.Is(err, visit.ErrSlotGone) {
			t.Errorf("the next login has the error %v, expected the known refusal", err)
		}
	})
}

func TestSessionCommitsTheRecordsOfOneWhoseProxyIsLost(t *testing.T) {
	for name, test := range map[string]struct{ paddingSize, expectedFallbackCount int }{"kept": {0, 0}, "evicted": {3 << 20, 1}} {
		runModel(t, 0, func(v *visitModel) {
			lost, remaining := v.openBusySession("lost"), v.openBusySession("remaining")
			v.runBusySession(remaining, busyInterval)
			v.update(func() { v.paddingSize = test.paddingSize })
			for range 10 {
				v.update(func() { v.writeLocked(lost.slot) })
				v.readChanges(lost)
			}
			lost.member.Leave()
			if v.runBusySession(remaining, busyInterval); v.fallbackCount != test.expectedFallbackCount {
				t.Errorf("%s: the visit has fallen back %d times, expected %d", name, v.fallbackCount, test.expectedFallbackCount)
			}
			v.runBusySession(remaining, time.Duration(test.expectedFallbackCount)*copyBound)
			v.destroySlots(remaining.name.Decoy)
			remaining.member.Leave()
			testenv.RequireNoError(t, v.runConnection())
		})
	}
}
