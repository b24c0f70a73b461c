package commit

import "slices"

// A session moves to a better standby in three steps. The next standby gets the log, while the present
// one still gets each commit. Then the present one discards its replica. Once that is confirmed, the next
// one gets the state. Two standbys never have a state together, since each has a ballot of its own.

// switchLimit bounds the sessions that wait for the last step, so that their states do not queue.
const switchLimit = 32

// isWorseThan reports whether the sessions of c should move to other, which may be nil.
func (c *Channel) isWorseThan(other *Channel) bool {
	return other != nil && (c.getRank() < other.getRank() ||
		c.getRank() == other.getRank() && c.typicalDelay > c.sender.timeouts.Release/2+4*other.typicalDelay)
}

// reviewMoves starts the moves to better standbys, and cancels those whose reason is gone.
func (c *Channel) reviewMoves() {
	if !c.hasMoves && (c.state == channelReleasing || !c.isWorseThan(c.sender.selectChannel())) {
		return
	}
	c.hasMoves = false
	for _, s := range c.sessions {
		if s.next != nil && !s.isSwitching && (s.next.channel.getRank() == rankUnusable || !c.isWorseThan(s.next.channel)) {
			s.cancelMove()
		}
		if target := c.sender.selectChannel(); s.next == nil && s.phase == sessionOpen && s.transfer == nil && c.isWorseThan(target) {
			target.incomingCount++
			s.next = s.newReplica(target)
		}
		if s.next != nil {
			c.hasMoves = true
			s.next.requestCopy()
		}
	}
}

// canEndReplicas is false while the owner may be the one that is cut off. Its standby would
// discard the replicas, and the next would never get their states.
func (c *Channel) canEndReplicas() bool {
	return c.state == channelAsynchronous || c.state == channelSynchronous && c.getSilence() <= heartbeatInterval+c.getAllowance()
}

func (s *Session) startSwitch() {
	s.isSwitching = true
	s.next.channel.switchCount++
	s.awaitStandby(s.replica.end())
}

// takeNext ends the move, and returns the replica on its target.
func (s *Session) takeNext() *remoteReplica {
	next := s.next
	if next.channel.incomingCount--; s.isSwitching {
		next.channel.switchCount--
	}
	s.next, s.isSwitching = nil, false
	return next
}

func (s *Session) cancelMove() {
	if s.next != nil {
		next := s.takeNext()
		next.end()
		next.channel = nil
	}
}

// leaveStandby requires that the present standby can no longer adopt the session.
func (s *Session) leaveStandby() {
	if s.next == nil || s.next.channel.connection == connectionClosed {
		s.cancelMove()
		s.setReplica(s.newReplica(nil))
	} else {
		s.setReplica(s.takeNext())
	}
	if s.replica.finishCopy(); !s.replica.isCurrent {
		s.replica.requestCopy()
		s.awaitStandby(false) // This confirms the commits since startSwitch.
	}
}

// unassignSessions requires channelAsynchronous. Sender.Tick selects the next channels of those that are not moving.
func (c *Channel) unassignSessions() {
	for _, session := range slices.Clone(c.sessions) {
		if session.transfer == nil {
			session.leaveStandby()
		}
	}
}
