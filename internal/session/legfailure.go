package session

import (
	"cmp"
	"errors"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
)

func (lf *legFailures) beginFailover(err error) {
	f, failed := &lf.failover, lf.primary
	f.isFirst, f.firstLegID, f.contest = !failed.isOpen(), lf.nextLegID, contest{startTime: lf.now}
	lf.primary = nil
	switch {
	case lf.closeReason != "":
	case !f.isFirst:
		f.cause, f.deadline = "decoy failed: "+err.Error(), lf.now+failoverTimeout
		lf.legs.changeRoles(roleVoter, roleReplacement)
		lf.countFailure(failed)
		if lf.tier == protocol.Full && !lf.isStateDetermined() {
			lf.closer.beginClose(f.cause + "; no replay can restore the slot")
		}
	default:
		f.cause, f.deadline = "no decoy: "+err.Error(), cmp.Or(f.deadline, lf.now+attachTimeout)
		f.retry.recordFailure(lf.now)
	}
}

// isStateDetermined reports whether a replay is known to restore all that the
// attacker can expect of a lost slot. Verification cannot show that: a
// background job or a stored clock value is in no reply.
func (lf *legFailures) isStateDetermined() bool {
	if lf.visit.isShared || lf.pinCause != "" {
		return false
	}
	isDeterministic, hasShownTime := lf.scanDeterminism()
	return isDeterministic && !hasShownTime
}

// countFailure ends a session whose input appears to crash every decoy. A leg that
// existed at the last counted failure may have ended by the same fault, as in a partition.
func (lf *legFailures) countFailure(failed *leg) {
	if failed.id >= lf.firstIndependentLegID {
		lf.failureCount++
		lf.firstIndependentLegID = lf.nextLegID
	}
	if lf.isAnswered() && lf.now-lf.failover.promotionTime > stableDuration {
		lf.failureCount = 0
	} else if lf.failureCount == failureLimit {
		lf.closer.beginClose(lf.failover.cause)
	}
}

func (lf *legFailures) handleTargetFailure(target *leg, err error) {
	if lf.legs.findRole(roleTarget) != nil {
		return // its competitor remains
	}
	h := &lf.handoff
	h.retry.recordFailure(lf.now)
	switch {
	case errors.Is(err, ErrEarlierDivergence):
		h.lastDivergence = event.Divergence{Diff: err.Error()}
		h.divergedDecoys = make([]string, fullDivergenceLimit)
	case !target.isOpen() && lf.now < lf.visit.joint.releaseDeadline:
	case !target.isOpen() && h.phase.isHolding() && target.lease == leaseClaimed: // a speculative open cannot evict
		lf.abortHandoff("no slot: " + err.Error())
	case target.isOpen() && h.retry.nextTime == lf.now:
		h.retry.nextTime = 0 // replace the first lost target even in an idle session
	}
}

// failLeg closes a leg that was refused or lost its decoy.
func (lf *legFailures) failLeg(l *leg, err error) {
	role, joint := l.role, lf.getJointRole(l)
	lf.closeLeg(l)
	switch {
	case joint == jointParticipant && !lf.visit.isStale:
	case role == rolePrimary:
		lf.beginFailover(err)
	case role == roleReserved || role == roleTarget:
		lf.handleTargetFailure(l, err)
	case role == roleVoter && !l.isOpen() && lf.voters.targetCount > voterCount:
		lf.voters.targetCount-- // the pool has no decoy for a spare
	default:
		if role == roleReplacement && lf.primary == nil && l.id >= lf.failover.firstLegID && l.isOpen() {
			lf.failover.lostCount++
			lf.failover.firstLegID = lf.nextLegID
		}
		if role == roleReplacement && !l.isOpen() {
			lf.failover.divergedDecoys, lf.failover.lacksUnwrittenDecoy = nil, len(lf.written.names) > 0
		}
		lf.failover.retry.recordFailure(lf.now)
	}
}
