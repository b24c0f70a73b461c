package commit

import "time"

// transferTimeout is how long a session waits for its standby to prepare and adopt it.
const transferTimeout = time.Second

// transfer is the ballot on one session. The owner takes part only after a timeout or a disconnect.
type transfer struct {
	*ballot
	session  *Session
	deadline time.Duration
}

// CanTransfer reports whether an available standby has the latest state and log, or is being sent them.
func (s *Session) CanTransfer() bool {
	return s.phase == sessionOpen && s.transfer == nil && s.replica.isCurrent && s.replica.logEnd == s.logEnd && s.replica.channel.IsUsable()
}

// Transfer offers the session to its standby. Unless it fails at once, HandleLoss
// or HandleTransferFailure follows.
func (s *Session) Transfer() error {
	c := s.replica.channel
	if !s.CanTransfer() || len(s.replica.queue) > 0 {
		return ErrNoStandby
	}
	s.cancelMove()
	offer := newBallot(s.sender.allocateID(), SideOwner, c.terms[len(c.terms)-1].voters)
	s.transfer = &transfer{ballot: offer, session: s, deadline: s.sender.now + transferTimeout}
	c.transfers[offer.id] = s.transfer
	c.appendRecord(recordOffer, s.replica.index, offer.id)
	return nil
}

// recallTransfers asks for the sessions whose transfer is late.
func (c *Channel) recallTransfers() {
	for _, session := range c.sessions {
		if t := session.transfer; t != nil && (c.state != channelSynchronous || c.sender.now >= t.deadline) {
			t.readVotes(c.sender.ask)
		}
	}
}

func (t *transfer) applyResult() {
	switch s := t.session; t.getWinner() {
	case SideStandby:
		s.handleLoss()
	case SideOwner:
		s.cancelTransfer()
	case SideNone:
	}
}

func (s *Session) cancelTransfer() {
	delete(s.replica.channel.transfers, s.transfer.id)
	s.transfer = nil
	s.effects.HandleTransferFailure()
	if s.phase == sessionClosing {
		s.commitEnd()
	}
}
