package commit

import (
	"slices"
	"time"
)

// graceDuration is how long an owner asks its standbys for twice the takeover timeout.
const graceDuration = 10 * time.Second

// Sender is a proxy's part as the owner of sessions. Effects are called during its
// methods, and must not call back.
type Sender struct {
	ask      AskFunc
	timeouts Timeouts
	now      time.Duration
	// graceEndTime is set by StartGrace.
	graceEndTime time.Duration
	lastID       uint64
	pool         voterPool
	voters       []Voter
	channels     []*Channel
	// unassigned has the sessions without a standby.
	unassigned sessionSet
	// scratch holds a difference during a commit, and records those of a remoteReplica.
	scratch, records []byte
	// unprotectedCount is the result of CountUnprotected.
	unprotectedCount int
}

// NewSender requires a random seed, which keeps its ballots apart from those of other senders.
func NewSender(seed uint64, ask AskFunc) *Sender {
	return &Sender{ask: ask, lastID: seed >> 1}
}

// Configure applies to existing channels too. arbiters are in the order of preference.
func (s *Sender) Configure(timeouts Timeouts, arbiters []Candidate) {
	s.timeouts = timeouts
	s.pool.setCandidates(arbiters)
}

// StartGrace makes the standbys wait longer for a while. A proxy that has just adopted sessions or
// has returned from a takeover is probably slow, and moving its sessions would slow the next one.
func (s *Sender) StartGrace() { s.graceEndTime = s.now + graceDuration }

func (s *Sender) getTakeoverTimeout() time.Duration {
	if s.now < s.graceEndTime {
		return 2 * s.timeouts.Takeover
	}
	return s.timeouts.Takeover
}

func (s *Sender) allocateID() uint64 {
	s.lastID++
	return s.lastID
}

// Tick advances the time by TickInterval.
func (s *Sender) Tick() {
	s.voters = s.pool.selectVoters(s.now, func(candidate candidateState) {
		if s.now%pollInterval == 0 || candidate.incarnation == 0 && s.now%requestInterval == 0 {
			s.ask(candidate.Name, Message{Vote: Vote{Ballot: pollBallot}})
		}
	})
	s.now += TickInterval
	for _, channel := range slices.Clone(s.channels) {
		channel.updateLateShare()
		channel.runTick()
	}
	for len(s.unassigned) > 0 && s.selectChannel() != nil {
		session := s.unassigned[len(s.unassigned)-1]
		session.setReplica(session.newReplica(s.selectChannel()))
		session.replica.requestCopy()
	}
	if s.now%protectionInterval == 0 {
		s.reviewProtection()
	}
}

// HandleReply takes an arbiter's reply to a request of this sender.
func (s *Sender) HandleReply(arbiterName string, reply Message) {
	if reply.Ballot == pollBallot {
		s.pool.handleReply(s.now, arbiterName, reply.Incarnation)
		return
	}
	for _, channel := range s.channels {
		if open := channel.findBallot(reply.Ballot); open != nil {
			open.handleReply(arbiterName, reply, s.ask)
			channel.applyResult(open)
			return
		}
	}
}

// selectChannel returns the best channel for a session, or nil.
func (s *Sender) selectChannel() (best *Channel) {
	for _, channel := range s.channels {
		rank := channel.getRank()
		if rank > rankUnusable && (best == nil || rank > best.getRank() || rank == best.getRank() && channel.getCost() < best.getCost()) {
			best = channel
		}
	}
	return best
}

// sessionSet has a deterministic order, and removes an element in constant time.
type sessionSet []*Session

func (set *sessionSet) add(session *Session) {
	session.setIndex, *set = len(*set), append(*set, session)
}

func (set *sessionSet) remove(session *Session) {
	lastIndex := len(*set) - 1
	last := (*set)[lastIndex]
	(*set)[session.setIndex], last.setIndex = last, session.setIndex
	(*set)[lastIndex], *set = nil, (*set)[:lastIndex]
}
