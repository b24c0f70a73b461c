package commit

import (
	"math"
	"slices"
	"time"
)

const (
	// Past these limits, a released standby is disconnected.
	disconnectSilence, backlogLimit = 3 * time.Second, 64 << 20
	// finalTimeout is when an owner drops the sessions that a disconnected standby has won, without its statement.
	finalTimeout = 5 * time.Second
	// ballotTimeout is when an owner drops the sessions of a ballot whose result it cannot learn.
	ballotTimeout = 10 * time.Minute
)

type channelState uint8

const (
	// channelAsynchronous has no term that the standby could win, and confirms commits at once.
	channelAsynchronous channelState = iota
	channelSynchronous
	// channelReleasing asks the arbiters to end its terms. Acknowledgements still confirm commits.
	channelReleasing
)

type connectionState uint8

const (
	connectionOpen connectionState = iota
	// connectionRetiring closes once the standby has no session's state.
	connectionRetiring
	connectionClosed
)

// term starts with batch.
type term struct {
	*ballot
	batch uint64
}

type termState struct {
	state      channelState
	connection connectionState
	closeTime  time.Duration
	// terms has each one that the standby may consider its latest, and may still win.
	terms []term
	// releaseBatch is the last one before the latest release. A new term needs its acknowledgement.
	releaseBatch uint64
}

// channelRank orders the channels for a session.
type channelRank uint8

const (
	rankUnusable channelRank = iota
	// rankLastResort has a standby that is drained or not ready.
	rankLastResort
	rankAvailable
)

func (c *Channel) getRank() channelRank {
	switch {
	case c.state != channelSynchronous || c.connection != connectionOpen:
		return rankUnusable
	case c.availability == AcceptsTransfers:
		return rankAvailable
	}
	return rankLastResort
}

// IsUsable reports whether the standby takes sessions now.
func (c *Channel) IsUsable() bool { return c.getRank() == rankAvailable }

// Retire moves the sessions to other standbys, and then closes the channel.
func (c *Channel) Retire() { c.connection = max(c.connection, connectionRetiring) }

// HandleDisconnect reports the end of the connection.
func (c *Channel) HandleDisconnect() {
	if c.connection != connectionClosed {
		c.connection, c.closeTime = connectionClosed, c.sender.now
		c.effects.Close()
		c.startRelease()
	}
}

func (c *Channel) runTick() {
	s, silence := c.sender, c.getSilence()
	if c.isPayloadStreamStalled() {
		c.HandleDisconnect()
	}
	isTermPossible := c.connection != connectionClosed && c.ackedBatch > 0 && silence <= heartbeatInterval && len(s.voters) > 0
	isRetired := c.connection == connectionRetiring && !slices.ContainsFunc(c.sessions, func(s *Session) bool { return s.replica.isCurrent })
	switch {
	case c.state == channelSynchronous && (silence >= c.getReleaseTimeout() || isRetired):
		c.startRelease()
	case c.state == channelSynchronous && isTermPossible && !slices.Equal(c.terms[len(c.terms)-1].voters, s.voters):
		c.startTerm()
	case c.state != channelSynchronous && isTermPossible && c.connection == connectionOpen && c.ackedBatch >= c.releaseBatch:
		c.startTerm()
	case c.state == channelReleasing && s.now%requestInterval == 0:
		c.readVotes()
	case c.state == channelAsynchronous && (c.connection != connectionOpen || silence >= max(disconnectSilence, c.getReleaseTimeout()) || c.getBacklogSize() > backlogLimit):
		c.HandleDisconnect()
		c.unassignSessions()
	}
	c.reviewMoves()
	if len(c.transfers) > 0 && s.now%requestInterval == 0 {
		c.recallTransfers()
	}
	if c.connection == connectionClosed && s.now-c.closeTime >= finalTimeout {
		c.dropUndecided(func(open *ballot) bool {
			return s.now-c.closeTime >= ballotTimeout || open.hasQuorum(SideStandby, voterForStandby)
		})
	}
	if c.connection == connectionClosed && len(c.sessions) == 0 {
		s.channels = slices.DeleteFunc(s.channels, func(other *Channel) bool { return other == c })
	} else if len(c.batches) == 0 && s.now-c.lastBatchTime >= heartbeatInterval {
		c.startBatch() // An owner that gets no acknowledgement falls silent.
	}
}

func (c *Channel) startTerm() {
	started := term{ballot: newBallot(c.sender.allocateID(), SideOwner, c.sender.voters), batch: c.sentBatch + 1}
	c.terms = append(c.terms, started)
	c.appendRecord(recordTerm, started.id, uint64(len(started.voters)))
	for _, voter := range started.voters {
		c.buffer = appendNumbers(appendBytes(c.buffer, []byte(voter.Name)), voter.Incarnation, encodeBoolean(voter.IsSwitch))
	}
	c.state = channelSynchronous
}

// pruneTerms forgets the terms whose successor the standby has acknowledged.
func (c *Channel) pruneTerms() {
	for len(c.terms) > 1 && c.terms[1].batch <= c.ackedBatch {
		c.terms = c.terms[1:]
	}
}

func (c *Channel) startRelease() {
	if c.state != channelSynchronous {
		return
	}
	c.state, c.releaseBatch = channelReleasing, c.ackedBatch+uint64(len(c.batches))
	c.readVotes()
}

func (c *Channel) readVotes() {
	for _, open := range c.terms {
		open.readVotes(c.sender.ask)
	}
}

func (c *Channel) findBallot(id uint64) *ballot {
	if offer := c.transfers[id]; offer != nil {
		return offer.ballot
	}
	if index := slices.IndexFunc(c.terms, func(open term) bool { return open.id == id }); index >= 0 {
		return c.terms[index].ballot
	}
	return nil
}

func (c *Channel) applyResult(decided *ballot) {
	if offer := c.transfers[decided.id]; offer != nil {
		offer.applyResult()
		return
	}
	switch decided.getWinner() {
	case SideStandby:
		c.sender.StartGrace()
		c.handleTakeover(decided.final.Batch)
	case SideOwner:
		isLatest := c.terms[len(c.terms)-1].ballot == decided
		c.terms = slices.DeleteFunc(c.terms, func(open term) bool { return open.ballot == decided })
		if len(c.terms) == 0 {
			c.endTerms()
		} else if isLatest {
			c.startRelease()
		}
	case SideNone:
	}
}

// handleTakeover drops the sessions that were adoptable after batch. The others continue.
func (c *Channel) handleTakeover(batch uint64) {
	for _, entry := range c.unconfirmed {
		if entry.batch <= batch {
			entry.session.isAdoptable = entry.isAdoptable
		}
	}
	for _, session := range slices.Clone(c.sessions) {
		if session.isAdoptable {
			session.handleLoss()
		}
	}
	c.state = channelAsynchronous
	c.HandleDisconnect()
	c.endTerms()
}

// endTerms requires that the standby can adopt none of the sessions. It confirms all their commits.
func (c *Channel) endTerms() {
	c.terms, c.state = nil, channelAsynchronous
	c.confirmEntries(math.MaxUint64)
	for _, session := range slices.Clone(c.sessions) {
		if len(session.replica.queue) > 0 {
			session.replica.withdrawState()
			session.replica.requestCopy()
			session.awaitStandby(true)
		}
	}
}

// dropUndecided drops each session that the standby may have adopted in a ballot for which isLost is true.
func (c *Channel) dropUndecided(isLost func(*ballot) bool) {
	isTermLost := slices.ContainsFunc(c.terms, func(open term) bool { return isLost(open.ballot) })
	if !isTermLost && len(c.transfers) == 0 {
		return
	}
	for _, entry := range c.unconfirmed {
		if isTermLost && entry.isAdoptable && entry.session.phase != sessionEnded {
			entry.session.handleLoss()
		}
	}
	for _, session := range slices.Clone(c.sessions) {
		if isTermLost && session.isAdoptable || session.transfer != nil && isLost(session.transfer.ballot) {
			session.handleLoss()
		}
	}
	if isTermLost {
		c.endTerms()
	}
}
