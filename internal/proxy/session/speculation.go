package session

import (
	"time"

	"decoysplice/internal/protocol"
)

const (
	// replayTimePerByte estimates the replay of uploads, at 100 MB/s.
	replayTimePerByte = 10 * time.Nanosecond
	// minimumReplayTime applies to exchanges whose latency is not known.
	minimumReplayTime = 500 * time.Microsecond
	// benignDebt is the debt up to which a benign session is not replayed.
	benignDebt = 20 * time.Millisecond
	// overloadDebt applies to every session under overload. A longer replay
	// could not finish within a hold.
	overloadDebt = 250 * time.Millisecond
	// reservationTimeout is the idle time after which a reserved follower is released.
	reservationTimeout = 2 * time.Second
	// throttleDebt is how far a follower may be behind before its session is slowed.
	throttleDebt = 8 * time.Millisecond
	// throttleFactor bounds the slowdown of a session whose follower is behind.
	throttleFactor = 3
)

// speculationState decides how far a full follower runs ahead of an escalation.
type speculationState struct {
	// debt is the estimated time to replay the transcript on a full machine.
	debt time.Duration
	// throttleTime is the latest time until which the next input may wait for
	// the follower.
	throttleTime time.Duration
	// isBenign is the forecast for the last input, if that was a command.
	isBenign bool
	// isTransferring is set if the last input was a file access.
	isTransferring bool
}

// reserveFollower opens a full follower before the first input, so that a
// trigger on the first command need not wait for one.
func (m *Machine) reserveFollower() {
	if m.options.Reservation && !m.policy.IsBenign() && !m.policy.IsOverloaded() {
		m.openFollower(protocol.Full, true)
	}
}

// isReserved reports whether l is a full follower that has no reason to start its replay.
func (m *Machine) isReserved(l *leg) bool {
	return l.tier != m.tier && l.replay.offset == 0 && !m.needsReplay()
}

// releaseReservation closes a reserved follower whose session is idle or whose host is suspect.
func (m *Machine) releaseReservation() {
	l := m.findFollower(protocol.Full)
	if l != nil && m.isReserved(l) && (m.isSuspect(l) || m.isDue(m.inputs.activityTime+reservationTimeout)) {
		m.closeLeg(l)
	}
}

// needsReplay reports whether a full machine must follow the session from now on.
func (m *Machine) needsReplay() bool {
	switch debt := m.speculation.debt; {
	case m.handoff.escalated || m.handoff.unsaved:
		return true
	case debt < m.options.FollowerDebt, debt < benignDebt && m.speculation.isBenign:
		return false
	default:
		return debt >= overloadDebt || !m.policy.IsOverloaded()
	}
}

// addReplayDebt accounts for input, whose reply takes latency on a full machine.
func (m *Machine) addReplayDebt(input protocol.Message, latency time.Duration) {
	s := &m.speculation
	cost := time.Duration(len(input.Data)) * replayTimePerByte
	// Keystrokes and file transfers are replayed without waiting for each reply.
	if isTimed(input) && !isKeystroke(input) && !input.Has(protocol.Opaque) {
		cost += max(latency, minimumReplayTime)
	}
	if cost > 0 {
		s.isBenign = input.Has(protocol.Submit) && m.policy.IsBenign()
	}
	s.isTransferring = isFileAccess(input)
	s.debt += cost
	s.throttleTime = max(s.throttleTime, m.now+throttleFactor*cost)
}

// isThrottled reports whether input must wait for a full follower that has
// fallen behind. Without it, a client with no think time would outrun the
// replay, and the whole debt would surface as one stall at the trigger.
func (m *Machine) isThrottled(input protocol.Message) bool {
	if m.inputs.head.classified || len(input.Data) == 0 {
		return false
	}
	follower := m.findHandoffTarget()
	return follower != nil && !m.isCaughtUp(follower) && !m.isReserved(follower) &&
		m.speculation.debt-follower.replay.debt > throttleDebt && !m.isDue(m.speculation.throttleTime)
}
