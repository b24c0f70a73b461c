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
		m.effects.Record(event.HandoffAbort{Cause: m.describeObstacle()})
	}
	m.beginHold(phaseHoldingTrigger, trigger, "", 0)
}

// PrefersWholeVM reports whether a trigger has asked for a whole virtual machine.
func (m *Machine) PrefersWholeVM() bool { return m.handoff.prefersWholeVM }

// HandleLegClaimed reports that leg id can no longer be evicted.
func (m *Machine) HandleLegClaimed(id LegID) {
	if l := m.legs.findLeg(id); l != nil {
		l.lease = leaseClaimed
	}
}

// beginHold escalates the session. A hold that is in progress changes only if
// phase is the longer kind.
func (m *Machine) beginHold(phase handoffPhase, trigger *rules.Trigger, command string, minimumTimeout time.Duration) {
	h := &m.handoff
	h.isRequired = h.isRequired || trigger != visitTrigger
	if m.tier == protocol.Full || m.closeReason != "" || h.phase == phase || h.phase == phaseHoldingFailure || h.phase == phaseFailed {
		return
	}
	if h.phase == phaseNone {
		h.retry = backoff{} // refusals of a speculative follower do not apply
	}
	if trigger.PrefersWholeVM && !h.prefersWholeVM {
		h.prefersWholeVM = true
		m.releaseFollowers(func(l *leg) bool { return l.isFollower() && l.tier == protocol.Full })
	}
	if !h.phase.isHolding() {
		m.effects.Record(event.HandoffBegin{Rule: trigger.Rule, Command: command})
		h.holdStart, h.holdDeadline, h.retry.nextTime = m.now, m.now, m.now
		h.contest = contest{startTime: m.now, timeout: trigger.HoldTimeout / 2}
	}
	h.holdDeadline = max(h.holdDeadline, m.now+max(trigger.HoldTimeout, minimumTimeout))
	m.handoff.setPhase(phase)
}

func (m *Machine) isHandoffPossible() bool {
	return m.pinCause == "" && len(m.handoff.divergedDecoys) < fullDivergenceLimit && m.handoff.phase != phaseFailed && !m.refusals.isUnrepeatable &&
		(!m.visit.isStale || m.legs.findRole(roleTarget) != nil)
}

func (m *Machine) advanceHandoff() {
	h := &m.handoff
	if m.tier == protocol.Full || m.closeReason != "" {
		return
	}
	if h.phase.isHolding() && !m.visit.isStale {
		m.acquireToken()
	}
	m.escalateBeforeLimit()
	m.advanceReservation()
	for _, l := range m.legs {
		if l.role == roleTarget && l.isOpen() {
			m.advanceTarget(l)
		}
	}
	switch {
	case h.phase == phaseCommitted:
	case h.phase.isPending() && m.isHandoffDeclined():
		if h.phase.isHolding() {
			m.abortHandoff("divergence: another connection of the visit cannot follow")
		}
	case m.isHandoffPossible():
		m.manageTargets()
	case h.phase == phaseLate:
		m.failHandoff()
	case h.phase.isHolding():
		m.abortHandoff(m.describeObstacle())
	}
	if h.phase.isHolding() {
		deadline := h.holdDeadline + m.getHoldExtension()
		m.scheduleWakeup(deadline)
		if m.now >= deadline {
			m.abortHandoff("hold timeout")
		}
	}
}

// describeObstacle returns why isHandoffPossible is false.
func (m *Machine) describeObstacle() string {
	switch {
	case m.pinCause != "":
		return "pinned: " + m.pinCause
	case m.refusals.isUnrepeatable:
		return "pinned: " + causeUnrepeatable
	default:
		return "divergence"
	}
}

func (m *Machine) getHoldExtension() time.Duration {
	if leader, _ := m.legs.rankFollowers(roleTarget); leader != nil {
		return m.pool.GetHoldExtension(leader.decoy)
	}
	return m.pool.GetHoldExtension("")
}

// manageTargets gives a session that needs a replay one target, and a
// competitor while that makes no progress.
func (m *Machine) manageTargets() {
	h := &m.handoff
	switch leader, last := m.legs.rankFollowers(roleTarget); {
	case m.visit.isStale || m.visit.joint.role != jointNone:
	case last != leader && !h.phase.isHolding() && leader.isCaughtUp() && !leader.isSuspect():
		m.closeLeg(last)
	case leader != nil:
		m.applyProgressRule(&h.contest, roleTarget, h.phase.isHolding())
	case h.phase.isHolding() && m.now < h.retry.nextTime:
		m.scheduleWakeup(h.retry.nextTime)
	// An idle session does not retry, or evicted followers would compete for slots for ever.
	case h.phase.isHolding() || m.legs.findRole(roleReserved) == nil && m.needsReplay() && m.inputs.activityTime >= h.retry.nextTime:
		m.openFollower(roleTarget)
	}
}

// advanceTarget claims and promotes target when that is due.
func (m *Machine) advanceTarget(target *leg) {
	phase := m.handoff.phase
	m.handoff.claimLeg(target)
	m.checkRestingState(target)
	// Once the hold is over, the primary answers the trigger, and the target has
	// to match that reply too.
	if isDue := phase.isHolding() || phase == phaseLate && (m.isAnswered() || m.visit.isYielding); !isDue || !m.mayHandOff() || m.awaitsPeers(target) {
		return
	}
	target.verifyOpenExchanges()
	if !target.isSynchronized() || target.isSuspect() && m.hasAlternative(target) || !m.waitForOpenExchanges(target) {
		return
	}
	m.checkFinalState(target)
	switch {
	case target.lease == leaseClaimed && m.isStateVerified(target):
		m.commitHandoff(target)
	case m.inputs.head.isTrigger && !target.hasHeadInput && !m.visit.isStale:
		// The trigger travels with the claim and the state check, so that their results and the
		// commit overlap the time that the full machine takes to answer it.
		trigger := m.inputs.head.message
		trigger.Flags &^= protocol.Script
		m.sendInput(target, trigger, m.isAnswered())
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
func (m *Machine) hasAlternative(target *leg) bool {
	leader, _ := m.legs.rankFollowers(roleTarget)
	return leader != target || m.handoff.contest.competitorCount == 0
}

func (m *Machine) commitHandoff(target *leg) {
	m.handoff.setPhase(phaseCommitted)
	m.visit.isOutdated, m.visit.isStale = false, false
	m.speculation.executedEnd = m.options.Transcript.Size()
	m.promoteFollower(target, event.CauseHandoff, roleRetired)
	m.releaseFollowers((*leg).isFollower)
	for _, x := range m.exchanges {
		x.vote, x.elected = nil, false
	}
}

func (m *Machine) abortHandoff(cause string) {
	h := &m.handoff
	last := h.lastDivergence
	m.effects.Record(event.HandoffAbort{Cause: cause, Decoy: last.Decoy, Command: last.Command, Diff: last.Diff})
	if m.inputs.head.isTrigger {
		h.heldDuration = m.now - h.holdStart
	}
	m.handoff.setPhase(phaseLate)
}

// failHandoff keeps the session in the cheap tier for good.
func (m *Machine) failHandoff() {
	m.handoff.setPhase(phaseFailed)
	m.releaseFollowers(func(l *leg) bool { return l.role == roleTarget })
}

func (m *Machine) handleTargetFailure(target *leg, err error) {
	if m.legs.findRole(roleTarget) != nil {
		return // its competitor remains
	}
	h := &m.handoff
	h.retry.recordFailure(m.now)
	switch {
	case errors.Is(err, ErrEarlierDivergence):
		h.lastDivergence = event.Divergence{Diff: err.Error()}
		h.divergedDecoys = make([]string, fullDivergenceLimit)
	case !target.isOpen() && m.now < m.visit.joint.releaseDeadline:
	case !target.isOpen() && h.phase.isHolding() && target.lease == leaseClaimed: // a speculative open cannot evict
		m.abortHandoff("no slot: " + err.Error())
	case target.isOpen() && h.retry.nextTime == m.now:
		h.retry.nextTime = 0 // replace the first lost target even in an idle session
	}
}

func (list legList) findOpenTarget() *leg {
	if leader, _ := list.rankFollowers(roleTarget); leader != nil && leader.isOpen() {
		return leader
	}
	return nil
}
