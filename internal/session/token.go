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

// acquireToken reports whether the session holds the token. Otherwise it asks for it.
func (vk *visitKeeper) acquireToken() (isHeld bool) {
	t := &vk.visit.token
	if t.phase == tokenReleased {
		t.phase, vk.changed = tokenRequested, true
		if t.deadline == 0 {
			t.deadline = vk.now + vk.options.VisitTimeout
		}
		vk.options.Visit.RequestToken()
	}
	return vk.hasConfirmedToken()
}

// hasLapsed reports whether the primary may have run a command although another connection had got the token.
func (vk *visitKeeper) hasLapsed() bool {
	return vk.reliesOnToken() && (vk.visit.status.IsTokenUnconfirmed || !vk.log.isCurrent(vk.visit.status.Version))
}

// reliesOnToken reports whether the primary's replies assume that the log has no entry which it lacks.
func (vk *visitKeeper) reliesOnToken() bool {
	return vk.HoldsToken() && vk.visit.token.phase != tokenGranted && vk.primary != nil && vk.primary.hasInput
}

// advanceToken follows dispatchInputs.
func (vk *visitKeeper) advanceToken() {
	t, status := &vk.visit.token, vk.visit.status
	if !vk.options.Retention || vk.tier == protocol.Full || vk.visit.isStale {
		return
	}
	vk.advanceReunion()
	previous := t.phase
	switch {
	case t.phase == tokenRequested && vk.now >= t.deadline && vk.IsAnswered() && (vk.primary == nil || vk.primary.deltas.isEmpty()):
		t.deadline = vk.now + vk.options.VisitTimeout // Only a reunion waits.
	case t.phase == tokenRequested && vk.now >= t.deadline:
		vk.closer.closeForVisit("another connection has not passed on the token")
	case t.phase == tokenGranted && vk.log.isCurrent(status.Version):
		t.phase = tokenHeld
	case t.phase == tokenHeld && status.IsContended && (vk.hasAttached || vk.closeReason != ""):
		t.phase, t.deadline = tokenYielding, vk.now+lateYieldTimeout
		if !status.IsSplit { // Otherwise the handoff would close the other emulators' connections.
			vk.yieldToSlot(visitTrigger)
		}
	case t.phase == tokenYielding && !vk.awaitsHandoff():
		*t = tokenState{phase: tokenDraining}
	case t.phase == tokenDraining && vk.drainDeltas():
		*t = tokenState{phase: tokenReleased}
		vk.options.Visit.ReleaseToken(vk.getReleaseKind())
	}
	vk.scheduleWakeup(t.deadline)
	vk.changed = vk.changed || t.phase != previous
}

func (vk *visitKeeper) getReleaseKind() ReleaseKind {
	switch {
	case vk.closeReason != "" && !vk.visit.mayWriteLater:
		return ReleaseFinal
	case !vk.isReplayable():
		return ReleaseAsPinned
	case vk.visit.hasWritten:
		return ReleaseAsWriter
	default:
		return ReleaseAsReader
	}
}

// reunionState spaces the attempts to move a split visit to one slot.
type reunionState struct {
	nextTime, retryDelay time.Duration
	// hasFailed is set once a joint replay that the session has led was canceled, has diverged or has timed out.
	hasFailed bool
}

// advanceReunion hands off as soon as a slot is free. After further writes, the other connections' replays might diverge.
func (vk *visitKeeper) advanceReunion() {
	const pollInterval, retryDelayLimit = 250 * time.Millisecond, time.Minute
	r := &vk.visit.reunion
	switch {
	case !vk.visit.status.MayReunite || r.hasFailed || !vk.isReplayable() || vk.handoff.phase.isHolding():
		r.nextTime = max(r.nextTime, vk.now+pollInterval)
		return
	case vk.now < r.nextTime:
	case !vk.options.Visit.HasFreeSlot():
		r.nextTime = vk.now + pollInterval
	case vk.acquireToken():
		r.retryDelay = min(max(2*r.retryDelay, time.Second), retryDelayLimit)
		r.nextTime, vk.visit.isYielding = vk.now+r.retryDelay, true
		vk.beginHold(phaseHoldingTrigger, visitTrigger, "", vk.options.UnsupportedTimeout) // Input would pass the token on, which ends a joint replay.
	}
	vk.scheduleWakeup(r.nextTime)
}

func (vk *visitKeeper) awaitsHandoff() bool {
	isLateTargetOpen := vk.handoff.phase == phaseLate && vk.legs.findOpenTarget() != nil && !vk.visit.status.IsSplit
	return vk.closeReason == "" && (vk.handoff.phase.isHolding() || vk.closer.requestedClose != "" || isLateTargetOpen && vk.now < vk.visit.token.deadline)
}

// drainDeltas reports whether the log has all that the primary's inputs have caused so far.
func (vk *visitKeeper) drainDeltas() (isDrained bool) {
	t, l := &vk.visit.token, vk.primary
	switch {
	case l == nil:
		return vk.closeReason != ""
	case !l.deltas.isEmpty():
		return false
	case !l.hasInput || l.ended || !l.isEmulator():
		return true
	case t.barrierNumber == 0 || t.barrierLeg != l.id:
		t.barrierNumber, t.barrierLeg = l.sendBarrier(), l.id
	}
	return l.flow.barriers.answeredCount >= t.barrierNumber
}
