package session

import (
	"time"

	"decoysplice/internal/cluster/rules"
	"decoysplice/internal/protocol"
)

// An emulator's state is private, so a cheap session takes input and appends deltas only with its
// visit's token. For a second connection it hands off. Failing that, the two pass the token back and forth.

// lateYieldTimeout is how long another connection waits for a late handoff.
const lateYieldTimeout = 10 * time.Second

// visitTrigger hands off a session whose visit has a second connection.
var visitTrigger = &rules.Trigger{Rule: rules.CauseVisit, HoldTimeout: rules.DefaultHoldTimeout}

// ReleaseKind says how a session that passes on the token could reach a slot.
type ReleaseKind uint8

const (
	// ReleaseFinal needs neither the token again nor a slot.
	ReleaseFinal ReleaseKind = iota
	// ReleaseAsReader can replay its transcript in the slot of another connection.
	ReleaseAsReader
	// ReleaseAsWriter can be handed off only to a new slot.
	ReleaseAsWriter
	// ReleaseAsPinned stays on its decoy.
	ReleaseAsPinned
)

type tokenPhase uint8

const (
	// tokenHeld is also the phase of a session without a visit.
	tokenHeld tokenPhase = iota
	// tokenYielding attempts a handoff for a connection that waits.
	tokenYielding
	// tokenDraining waits for the deltas of the inputs that the primary has been sent.
	tokenDraining
	tokenReleased
	tokenRequested
	// tokenGranted keeps the token until the primary is current, so that it is used at least once.
	tokenGranted
)

type tokenState struct {
	phase tokenPhase
	// deadline ends tokenYielding and tokenRequested. It is 0 unless an input or a delta waits.
	deadline time.Duration
	// barrierNumber is that of tokenDraining, on the leg barrierLeg.
	barrierNumber int
	barrierLeg    LegID
}

func (p tokenPhase) isHeld() bool { return p != tokenReleased && p != tokenRequested }

// HandleToken reports the result of Visit.RequestToken.
func (m *Machine) HandleToken() { m.visit.token = tokenState{phase: tokenGranted} }

// HandleTokenRefusal reports that Visit.RequestToken has found a slot instead.
func (m *Machine) HandleTokenRefusal() { m.visit.token.phase = tokenReleased }

// HoldsToken reports whether the session has a use for the token that it was given.
func (m *Machine) HoldsToken() bool {
	return m.options.Retention && m.tier == protocol.Cheap && !m.visit.isStale && m.visit.token.phase.isHeld()
}

// acquireToken reports whether the session holds the token. Otherwise it asks for it.
func (m *Machine) acquireToken() (isHeld bool) {
	t := &m.visit.token
	if t.phase == tokenReleased {
		t.phase, m.changed = tokenRequested, true
		if t.deadline == 0 {
			t.deadline = m.now + m.options.VisitTimeout
		}
		m.options.Visit.RequestToken()
	}
	return m.hasConfirmedToken()
}

func (m *Machine) hasConfirmedToken() bool {
	return m.visit.token.phase.isHeld() && !m.visit.status.IsTokenUnconfirmed
}

// hasLapsed reports whether the primary may have run a command although another connection had got the token.
func (m *Machine) hasLapsed() bool {
	return m.reliesOnToken() && (m.visit.status.IsTokenUnconfirmed || !m.log.isCurrent(m.visit.status.Version))
}

// reliesOnToken reports whether the primary's replies assume that the log has no entry which it lacks.
func (m *Machine) reliesOnToken() bool {
	return m.HoldsToken() && m.visit.token.phase != tokenGranted && m.primary != nil && m.primary.hasInput
}

// advanceToken follows dispatchInputs.
func (m *Machine) advanceToken() {
	t, status := &m.visit.token, m.visit.status
	if !m.options.Retention || m.tier == protocol.Full || m.visit.isStale {
		return
	}
	m.advanceReunion()
	previous := t.phase
	switch {
	case t.phase == tokenRequested && m.now >= t.deadline && m.IsAnswered() && (m.primary == nil || m.primary.deltas.isEmpty()):
		t.deadline = m.now + m.options.VisitTimeout // Only a reunion waits.
	case t.phase == tokenRequested && m.now >= t.deadline:
		m.closeForVisit("another connection has not passed on the token")
	case t.phase == tokenGranted && m.log.isCurrent(status.Version):
		t.phase = tokenHeld
	case t.phase == tokenHeld && status.IsContended && (m.hasAttached || m.closeReason != ""):
		t.phase, t.deadline = tokenYielding, m.now+lateYieldTimeout
		if !status.IsSplit { // Otherwise the handoff would close the other emulators' connections.
			m.yieldToSlot(visitTrigger)
		}
	case t.phase == tokenYielding && !m.awaitsHandoff():
		*t = tokenState{phase: tokenDraining}
	case t.phase == tokenDraining && m.drainDeltas():
		*t = tokenState{phase: tokenReleased}
		m.options.Visit.ReleaseToken(m.getReleaseKind())
	}
	m.scheduleWakeup(t.deadline)
	m.changed = m.changed || t.phase != previous
}

func (m *Machine) getReleaseKind() ReleaseKind {
	switch {
	case m.closeReason != "" && !m.visit.mayWriteLater:
		return ReleaseFinal
	case !m.isReplayable():
		return ReleaseAsPinned
	case m.visit.hasWritten:
		return ReleaseAsWriter
	default:
		return ReleaseAsReader
	}
}

// isReplayable reports whether a handoff lacks nothing but a slot.
func (m *Machine) isReplayable() bool {
	return m.closeReason == "" && m.isHandoffPossible() && len(m.handoff.divergedDecoys) == 0
}

// reunionState spaces the attempts to move a split visit to one slot.
type reunionState struct {
	nextTime, retryDelay time.Duration
	// hasFailed is set once a joint replay that the session has led was canceled, has diverged or has timed out.
	hasFailed bool
}

// advanceReunion hands off as soon as a slot is free. After further writes, the other connections' replays might diverge.
func (m *Machine) advanceReunion() {
	const pollInterval, retryDelayLimit = 250 * time.Millisecond, time.Minute
	r := &m.visit.reunion
	switch {
	case !m.visit.status.MayReunite || r.hasFailed || !m.isReplayable() || m.handoff.phase.isHolding():
		r.nextTime = max(r.nextTime, m.now+pollInterval)
		return
	case m.now < r.nextTime:
	case !m.options.Visit.HasFreeSlot():
		r.nextTime = m.now + pollInterval
	case m.acquireToken():
		r.retryDelay = min(max(2*r.retryDelay, time.Second), retryDelayLimit)
		r.nextTime, m.visit.isYielding = m.now+r.retryDelay, true
		m.beginHold(phaseHoldingTrigger, visitTrigger, "", m.options.UnsupportedTimeout) // Input would pass the token on, which ends a joint replay.
	}
	m.scheduleWakeup(r.nextTime)
}

func (m *Machine) awaitsHandoff() bool {
	isLateTargetOpen := m.handoff.phase == phaseLate && m.legs.findOpenTarget() != nil && !m.visit.status.IsSplit
	return m.closeReason == "" && (m.handoff.phase.isHolding() || m.requestedClose != "" || isLateTargetOpen && m.now < m.visit.token.deadline)
}

// drainDeltas reports whether the log has all that the primary's inputs have caused so far.
func (m *Machine) drainDeltas() (isDrained bool) {
	t, l := &m.visit.token, m.primary
	switch {
	case l == nil:
		return m.closeReason != ""
	case !l.deltas.isEmpty():
		return false
	case !l.hasInput || l.ended || !l.isEmulator():
		return true
	case t.barrierNumber == 0 || t.barrierLeg != l.id:
		t.barrierNumber, t.barrierLeg = l.sendBarrier(), l.id
	}
	return l.flow.barriers.answeredCount >= t.barrierNumber
}
