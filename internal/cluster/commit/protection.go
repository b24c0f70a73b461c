package commit

import (
	"slices"
	"time"
)

// A session counts as unprotected once unprotectedLimit consecutive reviews have found no standby.
const protectionInterval, unprotectedLimit = 500 * time.Millisecond, 3

// isProtected reports whether a standby could adopt the session's latest confirmed commit.
func (s *Session) isProtected() bool {
	c := s.replica.channel
	return s.isAdoptable && c != nil && c.state == channelSynchronous && c.terms[0].batch <= c.ackedBatch
}

// IsAdoptable reports whether a standby that is not stopping would take the session over.
func (s *Session) IsAdoptable() bool {
	return s.isProtected() && s.replica.channel.availability != AcceptsNothing
}

// HasAvailableStandby reports whether a connected standby accepts sessions, as of its latest acknowledgement.
func (s *Sender) HasAvailableStandby() bool {
	return slices.ContainsFunc(s.channels, func(c *Channel) bool { return c.availability == AcceptsTransfers && c.connection != connectionClosed })
}

// CountProtected returns the number of sessions whose latest commit a standby could adopt.
func (s *Sender) CountProtected() (count int) {
	for _, channel := range s.channels {
		for _, session := range channel.sessions {
			if session.isProtected() && session.confirmedNumber == session.number {
				count++
			}
		}
	}
	return count
}

// CountUnprotected returns the number of sessions with a state that no standby has had for a second.
func (s *Sender) CountUnprotected() int { return s.unprotectedCount }

func (s *Sender) reviewProtection() {
	s.unprotectedCount = s.unassigned.countUnprotected()
	for _, channel := range s.channels {
		s.unprotectedCount += channel.sessions.countUnprotected()
	}
}

func (set *sessionSet) countUnprotected() (count int) {
	for _, session := range *set {
		if session.unprotectedCount++; len(session.state) == 0 || session.isProtected() {
			session.unprotectedCount = 0
		} else if session.unprotectedCount >= unprotectedLimit {
			count++
		}
	}
	return count
}
