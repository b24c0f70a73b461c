package simulator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"decoysplice/internal/protocol/verify"
)

// profile selects the faults of a schedule, and so its liveness conditions.
type profile int

const (
	// faultFree has at most one decoy with a giveaway. Every handoff must
	// commit, and every vote must find a clean reply.
	faultFree profile = iota
	// degraded has two faults of decoys, so a healthy one remains. The session
	// must not stall, close or be sent a failure while that can reproduce it.
	degraded
	// recoverable has crashes, pauses, partitions, stragglers, evictions and
	// refusals, but all decoys of a tier agree. Every input must be answered.
	recoverable
	// arbitrary adds divergence, proxy crashes, disconnects, unparsed input and
	// input that crashes any decoy. The session only has to end.
	arbitrary
)

const (
	// taskLimit is the number of tasks at which a schedule counts as a livelock.
	taskLimit = 200_000
	// decoyTimeout and leaseTimeout are the silences after which a proxy gives up
	// a decoy, and an agent gives up a proxy.
	decoyTimeout, leaseTimeout = 2 * time.Second, 5 * time.Second
	// failoverTimeout is the silence after which a session that waits is replayed elsewhere.
	failoverTimeout = 300 * time.Millisecond
	// suspicionTimeout is the silence after which a proxy suspects a decoy.
	suspicionTimeout = 40 * time.Millisecond
)

// environment is shared by the schedules of one goroutine.
type environment struct {
	catalog        *verify.Catalog
	spillDirectory string
	trace          io.Writer // nil unless one schedule is being debugged
	// coverage counts the situations that the schedules have reached.
	coverage map[string]int
}

// world is one schedule: a session with its proxy, decoys and capture nodes.
type world struct {
	*environment
	*scheduler
	profile        profile
	stragglerShare float64
	proxy          *proxy
	log            *captureLog
	decoys         []*modelDecoy
	attacker       *attacker
	checker        *checker
	// hangsNextInstance silences the next leg after its open.
	hangsNextInstance bool
	// isSurvey gives the attacker one client, whose commands are mostly probes on channels that it closes.
	isSurvey bool
}

// violation is the panic value that ends a schedule.
type violation struct{ invariant, detail string }

func (w *world) reportf(invariant, format string, arguments ...any) {
	panic(&violation{invariant, fmt.Sprintf("profile %d at %s: ", w.profile, w.now) + fmt.Sprintf(format, arguments...)})
}

func (w *world) tracef(format string, arguments ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%12s %s\n", w.now, fmt.Sprintf(format, arguments...))
	}
}

func runSchedule(shared *environment, seed uint64) (found *violation) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *violation:
			found = cause
		default:
			found = &violation{"no panic", fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
	}()
	w := &world{environment: shared, scheduler: &scheduler{Rand: rand.New(rand.NewPCG(seed, 0))}}
	w.profile = drawElement(w.scheduler, faultFree, degraded, recoverable, arbitrary, arbitrary)
	if w.profile >= recoverable {
		w.stragglerShare = drawElement(w.scheduler, 0, 0.01, 0.1)
	}
	w.isSurvey = w.drawBool(0.1)
	w.checker, w.decoys, w.proxy = newChecker(w), newDecoys(w), newProxy(w)
	defer w.proxy.transcript.Close()
	w.log, w.attacker = newCaptureLog(w), newAttacker(w)
	w.proxy.startSession()

	// Faults are placed by task index, not by time, so that they fall where the
	// session is busy.
	faultIndexes := map[int]bool{}
	for range [...]int{degraded: 2, recoverable: w.IntN(5), arbitrary: w.IntN(5)}[w.profile] {
		faultIndexes[w.IntN(50<<w.IntN(5))] = true
	}
	for index := 0; len(w.tasks) > 0; index++ {
		if index == taskLimit {
			w.reportf(invariantTermination, "the session is still busy after %d tasks", index)
		}
		if faultIndexes[index] && w.proxy.isRunning() {
			w.injectFault()
		}
		if w.drawBool(0.02) {
			w.checker.shareSlot()
		}
		w.runNextTask()
	}
	w.checker.checkFinalState()
	return nil
}

// drawDelay returns the duration of one transmission, sync or computation.
func (w *world) drawDelay() time.Duration {
	if w.drawBool(w.stragglerShare) {
		return w.drawDuration(400 * time.Millisecond)
	}
	return w.drawDuration(time.Millisecond)
}

func (w *world) injectFault() {
	duration := w.drawDuration(8 * time.Second)
	target := drawElement(w.scheduler, w.decoys...)
	if owner := w.checker.owner; owner != nil && w.drawBool(0.5) {
		target = owner.instance.decoy
	}
	capture := drawElement(w.scheduler, w.log.nodes...)
	var name string
	switch index := w.IntN(16); {
	case w.profile == degraded:
		name = w.injectDecoyFault()
	case index == 15:
		name, w.hangsNextInstance = "hung follower", true
	case index < 2:
		name = "decoy " + w.suspendNode(&target.node, duration, decoyTimeout, target.failInstances)
		target.scheduleSuspicion(duration)
	case index == 2:
		name = "eviction"
		w.proxy.evictSpeculativeLegs()
	case index == 3:
		name = "capture " + w.suspendNode(&capture.node, duration, decoyTimeout, func() { w.log.crashNode(capture, 0) })
	case index < 6:
		name = "capture crash"
		w.log.crashNode(capture, duration)
	case index == 6:
		name = "proxy " + w.suspendNode(&w.proxy.node, duration, leaseTimeout, w.proxy.expireLeases)
	case index == 7 && w.profile == arbitrary:
		name, w.proxy.crashed = "proxy crash", true
	case index == 8 && w.profile == arbitrary:
		name = "attacker reset"
		w.attacker.resetConnection()
	case index == 14 && w.checker.owner != nil:
		name = "hung primary"
		w.checker.owner.instance.hung = true
		w.checker.owner.instance.detectHang()
	case index >= 12:
		name, target = "false suspicion", w.decoys[w.IntN(fullCount)]
		target.scheduleSuspicion(suspicionTimeout + duration)
	default:
		name, target.restartTime = "decoy crash", w.now+duration
		target.failInstances()
	}
	w.coverage["fault: "+name]++
	w.tracef("fault: %s for %s (%s, %s)", name, duration, target.name, capture.name)
}

// suspendNode pauses or partitions target, and returns which. Its peers call
// handleTimeout if duration exceeds timeout.
func (w *world) suspendNode(target *node, duration, timeout time.Duration, handleTimeout func()) string {
	if duration > timeout {
		w.scheduleAfter(timeout, handleTimeout)
	}
	if w.drawBool(0.5) {
		target.resumeTime = max(target.resumeTime, w.now+duration)
		return "pause"
	}
	target.healTime = max(target.healTime, w.now+duration)
	return "partition"
}
