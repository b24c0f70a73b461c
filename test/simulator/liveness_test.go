package simulator

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

// stallLimit covers the detection of two failed primaries, and their replays.
const stallLimit = 2*decoyTimeout + time.Second

// injectDecoyFault disables at most one decoy, so that two faults leave a
// healthy one in each tier.
func (w *world) injectDecoyFault() (name string) {
	owner := w.checker.owner
	followers := slices.DeleteFunc(slices.Clone(w.proxy.legs), func(l *leg) bool { return l == owner || l.closed || l.instance == nil })
	switch index := w.IntN(5); {
	case index == 0 && len(followers) > 0:
		drawElement(w.scheduler, followers...).instance.hung = true
		return "hung follower"
	case index <= 1 && owner != nil:
		w.hangsNextInstance = true
		return "hung follower"
	case index <= 3 && owner != nil:
		owner.instance.decoy.restartTime = w.now + time.Hour
		owner.instance.decoy.failInstances()
		return "decoy crash"
	default:
		w.proxy.evictSpeculativeLegs()
		return "eviction"
	}
}

// checkStall runs when sender receives output.
func (c *checker) checkStall(sender *client) {
	stallTime := c.now - max(sender.sendTime, c.attacker.outputTime)
	if c.profile == degraded && sender.unansweredCount > 0 && stallTime > stallLimit && c.isReproducible() && !c.isEmulated {
		c.reportf(invariantLiveness, "channel %d had no output for %s", sender.channel, stallTime)
	}
}

// checkFailure permits an emulator's failure only if no full machine could answer in time.
func (c *checker) checkFailure(output protocol.Message) {
	c.isEmulated = c.isEmulated || string(output.Data) == emulatedText
	if !output.Has(protocol.Unsupported) {
		return
	}
	c.coverage["session: out-of-resources failure"]++
	if c.holding || c.abortCause == "" || !c.hasObstacle {
		c.reportf(invariantResult, "a failure is delivered %s after the hold began, with the abort %q", c.now-c.holdTime, c.abortCause)
	}
	if c.profile == degraded && c.isReproducible() && !c.isEmulated {
		c.reportf(invariantLiveness, "a failure is delivered after the abort %q", c.abortCause)
	}
	c.hasObstacle = true
}

func (c *checker) observeHiddenState(output protocol.Message) {
	c.hasHiddenState = c.hasHiddenState || bytes.HasPrefix(output.Data, []byte(jobText))
}

func (c *checker) checkFailover(next *leg) {
	if !c.owner.isLost() || next.tier == protocol.Full && (c.hasHiddenState || c.isSlotShared) {
		c.reportf(invariantState, "leg %d replaces leg %d, with ended %t and hasHiddenState %t", next.id, c.owner.id, c.owner.ended, c.hasHiddenState)
	}
}

// shareSlot lets another connection of the visit write to the owner's slot.
func (c *checker) shareSlot() {
	if c.owner != nil && c.owner.retained && !c.owner.instance.stopped {
		c.isSlotShared = true
		c.proxy.machine.MarkShared()
	}
}

// mayHaveHiddenState is true once the owner has been sent a job, also before its reply.
func (c *checker) mayHaveHiddenState() bool {
	isJob := func(input protocol.Message) bool { return strings.HasPrefix(input.Command, programJob) }
	return c.owner.tier == protocol.Full && (c.isSlotShared || slices.ContainsFunc(c.inputs[:c.consumedCount], isJob))
}
