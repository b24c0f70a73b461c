package session

import (
	"time"

	"decoysplice/internal/decoy"
	"decoysplice/internal/event"
	"decoysplice/internal/protocol"
	"decoysplice/internal/rules"
)

const (
	// fullDivergenceLimit is the number of full machines on which the replay may
	// diverge. A second machine tells a faulty machine from a faulty transcript.
	fullDivergenceLimit = 2
	// replayTimePerByte estimates the replay of uploads, at 100 MB/s.
	replayTimePerByte = 10 * time.Nanosecond
	// minimumReplayTime applies to exchanges whose latency is not known.
	minimumReplayTime = 500 * time.Microsecond
	// throttleDebt is how far a follower may be behind before its session is slowed.
	throttleDebt = 8 * time.Millisecond
	// throttleFactor bounds the slowdown of a session whose follower is behind.
	throttleFactor = 3
)

// handoffState tracks the move from the cheap tier to a full machine.
type handoffState struct {
	// debt is the estimated time to replay the transcript on a full machine.
	debt time.Duration
	// throttleTime is the latest time until which the next input may wait for
	// the follower.
	throttleTime time.Duration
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
	if m.tier == decoy.Full || m.closeReason != "" || h.holding || h.escalated && !m.isHandoffPossible() {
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
	if m.tier == decoy.Full {
		return
	}
	m.manageBackup()
	follower := m.findHandoffTarget()
	switch {
	case follower != nil:
		m.advanceFullFollower(follower)
	case m.isHandoffPossible():
		if m.needsFullFollower() {
			m.openFollower(decoy.Full, !h.escalated)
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
		return (h.escalated || h.unsaved || h.debt >= m.getDebtLimit()) && m.inputs.activityTime >= h.retry.nextTime
	}
}

// getDebtLimit returns the replay debt at which a speculative follower is opened.
func (m *Machine) getDebtLimit() time.Duration {
	const overloadDebt = 250 * time.Millisecond // a longer replay could not finish within a hold
	if m.policy.IsOverloaded() {
		return max(m.options.FollowerDebt, overloadDebt)
	}
	return m.options.FollowerDebt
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
	case !follower.isOpen() && h.holding:
		m.abortHandoff(event.HandoffAbort{Cause: "no slot: " + err.Error()})
	case follower.isOpen() && h.retry.nextTime == m.now:
		h.retry.nextTime = 0 // replace the first lost follower even in an idle session
	}
}

// addReplayDebt accounts for input, whose reply takes latency on a full machine.
func (m *Machine) addReplayDebt(input protocol.Message, latency time.Duration) {
	cost := time.Duration(len(input.Data)) * replayTimePerByte
	// Keystrokes and file transfers are replayed without waiting for each reply.
	if isTimed(input) && !isKeystroke(input) && !input.Has(protocol.Opaque) {
		cost += max(latency, minimumReplayTime)
	}
	m.handoff.debt += cost
	m.handoff.throttleTime = max(m.handoff.throttleTime, m.now+throttleFactor*cost)
}

// isThrottled reports whether input must wait for a full follower that has
// fallen behind. Without it, a client with no think time would outrun the
// replay, and the whole debt would surface as one stall at the trigger.
func (m *Machine) isThrottled(input protocol.Message) bool {
	if m.inputs.head.classified || len(input.Data) == 0 {
		return false
	}
	follower := m.findHandoffTarget()
	return follower != nil && !m.isCaughtUp(follower) &&
		m.handoff.debt-follower.replay.debt > throttleDebt && !m.isDue(m.handoff.throttleTime)
}
