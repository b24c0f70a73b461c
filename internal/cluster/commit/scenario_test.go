package commit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// stallLimit is what a session on a healthy proxy may wait, including 60 ms between its commits.
const stallLimit = 250 * time.Millisecond

// startCluster returns when each of six sessions on proxy0 is protected.
func startCluster(t *testing.T, proxyCount, captureCount int) *world {
	w := newWorld(t, 1, proxyCount, 1, captureCount)
	w.runFor(2 * time.Second)
	for range 6 {
		w.openSession("proxy0")
	}
	w.runFor(time.Second)
	return w
}

func (w *world) requireSessions(expectedMoveCount int, stallLimit time.Duration) {
	w.t.Helper()
	for _, session := range w.sessions {
		stall := max(session.longestStall, w.now-session.effectTime)
		if moveCount := len(session.owners) - 1; moveCount != expectedMoveCount || stall > stallLimit {
			w.t.Errorf("session %s has moved %d times and stalled for %v, expected %d and at most %v", session.id, moveCount, stall, expectedMoveCount, stallLimit)
		}
	}
}

var faults = map[string]func(w *world, name string){
	"kill":      (*world).killProcess,
	"pause":     func(w *world, name string) { w.processes[name].isPaused = true },
	"partition": (*world).isolateNode,
	"deaf": func(w *world, name string) {
		for _, other := range w.listNames() {
			w.isCut[[2]string{other, name}] = true
		}
	},
	"mute": func(w *world, name string) {
		for _, other := range w.listNames() {
			w.isCut[[2]string{name, other}] = true
		}
	},
}

func runForEachFault(t *testing.T, test func(t *testing.T, proxyCount int, injectFault func(*world, string))) {
	for name, injectFault := range faults {
		for _, proxyCount := range []int{2, 3, 6} {
			t.Run(fmt.Sprint(name, proxyCount), func(t *testing.T) { test(t, proxyCount, injectFault) })
		}
	}
}

func TestSessionsOutliveTheirOwnerAndTwoCaptureNodes(t *testing.T) {
	runForEachFault(t, func(t *testing.T, proxyCount int, injectFault func(*world, string)) {
		w := startCluster(t, proxyCount, 4)
		for _, name := range []string{"proxy0", "capture0", "capture1"} {
			injectFault(w, name)
		}
		w.runFor(3 * time.Second)
		w.requireSessions(1, testTimeouts.Takeover+stallLimit)
	})
}

func TestSessionsOutliveAllOtherMachinesButTheSwitch(t *testing.T) {
	runForEachFault(t, func(t *testing.T, proxyCount int, injectFault func(*world, string)) {
		w := startCluster(t, proxyCount, 4)
		for _, name := range w.listNames() {
			if name != "proxy0" && name != "capture0" && name != "switch0" {
				injectFault(w, name)
			}
		}
		w.runFor(3 * time.Second)
		w.requireSessions(0, stallLimit)
	})
}

func TestSessionsOutliveAllOtherProxiesAndTheSwitchProcess(t *testing.T) {
	runForEachFault(t, func(t *testing.T, proxyCount int, injectFault func(*world, string)) {
		w := startCluster(t, proxyCount, 3)
		for _, name := range slices.Concat(w.proxyNames[1:], []string{"switch0", "capture0"}) {
			injectFault(w, name)
		}
		w.runFor(3 * time.Second)
		w.requireSessions(0, stallLimit)
	})
}

func TestTakeoverFollowsTheRestartOfEveryArbiter(t *testing.T) {
	w := startCluster(t, 2, 3)
	for _, candidate := range w.arbiters {
		w.killProcess(candidate.Name)
		w.startProcess(candidate.Name)
	}
	w.runFor(pollInterval + 100*time.Millisecond)
	w.killProcess("proxy0")
	w.runFor(time.Second)
	w.requireSessions(1, stallLimit)
}

func TestReplacedStandbyIsFollowedByAnother(t *testing.T) {
	w := startCluster(t, 3, 3)
	w.processes["proxy1"].isPaused = true
	w.runFor(time.Second)
	w.killProcess("proxy0")
	w.resumeProcess("proxy1")
	w.runFor(time.Second)
	w.requireSessions(1, stallLimit)
	for _, session := range w.sessions {
		if name := session.getOwner().process.name; name != "proxy2" {
			t.Errorf("session %s is on %s, expected proxy2", session.id, name)
		}
	}
}

func TestCutBetweenOwnerAndStandbyMovesNothing(t *testing.T) {
	for _, link := range [][2]string{{"proxy0", "proxy1"}, {"proxy1", "proxy0"}} {
		w := startCluster(t, 2, 3)
		w.isCut[link] = true
		w.runFor(5 * time.Second)
		w.requireSessions(0, stallLimit)
	}
}

func TestPausedOwnerKeepsItsSessionsWhileNoSwitchAnswers(t *testing.T) {
	w := startCluster(t, 2, 3)
	w.killProcess("switch0")
	w.runFor(2 * arbiterTimeout)
	w.processes["proxy0"].isPaused = true
	w.runFor(2 * time.Second)
	w.resumeProcess("proxy0")
	w.runFor(time.Second)
	w.requireSessions(0, 2*time.Second+stallLimit)
}

func (w *world) flapProcess(name string, pauseDuration time.Duration) {
	for range 20 {
		w.processes[name].isPaused = true
		w.runFor(pauseDuration)
		w.resumeProcess(name)
		w.runFor(time.Second)
	}
}

func TestFlappingProxyCausesNoCascade(t *testing.T) {
	for pauseDuration, expectedMoveCount := range map[time.Duration]int{300 * time.Millisecond: 0, 700 * time.Millisecond: 1} {
		w := startCluster(t, 4, 3)
		w.flapProcess("proxy0", pauseDuration)
		w.requireSessions(expectedMoveCount, testTimeouts.Takeover+stallLimit)
	}
	w := startCluster(t, 2, 3)
	w.flapProcess("proxy1", 700*time.Millisecond)
	w.requireSessions(0, stallLimit)
}

func TestNewSessionsAvoidAStandbyThatStallsBriefly(t *testing.T) {
	const sessionCount = 60
	w := startCluster(t, 4, 3)
	slow := w.processes["proxy1"]
	for range sessionCount {
		slow.isPaused = true
		w.runFor(3 * TickInterval)
		w.resumeProcess(slow.name)
		w.runFor(6 * TickInterval)
		w.openSession("proxy0")
	}
	w.runFor(time.Second)
	w.requireSessions(0, stallLimit)
	for name, connection := range w.processes["proxy0"].proxy.outgoing {
		count := len(connection.channel.sessions)
		if name == slow.name && count > sessionCount/10 || name != slow.name && count < sessionCount/3 {
			t.Errorf("%s is the standby of %d sessions, expected the others to share nearly all that %s would get", name, count, slow.name)
		}
	}
}

func TestSuccessorThatIsSlowedByItsAdoptionsKeepsThem(t *testing.T) {
	w := startCluster(t, 3, 3)
	w.killProcess("proxy0")
	w.runFor(500 * time.Millisecond)
	w.processes["proxy1"].isPaused = true
	w.runFor(600 * time.Millisecond)
	w.resumeProcess("proxy1")
	w.runFor(time.Second)
	w.requireSessions(1, 600*time.Millisecond+stallLimit)
}

func TestDifferenceOfAResizedFieldIsSmall(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, base := rand.New(source), make([]byte, 8192)
	_, _ = source.Read(base) // It never fails.
	for range 1000 {
		const editCount, editSize = 5, 20
		target := slices.Clone(base)
		for range editCount {
			offset, inserted := random.IntN(len(target)-editSize), make([]byte, random.IntN(editSize))
			_, _ = source.Read(inserted)
			target = slices.Replace(target, offset, offset+random.IntN(editSize), inserted...)
		}
		difference := appendDifference(nil, base, target)
		applied, err := applyDifference(nil, base, difference)
		if err != nil || !bytes.Equal(applied, target) || len(difference) > editCount*100 {
			t.Fatalf("the difference has %d bytes, and restores the target: %t (%v)", len(difference), bytes.Equal(applied, target), err)
		}
	}
}

func FuzzDifference(f *testing.F) {
	f.Add([]byte("0123456789abcdef0123456789ABCDEF"), []byte("x0123456789ABCDEF"))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if applied, err := applyDifference(nil, base, appendDifference(nil, base, target)); err != nil || !bytes.Equal(applied, target) {
			t.Errorf("the result is %q (%v), expected %q", applied, err, target)
		}
		_, _ = applyDifference(nil, base, target) // Malformed input must not panic.
	})
}

func TestOwnerDropsASessionWhoseSuccessorDiesBeforeItsStatement(t *testing.T) {
	w := startCluster(t, 2, 3)
	owner := w.sessions[0].getOwner()
	for len(w.sessions[0].owners) == 1 {
		owner.transferSession()
		w.runFor(10 * time.Microsecond)
	}
	w.killProcess("proxy1")
	w.runFor(finalTimeout + 200*time.Millisecond)
	if w.sessions = w.sessions[1:]; !owner.isLost {
		t.Error("the former owner still waits for the transfer")
	}
	w.requireSessions(0, stallLimit)
}

// ownerModel fails the test at a confirmation.
func TestArbitersThatHaveLostTheirVotesConfirmNoFormerOwner(t *testing.T) {
	w := startCluster(t, 2, 3)
	w.isolateNode("proxy0")
	w.runFor(time.Second)
	for _, candidate := range w.arbiters {
		w.killProcess(candidate.Name)
		w.startProcess(candidate.Name)
		delete(w.isCut, [2]string{"proxy0", candidate.Name})
		delete(w.isCut, [2]string{candidate.Name, "proxy0"})
	}
	w.runFor(5 * time.Second)
	w.requireSessions(1, testTimeouts.Takeover+stallLimit)
}

func (w *world) restartProcesses(outage time.Duration, names ...string) {
	for _, name := range names {
		w.killProcess(name)
	}
	w.runFor(outage)
	for _, name := range names {
		w.startProcess(name)
	}
	w.runFor(time.Second)
}

func TestSessionsOutliveTheRestartOfTheirStandbyAndEveryCaptureNode(t *testing.T) {
	const outage = 10 * time.Second
	w := startCluster(t, 2, 3)
	w.restartProcesses(outage, "proxy1", "capture0", "capture1", "capture2")
	w.requireSessions(0, outage+2*stallLimit)
}

func TestSessionsOutliveTheRestartOfTheirOwnerAndTheOnlySwitch(t *testing.T) {
	const outage = 10 * time.Second
	w := startCluster(t, 2, 3)
	w.restartProcesses(outage, "proxy0", "switch0")
	w.requireSessions(1, outage+2*stallLimit)
}
