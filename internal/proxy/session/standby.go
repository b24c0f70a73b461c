package session

import (
	"slices"
	"time"
)

const (
	// silenceTimeout is how long a primary may owe output before the session
	// opens a standby. It exceeds the link timeout, which detects a failed host.
	// Each standby quadruples it, so slow commands cause few replays.
	silenceTimeout = 3 * time.Second
	// overtakeTimeout is how long a follower must be ahead of a silent primary
	// to replace it. A voter runs a slow command at almost the same time.
	overtakeTimeout = 500 * time.Millisecond
)

// standbyState tells a hung primary from a slow command, by running the command
// on a follower in the same tier. A slow command is slow there too.
type standbyState struct {
	// leg is the follower that was opened for that purpose, or nil.
	leg       *leg
	openTime  time.Duration
	openCount int
	// overtakeTime is when a follower got ahead of the primary, or zero.
	overtakeTime time.Duration
	// isUploading is set if the last input was data that needs no reply.
	isUploading bool
}

func (m *Machine) replaceHungPrimary() {
	s := &m.standby
	silenceStart := max(m.inputs.activityTime, m.failover.promotionTime)
	if !m.isAwaitingPrimary() || !m.isDue(silenceStart+silenceTimeout) || m.effects.HasUnreadOutput(m.primary.id) {
		s.overtakeTime = 0
		m.releaseStandby()
		return
	}
	if index := slices.IndexFunc(m.legs, m.hasOvertaken); index >= 0 {
		if s.overtakeTime == 0 {
			s.overtakeTime = m.now
		}
		if m.isDue(s.overtakeTime + overtakeTimeout) {
			s.openCount = 0
			m.commitFailover(m.legs[index])
		}
		return
	}
	s.overtakeTime = 0
	if s.leg != nil && m.isDue(s.openTime+failoverTimeout) {
		m.releaseStandby()
	}
	if m.findFollower(m.tier) != nil || !m.isReproducible() || !m.isDue(max(silenceStart, s.openTime)+silenceTimeout<<(2*s.openCount)) {
		return
	}
	s.openTime, m.changed = m.now, true
	if s.openCount++; !m.policy.IsOverloaded() {
		s.leg = m.openFollower(m.tier, true)
	}
}

// isAwaitingPrimary reports whether only the primary delays a reply.
func (m *Machine) isAwaitingPrimary() bool {
	return m.primary != nil && m.primary.isOpen() && m.undeliveredSize == 0 && !m.handoff.holding &&
		!m.standby.isUploading && !m.isAnswered() && m.primary.getQueuedSize() == 0 && !m.isVoting()
}

// hasOvertaken reports whether l can be promoted and has output to deliver.
func (m *Machine) hasOvertaken(l *leg) bool {
	return l.tier == m.tier && m.isFollower(l) && m.synchronizeFollower(l) &&
		slices.ContainsFunc(l.channels, func(c *channel) bool { return c.actual.dataSize > 0 || c.actual.endCount > 0 })
}

// releaseStandby leaves the standby to a failover that is in progress.
func (m *Machine) releaseStandby() {
	if standby := m.standby.leg; standby != nil && m.primary != nil {
		m.standby.leg = nil
		m.releaseFollowers(func(l *leg) bool { return l == standby && m.isFollower(l) })
	}
}
