package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

// fullDivergenceLimit is the number of full machines on which the replay may
// diverge. A second machine tells a faulty machine from a faulty transcript.
const fullDivergenceLimit = 2

// handoffState tracks the move from the cheap tier to a full machine.
type handoffState struct {
	// escalated stays set after an abort, so that a slow follower can finish.
	escalated bool
	// holding is set while the trigger, or the reply to it, waits for the follower.
	holding                 bool
	holdStart, holdDeadline time.Duration
	heldDuration            time.Duration
	// unsaved is set while the cheap decoy has changes that no retained slot has.
	unsaved        bool
	retry          backoff
	nextBackupTime time.Duration
	divergedDecoys []string
	lastDivergence event.Divergence
}

// Escalate starts a handoff that no input has triggered.
func (m *Machine) Escalate(now time.Duration, trigger *rules.Trigger) {
	m.now = now
	m.escalateSession(trigger, "")
}

func (m *Machine) escalateSession(trigger *rules.Trigger, command string) {
	h := &m.handoff
	if m.tier == protocol.Full || m.closeReason != "" || h.holding || h.escalated && !m.isHandoffPossible() {
		return
	}
	m.effects.Record(event.HandoffBegin{Rule: trigger.Rule, Command: command})
	if !h.escalated {
		h.retry = backoff{} // refusals of a speculative follower do not apply
	}
	h.escalated, h.holding, m.changed = true, true, true
	h.holdStart, h.holdDeadline, h.retry.nextTime = m.now, m.now+trigger.HoldTimeout, m.now
	h.nextBackupTime = m.now
}

func (m *Machine) isHandoffPossible() bool {
	return m.pinCause == "" && len(m.handoff.divergedDecoys) < fullDivergenceLimit
}

func (m *Machine) advanceHandoff() {
	h := &m.handoff
	if m.tier == protocol.Full {
		return
	}
	m.releaseReservation()
	m.manageBackup()
	follower := m.findHandoffTarget()
	switch {
	case follower != nil:
		m.advanceFullFollower(follower)
	case m.isHandoffPossible():
		if m.needsFullFollower() {
			m.openFollower(protocol.Full, !h.escalated)
		}
	case h.holding && m.pinCause != "":
		m.abortHandoff(event.HandoffAbort{Cause: "pinned: " + m.pinCause})
	case h.holding:
		last := h.lastDivergence
		m.abortHandoff(event.HandoffAbort{Cause: "divergence", Decoy: last.Decoy, Command: last.Command, Diff: last.Diff})
	}
	if h.holding && m.isDue(h.holdDeadline) {
		last := h.lastDivergence
		m.abortHandoff(event.HandoffAbort{Cause: "hold timeout", Decoy: last.Decoy, Command: last.Command, Diff: last.Diff})
	}
}

func (m *Machine) needsFullFollower() bool {
	h := &m.handoff
	switch {
	case m.closeReason != "":
		return false
	case h.holding:
		return m.isDue(h.retry.nextTime)
	default:
		// An idle session does not retry, or evicted followers would compete
		// for slots for ever.
		return m.needsReplay() && m.inputs.activityTime >= h.retry.nextTime
	}
}

func (m *Machine) advanceFullFollower(follower *leg) {
	h := &m.handoff
	if h.escalated && follower.isOpen() {
		m.claimLeg(follower)
	}
	// Once the hold is over, the primary answers the trigger, and the follower
	// has to match that reply too.
	mayPromote := h.escalated && m.closeReason == "" && (h.holding || m.isAnswered())
	// A follower whose reply is outstanding may not have made the change yet.
	maySave := h.unsaved && (m.closeReason != "" || m.isAnswered())
	if !mayPromote && !maySave || !m.synchronizeFollower(follower) {
		return
	}
	if m.options.Retention {
		m.effects.RetainLeg(follower.id)
	}
	h.unsaved = false
	if mayPromote {
		h.holding = false
		m.promoteFollower(follower, event.CauseHandoff, false)
		m.releaseFollowers(m.isFollower)
		for _, x := range m.exchanges {
			x.vote, x.elected = nil, false
		}
	}
}

func (m *Machine) abortHandoff(abort event.HandoffAbort) {
	m.effects.Record(abort)
	m.handoff.holding, m.handoff.heldDuration, m.changed = false, m.now-m.handoff.holdStart, true
}

func (m *Machine) handleFullFollowerFailure(follower *leg, err error) {
	if m.findHandoffTarget() != nil {
		return // the original or its backup remains
	}
	h := &m.handoff
	h.retry.recordFailure(m.now)
	switch {
	case !follower.isOpen() && h.holding && !follower.speculative: // a speculative open cannot evict
		m.abortHandoff(event.HandoffAbort{Cause: "no slot: " + err.Error()})
	case follower.isOpen() && h.retry.nextTime == m.now:
		h.retry.nextTime = 0 // replace the first lost follower even in an idle session
	}
}
