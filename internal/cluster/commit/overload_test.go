package commit

import (
	"fmt"
	"testing"
	"time"
)

// slowByteTime is 20 MB/s.
const slowByteTime = 50 * time.Nanosecond

func (w *world) openUploads(count int, maxPaddingSize int) {
	for range count {
		opened := w.openSession("proxy0")
		opened.maxPaddingSize, opened.remainingUploadSize = maxPaddingSize, 10<<20
	}
}

// requireTakeover kills proxy0, and requires that each session continues on another proxy.
func (w *world) requireTakeover() {
	w.t.Helper()
	w.killProcess("proxy0")
	w.runFor(3 * time.Second)
	for _, session := range w.sessions {
		if session.getOwner().process.isDead {
			w.t.Errorf("session %s is lost with its owner", session.id)
		}
	}
}

// runAtEachKillTime runs test with count times that are step apart.
func runAtEachKillTime(t *testing.T, count int, step time.Duration, test func(t *testing.T, killTime time.Duration)) {
	for index := range count {
		killTime := time.Duration(1+index) * step
		t.Run(fmt.Sprint(killTime), func(t *testing.T) { test(t, killTime) })
	}
}

// The uploads' commits take seconds to reach the standby.
func TestUploadsDelayNoOtherSessionAndRemoveNoStandby(t *testing.T) {
	runAtEachKillTime(t, 4, 700*time.Millisecond, func(t *testing.T, killTime time.Duration) {
		w := startCluster(t, 2, 3)
		interactive := w.sessions
		w.openUploads(10, 1<<20)
		w.runFor(100 * time.Millisecond)
		w.byteTime = slowByteTime
		w.runFor(killTime)
		for _, session := range interactive {
			if stall := max(session.longestStall, w.now-session.effectTime); stall > 100*time.Millisecond {
				t.Errorf("session %s has stalled for %v, expected at most 100 ms", session.id, stall)
			}
		}
		w.requireTakeover()
	})
}

// Each proxy reads its connections late, by up to twice the release timeout in the end.
func TestBusyProxiesKeepTheirStandbys(t *testing.T) {
	runAtEachKillTime(t, 12, 430*time.Millisecond, func(t *testing.T, killTime time.Duration) {
		w := startCluster(t, 3, 3)
		for _, delay := range []time.Duration{testTimeouts.Release / 2, testTimeouts.Release, 2 * testTimeouts.Release} {
			for _, name := range w.proxyNames {
				w.processes[name].maxReadDelay = delay
			}
			w.runFor(time.Second)
		}
		w.runFor(killTime)
		w.requireSessions(0, 2*time.Second)
		w.requireTakeover()
	})
}

func TestOnlyStandbyProtectsAgainSoonAfterEachPause(t *testing.T) {
	w := startCluster(t, 2, 3)
	w.flapProcess("proxy1", 300*time.Millisecond)
	w.requireTakeover()
}

// The copy of the logs takes about two seconds.
func TestSessionsKeepTheirStandbyUntilTheNextHasItsCopy(t *testing.T) {
	for name, replaceStandby := range map[string]func(*world){
		"drain":      func(w *world) { w.processes["proxy1"].proxy.isAvailable = false },
		"retirement": func(w *world) { w.processes["proxy0"].proxy.outgoing["proxy1"].channel.Retire() },
	} {
		t.Run(name, func(t *testing.T) {
			runAtEachKillTime(t, 4, 300*time.Millisecond, func(t *testing.T, killTime time.Duration) {
				w := startIdleUploads(t)
				replaceStandby(w)
				w.runFor(killTime)
				w.requireTakeover()
			})
			w := startIdleUploads(t)
			replaceStandby(w)
			w.runFor(5 * time.Second)
			w.killProcess("proxy1")
			w.requireTakeover()
		})
	}
}

// startIdleUploads returns when proxy1 is the standby of sessions with long logs, and proxy2 has just started.
func startIdleUploads(t *testing.T) *world {
	w := newWorld(t, 1, 3, 1, 3)
	w.killProcess("proxy2")
	w.runFor(2 * time.Second)
	w.openUploads(4, 256<<10)
	w.runFor(2500 * time.Millisecond)
	for _, session := range w.sessions {
		session.getOwner().isIdle = true
	}
	w.startProcess("proxy2")
	w.runFor(2 * time.Second)
	w.byteTime = slowByteTime
	return w
}

func TestSessionsLeaveAStandbyThatIsAlwaysLate(t *testing.T) {
	w := startCluster(t, 3, 3)
	for _, delay := range []time.Duration{testTimeouts.Release / 2, testTimeouts.Release, 3 * testTimeouts.Release} {
		w.processes["proxy1"].maxReadDelay = delay
		w.runFor(2 * time.Second)
	}
	for _, session := range w.sessions {
		session.longestStall = 0
	}
	w.runFor(2 * time.Second)
	w.requireSessions(0, 100*time.Millisecond)
	w.requireTakeover()
}

func TestStandbyThatAcknowledgesNoChunkIsReplaced(t *testing.T) {
	w := startCluster(t, 2, 3)
	w.processes["proxy0"].proxy.outgoing["proxy1"].losesChunks = true
	w.openUploads(1, 1<<20)
	w.runFor(chunkTimeout + 2*time.Second)
	w.requireSessions(0, chunkTimeout+stallLimit)
	w.requireTakeover()
}

func TestSessionsWithoutAStandbyAreCounted(t *testing.T) {
	w := startCluster(t, 2, 3)
	requireCount := func(expected int) {
		t.Helper()
		w.runFor(2 * time.Second)
		if count := w.processes["proxy0"].proxy.sender.CountUnprotected(); count != expected {
			t.Errorf("%d sessions count as unprotected, expected %d", count, expected)
		}
	}
	requireCount(0)
	w.processes["proxy1"].isPaused = true
	requireCount(len(w.sessions))
	w.resumeProcess("proxy1")
	requireCount(0)
}

// checkReplicas fails the test if a term begins before a confirmed commit has arrived.
func TestUploadsOutlastPausesOfTheirOnlyStandby(t *testing.T) {
	w := startCluster(t, 2, 3)
	w.byteTime = slowByteTime
	for range 6 {
		w.openUploads(2, 200<<10)
		w.runFor(200 * time.Millisecond)
		w.processes["proxy1"].isPaused = true
		w.runFor(300 * time.Millisecond)
		w.resumeProcess("proxy1")
		w.runFor(300 * time.Millisecond)
		for _, session := range w.sessions {
			session.remainingUploadSize = 0
		}
		w.runFor(time.Second)
	}
	w.requireTakeover()
}

// The withdrawal of the state waits behind a payload, so the standby could still adopt the session.
func TestCloseWaitsForAStandbyThatLacksQueuedRecords(t *testing.T) {
	w := startCluster(t, 2, 3)
	owner := w.sessions[0].getOwner()
	owner.isIdle = true
	w.runFor(100 * time.Millisecond)
	logEnd := int64(len(owner.log))
	owner.logSizes = append(owner.logSizes, len(owner.log))
	owner.session.Commit(Commit{Log: padding, LogStart: logEnd, LogEnd: logEnd + effectSize})
	owner.closeSession()
	if w.runFor(time.Second); !w.sessions[0].isClosed {
		t.Error("the close is not confirmed")
	}
}
