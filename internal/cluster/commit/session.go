package commit

import "errors"

// Commit is the state of a session at one instant.
type Commit struct {
	// State replaces the previous one, and travels as a difference from it. While it is
	// empty, no standby adopts the session.
	State []byte
	// Attachments are all the large buffers to which State refers. Each travels once.
	Attachments []Attachment
	// Log extends the session's append-only data, from the previous commit's LogEnd to this one's.
	// Offsets are the owner's, and need not count bytes. If the standby's copy does not end at
	// LogStart, the owner is asked for the rest. A LogEnd below the previous one discards the copy.
	Log              []byte
	LogStart, LogEnd int64
	// IsLogOptional lets the standby adopt State with only a prefix of the log. A transfer still needs all of it.
	IsLogOptional bool
}

// Attachment is a buffer whose Data is the same in each commit that has its ID. It must
// not change until a commit without it has been made.
type Attachment struct {
	ID   uint64
	Data []byte
}

// LogRequest asks for a prefix of the log in [Start, End).
type LogRequest struct {
	Start, End    int64
	replica       *remoteReplica
	channel       *Channel
	logGeneration uint64
}

// SessionEffects is the owner's side of a session.
type SessionEffects interface {
	// HandleConfirmed allows the effects of the commits up to number.
	HandleConfirmed(number uint64)
	// HandleLoss is the last call for a session that the standby has adopted.
	HandleLoss()
	// HandleTransferFailure allows commits again.
	HandleTransferFailure()
	// ReadLog must lead to one call of Session.HandleLog.
	ReadLog(LogRequest)
}

// ErrNoStandby means that no standby can take a session now.
var ErrNoStandby = errors.New("no available standby has the session's latest state")

type sessionPhase uint8

const (
	sessionOpen sessionPhase = iota
	// sessionClosing waits for the confirmation of its end.
	sessionClosing
	sessionEnded
)

// Session is a session of a Sender.
type Session struct {
	sender  *Sender
	effects SessionEffects
	id      string
	epoch   uint32
	phase   sessionPhase
	// state, attachments and logEnd are those of the commit with number.
	state                   []byte
	attachments             []Attachment
	logEnd                  int64
	number, confirmedNumber uint64

	// logGeneration counts the commits that have discarded the log.
	logGeneration uint64

	// replica is never nil. next is nil except during a move.
	replica, next *remoteReplica
	setIndex      int
	// isSwitching is set from the end of replica until its confirmation.
	isSwitching bool
	// isAdoptable is replica.isCurrent as of the last confirmed record.
	isAdoptable bool
	// unprotectedCount counts the consecutive calls of Sender.reviewProtection that have found no standby.
	unprotectedCount int
	// pendingCount counts its entries in the replica's queue and in the channel's unconfirmed list.
	pendingCount int
	transfer     *transfer
}

// Open adds a session. One that was adopted has the epoch of its adoption.
func (s *Sender) Open(id string, epoch uint32, effects SessionEffects) *Session {
	session := &Session{sender: s, effects: effects, id: id, epoch: epoch}
	session.replica = session.newReplica(s.selectChannel())
	session.getSet().add(session)
	return session
}

// Commit copies commit, and returns its number. It must not be called during a transfer.
func (s *Session) Commit(commit Commit) uint64 {
	if s.transfer != nil {
		panic("commit during the transfer of session " + s.id)
	}
	if s.phase != sessionOpen {
		return s.number + 1 // It is never confirmed.
	}
	s.number++
	hadState := s.replica.isCurrent
	if commit.LogEnd < s.logEnd {
		s.logGeneration++
	}
	if s.logEnd = commit.LogEnd; s.replica.channel != nil && !s.isSwitching {
		s.replica.sendCommit(commit)
	}
	if s.next != nil {
		s.next.sendCommit(commit)
	}
	s.state = append(s.state[:0], commit.State...)
	clear(s.attachments)
	s.attachments = append(s.attachments[:0], commit.Attachments...)
	if s.replica.requestCopy(); s.next != nil {
		s.next.requestCopy()
	}
	if !s.isSwitching {
		s.awaitStandby(hadState || s.replica.isCurrent)
	}
	return s.number
}

// Close commits the session's end, and returns that commit's number. During a transfer,
// it takes effect if that fails.
func (s *Session) Close() uint64 {
	if s.phase == sessionOpen {
		s.phase = sessionClosing
		s.number++
		if s.transfer == nil {
			s.commitEnd()
		}
	}
	return s.number
}

func (s *Session) commitEnd() {
	s.cancelMove()
	s.state, s.attachments = nil, nil
	s.awaitStandby(s.replica.end())
}

// awaitStandby confirms the latest commit, at once unless the standby could adopt an earlier state.
func (s *Session) awaitStandby(isReplicaChanged bool) {
	r := s.replica
	entry := unconfirmedEntry{session: s, number: s.number, isAdoptable: r.isCurrent}
	switch {
	case r.channel == nil || r.channel.state == channelAsynchronous || !isReplicaChanged && s.pendingCount == 0:
		s.confirmEntry(entry)
	case len(r.queue) == 0:
		s.pendingCount++
		r.channel.appendUnconfirmed(entry)
	default:
		last := r.queue[len(r.queue)-1]
		if last.entry.session == nil {
			s.pendingCount++
		}
		last.entry = entry
	}
}

func (s *Session) confirmEntry(entry unconfirmedEntry) {
	s.isAdoptable = entry.isAdoptable
	if entry.number > s.confirmedNumber {
		s.confirmedNumber = entry.number
		s.effects.HandleConfirmed(entry.number)
	}
	switch {
	case s.pendingCount > 0:
	case s.isSwitching:
		s.leaveStandby()
	case s.phase == sessionClosing && s.confirmedNumber == s.number:
		s.getSet().remove(s)
		s.phase, s.replica.channel = sessionEnded, nil
	}
}

func (s *Session) handleLoss() {
	s.cancelMove()
	s.replica.discardQueue()
	s.getSet().remove(s)
	if s.transfer != nil {
		delete(s.replica.channel.transfers, s.transfer.id)
	}
	s.phase, s.replica.channel, s.transfer = sessionEnded, nil, nil
	s.number++ // Close returns it, and it is never confirmed.
	s.effects.HandleLoss()
}

func (s *Session) getSet() *sessionSet {
	if s.replica.channel == nil {
		return &s.sender.unassigned
	}
	return &s.replica.channel.sessions
}

// newReplica accepts a nil channel.
func (s *Session) newReplica(channel *Channel) *remoteReplica {
	return &remoteReplica{session: s, channel: channel, replicaPosition: replicaPosition{logGeneration: s.logGeneration}}
}

// setReplica requires that the previous standby can no longer adopt the session.
func (s *Session) setReplica(replica *remoteReplica) {
	s.replica.end()
	s.getSet().remove(s)
	s.replica.channel = nil
	s.replica, s.isAdoptable = replica, false
	s.getSet().add(s)
}
