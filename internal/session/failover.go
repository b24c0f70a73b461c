package session

import (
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
	// lacksUnwrittenDecoy is set once a replacement that had to avoid writtenDecoys has reached no decoy.
	lacksUnwrittenDecoy bool
	// isFirst is set if the failed primary never reached a decoy.
	isFirst bool
	// hangOffset is the transcript's size at the last replay for detectHang. Each command gets one.
	hangOffset int64
	// repeatableEnd is the transcript offset up to which verifyRepeatable has succeeded.
	repeatableEnd int64
	// phase is that of the replay for an unresponsive primary. earlierDivergenceCount applies again if that answers.
	phase                  replacementPhase
	earlierDivergenceCount int
}

// MayFailOver is false once no replay can ever replace the session's slot.
func (m *Machine) MayFailOver() bool {
	if m.pinCause != "" { // Its transcript may be gone.
		return false
	}
	isDeterministic, _ := m.failures.scanDeterminism()
	return isDeterministic
}

// advanceFailover replaces a failed primary within its tier.
func (fd *failoverDriver) advanceFailover() {
	if fd.primary != nil {
		return
	}
	f := &fd.failover
	if fd.tier == protocol.Full && !f.isFirst && fd.visit.isShared {
		fd.closer.beginClose(f.cause + "; no replay can restore the slot")
		return
	}
	if replacement := fd.findVerifiedReplacement(); replacement != nil {
		fd.commitFailover(replacement)
		return
	}
	f.retry.nextTime = min(f.retry.nextTime, fd.now+max(failoverRetryLimit, (fd.now-fd.inputs.activityTime)/16))
	fd.scheduleWakeup(f.deadline)
	mayOpen := fd.isReproducible() && f.lostCount < failureLimit
	switch hasReplacement := fd.legs.findRole(roleReplacement) != nil; {
	case fd.now >= f.deadline || !mayOpen && !hasReplacement && !fd.escalateAfterCrashes():
		if f.isFirst {
			fd.closer.closeCause = CloseNoDecoy
		}
		fd.closer.beginClose(f.cause)
	case !mayOpen, fd.escalateAfterCrashes():
	case hasReplacement:
		fd.applyProgressRule(&f.contest, roleReplacement, true)
	case fd.now < f.retry.nextTime:
		fd.scheduleWakeup(f.retry.nextTime)
	case f.isFirst:
		fd.openPrimary()
	default:
		fd.openFollower(roleReplacement)
	}
}

// findVerifiedReplacement completes the verification of each replacement, and returns one that can be promoted, or nil.
func (fd *failoverDriver) findVerifiedReplacement() *leg {
	for _, l := range fd.legs {
		if l.role != roleReplacement {
			continue
		}
		l.verifyOpenExchanges()
		if !l.isSynchronized() || !fd.replayer.waitForOpenExchanges(l) {
			continue
		}
		if fd.replayer.checkFinalState(l); fd.isStateVerified(l) {
			return l
		}
	}
	return nil
}

func (fd *failoverDriver) commitFailover(replacement *leg) {
	fd.promoteFollower(replacement, event.CauseFailover, roleRetired)
	fd.voting.repeatUndeliveredVotes()
	if fd.tier == protocol.Cheap && fd.voters.targetCount > 0 {
		fd.legs.changeRoles(roleReplacement, roleVoter)
	}
	fd.releaseReplacements()
}
