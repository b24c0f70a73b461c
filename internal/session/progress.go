package session

import (
	"time"

	"decoysplice/internal/protocol"
)

// The progress rule: a needed follower that makes no progress gets one
// competitor. It never applies to a primary.

const (
	// A follower has stalled after these times without progress, beyond the time
	// that the primary took for the same reply.
	cheapStallTimeout = 40 * time.Millisecond
	fullStallTimeout  = 125 * time.Millisecond
	// overloadStallFactor lengthens them while further replays would only add load.
	overloadStallFactor = 8
	// stallDoublingLimit bounds how often competitors double those times.
	stallDoublingLimit = 5
)

// contest is the state of the followers that compete for one promotion.
type contest struct {
	// startTime is when the attacker began to wait, or the last competitor was opened.
	startTime       time.Duration
	competitorCount int
	// timeout replaces a shorter stall timeout: where holds are long, full machines are slow.
	timeout time.Duration
}

func (l *leg) isSuspect() bool {
	return l.tier == protocol.Full && l.isOpen() && l.pool.IsSuspect(l.decoy)
}

// getStallTime returns when l will have made no progress for timeout.
func (l *leg) getStallTime(timeout time.Duration) time.Duration {
	return max(l.replay.progressTime+l.replay.primaryLatency, l.replay.dueTime) + timeout
}

// getReplayDeadline is getStallTime without output as progress, since a program may print for ever.
func (l *leg) getReplayDeadline(timeout time.Duration) time.Duration {
	return max(l.replay.entryTime+l.replay.primaryLatency, l.replay.dueTime) + timeout
}

// rankFollowers returns the followers in role that are the most and the least
// likely to catch up first, or nil if there is none.
func (list legList) rankFollowers(role legRole) (leader, last *leg) {
	for _, l := range list {
		if l.role != role {
			continue
		}
		if leader == nil || l.isAhead(leader) {
			leader = l
		}
		if last == nil || !l.isAhead(last) {
			last = l
		}
	}
	return leader, last
}

func (l *leg) isAhead(other *leg) bool {
	if isSuspect := l.isSuspect(); isSuspect != other.isSuspect() {
		return !isSuspect
	}
	return l.replay.offset > other.replay.offset
}

// applyProgressRule opens a competitor once every follower in role has stalled.
// It replaces the previous competitor, and doubles the timeout. Unless the
// attacker isWaiting, only a follower on a suspect host counts as stalled.
func (cv *conversation) applyProgressRule(c *contest, role legRole, isWaiting bool) {
	leader, last := cv.legs.rankFollowers(role)
	if leader == nil || !isWaiting && (!leader.isSuspect() || cv.pool.IsOverloaded()) {
		return
	}
	if openTime := cv.getCompetitorTime(c, leader); cv.now < openTime {
		cv.scheduleWakeup(openTime)
		return
	}
	if leader.replay.mismatch != nil {
		cv.dropDivergedFollower(leader, leader.replay.mismatch)
		return
	}
	c.startTime = cv.now
	c.competitorCount++
	cv.openFollower(role) // before last is closed, so that its decoy is excluded
	if last != leader {
		cv.releaseFollower(last)
	}
}

// getCompetitorTime returns when all followers in the role of leader will have stalled.
func (cv *conversation) getCompetitorTime(c *contest, leader *leg) time.Duration {
	if c.competitorCount == 0 && leader.isSuspect() {
		return cv.now
	}
	timeout := cheapStallTimeout
	if leader.tier == protocol.Full {
		timeout = max(c.timeout, fullStallTimeout) + cv.pool.GetHoldExtension(leader.decoy)/2
	}
	factor := time.Duration(1) << min(c.competitorCount, stallDoublingLimit)
	if cv.pool.IsOverloaded() {
		factor = max(factor, overloadStallFactor)
	}
	openTime := c.startTime + factor*timeout
	for _, l := range cv.legs {
		switch {
		case l.role != leader.role || l.isSuspect():
		case !l.isOpen(): // the pool hedges a slow open itself
			return Never
		default:
			openTime = max(openTime, l.getStallTime(factor*timeout))
		}
	}
	return openTime
}
