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
}

// Attachment is a buffer whose Data is the same in each commit that has its ID. It must
// not change until a commit without it has been made.
type Attachment struct {
	ID   uint64
	Data []byte
}

// LogRequest asks for a prefix of the log in [Start, End).
type LogRequest struct {
	Start, End int64
	// channel and replicaIndex identify the copy for which it was made.
	channel      *Channel
	replicaIndex uint64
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

	channel  *Channel
	setIndex int
	// replicaIndex names the session in the channel's records. It is 0 before recordStart.
	replicaIndex uint64
	sentLogEnd   int64
	// isCurrent is set if the channel's records add up to state, and that is not empty.
	isCurrent bool
	// isAdoptable is isCurrent as of the last confirmed record.
	isAdoptable bool
	// isCopying is set while the session is in its channel's copy queue, or reads its log.
	isCopying bool
	// pendingCount counts its entries in the channel's unconfirmed list.
	pendingCount int
	transfer     *transfer
}

// Open adds a session. One that was adopted has the epoch of its adoption.
func (s *Sender) Open(id string, epoch uint32, effects SessionEffects) *Session {
	session := &Session{sender: s, effects: effects, id: id, epoch: epoch}
	s.unassigned.add(session)
	session.assignChannel(s.selectChannel())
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
	hadState := s.isCurrent
	if commit.LogEnd < s.logEnd {
		s.endReplica()
	}
	if s.logEnd = commit.LogEnd; s.channel != nil {
		if commit.LogStart == s.sentLogEnd {
			s.sendLog(commit.Log, commit.LogEnd)
		}
		if s.sentLogEnd == s.logEnd {
			s.sendState(commit.State, commit.Attachments)
		} else {
			s.sendState(nil, nil)
		}
	}
	s.state = append(s.state[:0], commit.State...)
	clear(s.attachments)
	s.attachments = append(s.attachments[:0], commit.Attachments...)
	s.requestCopy()
	s.awaitStandby(hadState || s.isCurrent)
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
	hadState := s.isCurrent
	s.endReplica()
	s.state, s.attachments = nil, nil
	s.awaitStandby(hadState)
}

func (s *Session) startReplica() {
	if s.replicaIndex == 0 {
		s.channel.lastReplicaIndex++
		s.replicaIndex = s.channel.lastReplicaIndex
		s.channel.appendRecord(recordStart, s.replicaIndex, uint64(s.epoch))
		s.channel.buffer = appendBytes(s.channel.buffer, []byte(s.id))
	}
}

func (s *Session) endReplica() {
	if s.replicaIndex != 0 {
		s.channel.appendRecord(recordEnd, s.replicaIndex)
	}
	s.replicaIndex, s.sentLogEnd, s.isCurrent = 0, 0, false
}

func (s *Session) sendLog(data []byte, end int64) {
	if s.sentLogEnd = end; len(data) > 0 {
		s.startReplica()
		s.channel.appendRecord(recordLog, s.replicaIndex)
		s.channel.buffer = appendBytes(s.channel.buffer, data)
	}
}

// sendState must precede the change of s.state and s.attachments.
func (s *Session) sendState(state []byte, attachments []Attachment) {
	if !s.isCurrent && len(state) == 0 {
		return
	}
	base, sentAttachments := s.state, s.attachments
	if !s.isCurrent {
		base, sentAttachments = nil, nil
	}
	s.startReplica()
	s.sender.scratch = appendDifference(s.sender.scratch[:0], base, state)
	s.channel.appendRecord(recordState, s.replicaIndex)
	s.channel.buffer = appendBytes(s.channel.buffer, s.sender.scratch)
	s.channel.buffer = appendAttachments(s.channel.buffer, sentAttachments, attachments)
	s.isCurrent = len(state) > 0
}

// awaitStandby confirms the latest commit, at once unless the standby could adopt an earlier state.
func (s *Session) awaitStandby(isReplicaChanged bool) {
	entry := unconfirmedEntry{session: s, number: s.number, isAdoptable: s.isCurrent}
	if s.channel == nil || s.channel.state == channelAsynchronous || !isReplicaChanged && s.pendingCount == 0 {
		s.confirmEntry(entry)
		return
	}
	s.pendingCount++
	s.channel.appendUnconfirmed(entry)
}

func (s *Session) confirmEntry(entry unconfirmedEntry) {
	s.isAdoptable = entry.isAdoptable
	if entry.number > s.confirmedNumber {
		s.confirmedNumber = entry.number
		s.effects.HandleConfirmed(entry.number)
	}
	if s.phase == sessionClosing && s.confirmedNumber == s.number && s.pendingCount == 0 {
		s.getSet().remove(s)
		s.phase, s.channel = sessionEnded, nil
	}
}

func (s *Session) handleLoss() {
	s.getSet().remove(s)
	if s.transfer != nil {
		delete(s.channel.transfers, s.transfer.id)
	}
	s.phase, s.channel, s.transfer = sessionEnded, nil, nil
	s.number++ // Close returns it, and it is never confirmed.
	s.effects.HandleLoss()
}

func (s *Session) getSet() *sessionSet {
	if s.channel == nil {
		return &s.sender.unassigned
	}
	return &s.channel.sessions
}

// assignChannel requires that the previous standby can no longer adopt the session. channel may be nil.
func (s *Session) assignChannel(channel *Channel) {
	s.endReplica()
	s.getSet().remove(s)
	s.channel, s.isAdoptable, s.isCopying = channel, false, false
	s.getSet().add(s)
	s.requestCopy()
}
