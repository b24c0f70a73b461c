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
	promotionTime   time.Duration
	// replacement is the latest follower that was opened for a failed primary.
	replacement *leg
	// lostCount counts the replacements that failed after they had reached a decoy.
	lostCount int
	// isFirst is set if the failed primary never reached a decoy.
	isFirst bool
}

// promoteFollower makes follower, which must be synchronized, the primary. The old
// primary becomes a follower if keepOld is set, and is otherwise closed once
// the commit is durable.
func (m *Machine) promoteFollower(follower *leg, cause string, keepOld bool) {
	if old := m.primary; old != nil {
		old.retired, old.successorEpoch = !keepOld, m.epoch+1
		old.replay = replayState{offset: m.options.Transcript.Size(), progressTime: m.now, verifiedCount: old.replay.verifiedCount}
		if keepOld && old.verifier == nil {
			old.verifier = m.policy.NewVerifier()
		}
	}
	m.primary, m.tier, m.changed = follower, follower.tier, true
	m.epoch++
	m.effects.Commit(event.Commit{
		Epoch:         m.epoch,
		Decoy:         follower.decoy,
		Tier:          string(follower.tier),
		Leg:           int(follower.id),
		Cause:         cause,
		VerifiedCount: follower.replay.verifiedCount,
	})
	if cause != event.CauseVote {
		m.failover = failoverState{promotionTime: m.now}
	}
}

// HandleCommitDurable reports that the commit of epoch is on two machines.
func (m *Machine) HandleCommitDurable(epoch uint32) {
	m.durableEpoch = max(m.durableEpoch, epoch)
	if m.durableEpoch == m.epoch {
		m.closeLegs(func(l *leg) bool { return l.retired })
	}
}

func (m *Machine) beginFailover(err error) {
	m.failover.isFirst = !m.primary.isOpen()
	m.primary = nil
	switch {
	case !m.failover.isFirst:
		m.failover.cause, m.failover.deadline = "decoy failed: "+err.Error(), m.now+failoverTimeout
		m.countFailure()
	case m.tier == protocol.Full: // the retained slot has expired
		m.tier, m.pinCause = protocol.Cheap, ""
		m.primary = m.openLeg(m.tier, false)
	default:
		m.failover.cause, m.failover.deadline = "no decoy: "+err.Error(), cmp.Or(m.failover.deadline, m.now+attachTimeout)
		m.failover.retry.recordFailure(m.now)
	}
}

// countFailure ends a session whose input appears to crash every decoy.
func (m *Machine) countFailure() {
	if m.failureCount++; m.isAnswered() && m.now-m.failover.promotionTime > stableDuration {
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
	for _, l := range m.legs {
		if l.tier == m.tier && m.isFollower(l) && m.synchronizeFollower(l) {
			m.commitFailover(l)
			return
		}
	}
	m.failover.retry.nextTime = min(m.failover.retry.nextTime, m.now+max(failoverRetryLimit, (m.now-m.inputs.activityTime)/16))
	switch {
	case m.isDue(m.failover.deadline):
		m.beginClose(m.failover.cause)
	case m.failover.isFirst:
		if m.isDue(m.failover.retry.nextTime) {
			m.primary = m.openLeg(m.tier, false)
		}
	case m.findFollower(m.tier) != nil:
	case !m.isReproducible() || m.failover.lostCount >= failureLimit:
		m.beginClose(m.failover.cause)
	case m.isDue(m.failover.retry.nextTime):
		m.failover.replacement = m.openFollower(m.tier, false)
	}
}

// commitFailover promotes a synchronized follower in the primary's tier.
func (m *Machine) commitFailover(follower *leg) {
	m.claimLeg(follower)
	if follower.tier == protocol.Full && m.options.Retention {
		m.effects.RetainLeg(follower.id)
	}
	m.promoteFollower(follower, event.CauseFailover, false)
	m.repeatUndeliveredVotes()
}

func (m *Machine) claimLeg(l *leg) {
	if l.speculative {
		l.speculative = false
		m.effects.ClaimLeg(l.id)
	}
}

// isReproducible reports whether a new follower in the primary's tier may match.
func (m *Machine) isReproducible() bool {
	return m.pinCause == "" && m.failover.divergenceCount < peerDivergenceLimit
}
