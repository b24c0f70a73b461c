package session

import (
	"errors"
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// fullDivergenceLimit is the number of full machines on which the replay may
// diverge. A second machine tells a faulty machine from a faulty transcript.
const fullDivergenceLimit = 2

// ErrEarlierDivergence is wrapped by the error of a full leg whose slot does not reproduce an earlier connection.
var ErrEarlierDivergence = errors.New("divergence")

// handoffState tracks the move from the cheap tier to a full machine.
type handoffState struct {
	*environment
	phase                   handoffPhase
	holdStart, holdDeadline time.Duration
	// heldDuration is the length of an aborted hold, until its trigger is dispatched.
	heldDuration   time.Duration
	contest        contest
	retry          backoff
	divergedDecoys []string
	lastDivergence event.Divergence
	prefersWholeVM bool
	// isNearLimit is set once escalateBeforeLimit has applied.
	isNearLimit bool
	// isRequired is set by any trigger other than visitTrigger.
	isRequired bool
}

// Escalate starts a handoff that no input has triggered.
func (m *Machine) Escalate(now time.Duration, trigger *rules.Trigger) {
	m.now = now
	if m.handoff.phase == phaseFailed && m.closeReason == "" {
		m.effects.Record(event.HandoffBegin{Rule: trigger.Rule})
		m.effects.Record(event.HandoffAbort{Cause: m.handoffs.describeObstacle()})
	}
	m.beginHold(phaseHoldingTrigger, trigger, "", 0)
}

// PrefersWholeVM reports whether a trigger has asked for a whole virtual machine.
func (m *Machine) PrefersWholeVM() bool { return m.handoff.prefersWholeVM }

// HasTarget reports whether a full machine replays the session for a handoff.
func (m *Machine) HasTarget() bool { return m.legs.findRole(roleTarget) != nil }

// FindTriggeredTarget returns a handoff's target that has been sent the trigger ahead of its promotion.
func (m *Machine) FindTriggeredTarget() (_ LegID, found bool) {
	for _, l := range m.legs {
		if l.role == roleTarget && l.hasHeadInput {
			return l.id, true
		}
	}
	return 0, false
}

// HandleLegClaimed reports that leg id can no longer be evicted.
func (m *Machine) HandleLegClaimed(id LegID) {
	if l := m.legs.findLeg(id); l != nil {
		l.lease = leaseClaimed
	}
}

func (hd *handoffDriver) advanceHandoff() {
	h := &hd.handoff
	if hd.tier == protocol.Full || hd.closeReason != "" {
		return
	}
	if h.phase.isHolding() && !hd.visit.isStale {
		hd.keeper.acquireToken()
	}
	hd.keeper.escalateBeforeLimit()
	hd.advanceReservation()
	for _, l := range hd.legs {
		if l.role == roleTarget && l.isOpen() {
			hd.advanceTarget(l)
		}
	}
	switch {
	case h.phase == phaseCommitted:
	case h.phase.isPending() && hd.isHandoffDeclined():
		if h.phase.isHolding() {
			hd.abortHandoff("divergence: another connection of the visit cannot follow")
		}
	case hd.isHandoffPossible():
		hd.manageTargets()
	case h.phase == phaseLate:
		hd.failHandoff()
	case h.phase.isHolding():
		hd.abortHandoff(hd.describeObstacle())
	}
	if h.phase.isHolding() {
		deadline := h.holdDeadline + hd.getHoldExtension()
		hd.scheduleWakeup(deadline)
		if hd.now >= deadline {
			hd.abortHandoff("hold timeout")
		}
	}
}

// describeObstacle returns why isHandoffPossible is false.
func (hd *handoffDriver) describeObstacle() string {
	switch {
	case hd.pinCause != "":
		return "pinned: " + hd.pinCause
	case hd.refusals.isUnrepeatable:
		return "pinned: " + causeUnrepeatable
	default:
		return "divergence"
	}
}

func (hd *handoffDriver) getHoldExtension() time.Duration {
	if leader, _ := hd.legs.rankFollowers(roleTarget); leader != nil {
		return hd.pool.GetHoldExtension(leader.decoy)
	}
	return hd.pool.GetHoldExtension("")
}

// manageTargets gives a session that needs a replay one target, and a
// competitor while that makes no progress.
func (hd *handoffDriver) manageTargets() {
	h := &hd.handoff
	switch leader, last := hd.legs.rankFollowers(roleTarget); {
	case hd.visit.isStale || hd.visit.joint.role != jointNone:
	case last != leader && !h.phase.isHolding() && leader.isCaughtUp() && !leader.isSuspect():
		hd.closeLeg(last)
	case leader != nil:
		hd.applyProgressRule(&h.contest, roleTarget, h.phase.isHolding())
	case h.phase.isHolding() && hd.now < h.retry.nextTime:
		hd.scheduleWakeup(h.retry.nextTime)
	case h.phase == phaseLate && hd.primary == nil && hd.failover.lacksUnwrittenDecoy && hd.now >= h.retry.nextTime:
		hd.openFollower(roleTarget)
	// An idle session does not retry, or evicted followers would compete for slots for ever.
	case h.phase.isHolding() || hd.legs.findRole(roleReserved) == nil && hd.needsReplay() && hd.inputs.activityTime >= h.retry.nextTime:
		hd.openFollower(roleTarget)
	}
}

// advanceTarget claims and promotes target when that is due.
func (hd *handoffDriver) advanceTarget(target *leg) {
	phase := hd.handoff.phase
	hd.handoff.claimLeg(target)
	hd.replayer.checkRestingState(target)
	// Once the hold is over, the primary answers the trigger, and the target has
	// to match that reply too.
	if isDue := phase.isHolding() || phase == phaseLate && (hd.isAnswered() || hd.visit.isYielding); !isDue || !hd.keeper.mayHandOff() || hd.replayer.awaitsPeers(target) {
		return
	}
	target.verifyOpenExchanges()
	if !target.isSynchronized() || target.isSuspect() && hd.hasAlternative(target) || !hd.replayer.waitForOpenExchanges(target) {
		return
	}
	hd.replayer.checkFinalState(target)
	switch {
	case target.lease == leaseClaimed && hd.isStateVerified(target):
		hd.commitHandoff(target)
	case hd.inputs.head.isTrigger && !target.hasHeadInput && !hd.visit.isStale:
		// The trigger travels with the claim and the state check, so that their results and the
		// commit overlap the time that the full machine takes to answer it.
		trigger := hd.inputs.head.message
		trigger.Flags &^= protocol.Script
		hd.sendInput(target, trigger, hd.isAnswered())
		target.hasHeadInput = true
	}
}

// claimLeg precedes any further input to l, which the claim also gives priority.
func (h *handoffState) claimLeg(l *leg) {
	if h.phase.isPending() && l.lease == leaseSpeculative {
		l.lease = leaseClaiming
		h.effects.ClaimLeg(l.id)
	}
}

// hasAlternative reports whether another target exists or has yet to be tried.
func (hd *handoffDriver) hasAlternative(target *leg) bool {
	leader, _ := hd.legs.rankFollowers(roleTarget)
	return leader != target || hd.handoff.contest.competitorCount == 0
}

func (hd *handoffDriver) commitHandoff(target *leg) {
	hd.handoff.setPhase(phaseCommitted)
	hd.visit.isOutdated, hd.visit.isStale = false, false
	hd.replayer.speculation.executedEnd = hd.options.Transcript.Size()
	hd.promoteFollower(target, event.CauseHandoff, roleRetired)
	hd.releaseFollowers((*leg).isFollower)
	for _, x := range hd.exchanges {
		x.vote, x.elected = nil, false
	}
}

// failHandoff keeps the session in the cheap tier for good.
func (hd *handoffDriver) failHandoff() {
	hd.handoff.setPhase(phaseFailed)
	hd.releaseFollowers(func(l *leg) bool { return l.role == roleTarget })
}

func (list legList) findOpenTarget() *leg {
	if leader, _ := list.rankFollowers(roleTarget); leader != nil && leader.isOpen() {
		return leader
	}
	return nil
}
