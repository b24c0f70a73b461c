package session

import (
	"cmp"
	"time"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

const (
	// failoverTimeout bounds the replay that replaces a failed primary.
	failoverTimeout = time.Minute
	// failoverRetryLimit bounds the backoff of a recently active session that has
	// no primary.
	failoverRetryLimit = 320 * time.Millisecond
	// peerDivergenceLimit is the number of followers in the primary's tier that
	// may diverge before the transcript counts as irreproducible.
	peerDivergenceLimit = 4
	// failureLimit is the number of primaries that may fail with no output in
	// between. One that was idle and had lasted stableDuration resets the count.
	// It also limits the replacements that may fail during one failover.
	failureLimit   = 5
	stableDuration = time.Second
	// attachTimeout bounds the attempts to open the first primary. It covers the
	// restart of an agent, and is about as long as a client waits.
	attachTimeout = 10 * time.Second
)

// failoverState tracks the followers in the primary's tier, voters included.
type failoverState struct {
	deadline        time.Duration
	cause           string
	retry           backoff
	divergenceCount int
	// divergedDecoys are avoided by further replacements, until no other decoy is left.
	divergedDecoys []string
	promotionTime  time.Duration
	contest        contest
	// lostCount counts the replacements from firstLegID on that failed after they
	// had reached a decoy. Earlier ones may share the fault of the last failure.
	lostCount  int
	firstLegID LegID
	// isFirst is set if the failed primary never reached a decoy.
	isFirst bool
	// hangOffset is the transcript's size at the last replay for detectHang. Each command gets one.
	hangOffset int64
	// readOnlyEnd is a transcript offset that no write precedes.
	readOnlyEnd int64
	// phase is that of the replay for an unresponsive primary. earlierDivergenceCount applies again if that answers.
	phase                  replacementPhase
	earlierDivergenceCount int
}

func (m *Machine) beginFailover(err error) {
	f, failed := &m.failover, m.primary
	f.isFirst, f.firstLegID, f.contest = !failed.isOpen(), m.nextLegID, contest{startTime: m.now}
	m.primary = nil
	switch {
	case m.closeReason != "":
	case !f.isFirst:
		f.cause, f.deadline = "decoy failed: "+err.Error(), m.now+failoverTimeout
		m.legs.changeRoles(roleVoter, roleReplacement)
		m.countFailure(failed)
		if m.tier == protocol.Full && !m.isStateDetermined() {
			m.beginClose(f.cause + "; no replay can restore the slot")
		}
	default:
		f.cause, f.deadline = "no decoy: "+err.Error(), cmp.Or(f.deadline, m.now+attachTimeout)
		f.retry.recordFailure(m.now)
	}
}

// isStateDetermined reports whether a replay is known to restore all that the
// attacker can expect of a lost slot. Verification cannot show that: a
// background job or a stored clock value is in no reply.
func (m *Machine) isStateDetermined() bool {
	if !m.IsSlotPrivate() {
		return false
	}
	isDeterministic, hasShownTime := m.scanDeterminism()
	return isDeterministic && !hasShownTime
}

// IsSlotPrivate reports whether the transcript has all inputs of the session's slot. After false, no failover can follow.
func (m *Machine) IsSlotPrivate() bool { return !m.visit.isShared && m.pinCause == "" }

// IsTranscriptDeterministic reads the whole transcript. After false, no failover of a slot can follow.
func (m *Machine) IsTranscriptDeterministic() bool {
	isDeterministic, _ := m.scanDeterminism()
	return isDeterministic
}

// scanDeterminism also reports whether the open transaction has shown its time.
func (m *Machine) scanDeterminism() (isDeterministic, hasShownTime bool) {
	order, command := writeOrder{}, ""
	isDeterministic = m.scanTranscript(0, m.options.Transcript.Size(), func(offset int64, direction protocol.Direction, message protocol.Message) bool {
		order.trackExchanges(direction, message)
		if direction == protocol.Output {
			hasShownTime = m.semantics.TrackTransactionTime(hasShownTime, message)
			if m.isChannelEnd(message) {
				delete(order, message.Channel)
			}
			command = cmp.Or(message.Command, command)
			return !m.semantics.IsInterruption(message) || m.isReadOnlyCommand(command)
		}
		// An input that no reply has followed need not have run yet, but a script's line needs no reply.
		isAnswered := offset < m.repliedOffset
		isOrdered := !isAnswered && !message.Has(protocol.Continue) || m.semantics.IsReadOnly(message) || order.addWrite(message.Channel, m.semantics.ListPaths(message))
		return isOrdered && (!isAnswered || m.semantics.IsDeterministic(message))
	})
	return isDeterministic, hasShownTime
}

// countFailure ends a session whose input appears to crash every decoy. A leg that
// existed at the last counted failure may have ended by the same fault, as in a partition.
func (m *Machine) countFailure(failed *leg) {
	if failed.id >= m.firstIndependentLegID {
		m.failureCount++
		m.firstIndependentLegID = m.nextLegID
	}
	if m.isAnswered() && m.now-m.failover.promotionTime > stableDuration {
		m.failureCount = 0
	} else if m.failureCount == failureLimit {
		m.beginClose(m.failover.cause)
	}
}

// advanceFailover replaces a failed primary within its tier.
func (m *Machine) advanceFailover() {
	if m.primary != nil {
		return
	}
	f := &m.failover
	if m.tier == protocol.Full && !f.isFirst && m.visit.isShared {
		m.beginClose(f.cause + "; no replay can restore the slot")
		return
	}
	if replacement := m.findVerifiedReplacement(); replacement != nil {
		m.commitFailover(replacement)
		return
	}
	f.retry.nextTime = min(f.retry.nextTime, m.now+max(failoverRetryLimit, (m.now-m.inputs.activityTime)/16))
	m.scheduleWakeup(f.deadline)
	mayOpen := m.isReproducible() && f.lostCount < failureLimit
	switch hasReplacement := m.legs.findRole(roleReplacement) != nil; {
	case m.now >= f.deadline || !mayOpen && !hasReplacement && !m.escalateAfterCrashes():
		if f.isFirst {
			m.closeCause = CloseNoDecoy
		}
		m.beginClose(f.cause)
	case !mayOpen, m.escalateAfterCrashes():
	case hasReplacement:
		m.applyProgressRule(&f.contest, roleReplacement, true)
	case m.now < f.retry.nextTime:
		m.scheduleWakeup(f.retry.nextTime)
	case f.isFirst:
		m.openPrimary()
	default:
		m.openFollower(roleReplacement)
	}
}

// findVerifiedReplacement completes the verification of each replacement, and returns one that can be promoted, or nil.
func (m *Machine) findVerifiedReplacement() *leg {
	for _, l := range m.legs {
		if l.role != roleReplacement {
			continue
		}
		l.verifyOpenExchanges()
		if !l.isSynchronized() || !m.waitForOpenExchanges(l) {
			continue
		}
		if m.checkFinalState(l); m.isStateVerified(l) {
			return l
		}
	}
	return nil
}

func (m *Machine) commitFailover(replacement *leg) {
	m.promoteFollower(replacement, event.CauseFailover, roleRetired)
	m.repeatUndeliveredVotes()
	if m.tier == protocol.Cheap && m.voters.targetCount > 0 {
		m.legs.changeRoles(roleReplacement, roleVoter)
	}
	m.releaseReplacements()
}

// isReproducible reports whether a new follower in the primary's tier may match.
func (m *Machine) isReproducible() bool {
	return m.pinCause == "" && (m.tier == protocol.Full || !m.visit.status.HasHiddenWrites) && m.failover.divergenceCount < peerDivergenceLimit
}
