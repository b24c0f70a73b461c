package standby

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"

	"decoysplice/internal/cluster/commit"
)

type waiter struct {
	number   uint64
	callback func()
}

// Session is the owner's handle. Its methods are safe for concurrent use, and only Wait and Transfer block.
type Session struct {
	node            *Node
	owner           Owner
	confirmedNumber atomic.Uint64
	// isTransferPlanned is set by PrepareTransfer.
	isTransferPlanned atomic.Bool
	lost              chan struct{}

	// The node's mutex guards these.
	session         *commit.Session
	waiters         []waiter
	transferFailure chan struct{}
}

// Open starts the replication of a new session (epoch 0) or an adopted one.
func (n *Node) Open(sessionID string, epoch uint32, owner Owner) *Session {
	s := &Session{node: n, owner: owner, lost: make(chan struct{})}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	s.session, n.sessions[s] = n.sender.Open(sessionID, epoch, (*sessionEffects)(s)), struct{}{}
	return s
}

// NeedsState reports whether a commit should have one. If not, an empty Commit must still be made.
func (s *Session) NeedsState() bool { return s.node.needsState.Load() || s.isTransferPlanned.Load() }

// Commit copies the state and the log, and returns the commit's number, which starts at 1. It does not call back.
func (s *Session) Commit(next Commit) uint64 {
	defer s.node.SendCommits()
	return s.QueueCommit(next)
}

// QueueCommit is Commit, except that the standby may get it only after Node.SendCommits or commit.TickInterval.
func (s *Session) QueueCommit(next Commit) uint64 {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	s.node.isCommitting = true
	defer func() { s.node.isCommitting = false }()
	return s.session.Commit(next)
}

// Close commits the session's end, and frees it. A FIN or reset must wait for the returned number.
func (s *Session) Close() uint64 {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	delete(s.node.sessions, s)
	return s.session.Close()
}

// IsConfirmed reports whether the commits up to number are confirmed.
func (s *Session) IsConfirmed(number uint64) bool { return number <= s.confirmedNumber.Load() }

// Notify calls callback once the commits up to number are confirmed: before it returns if they
// are, and otherwise without any lock on a goroutine that must not block. It never does after a loss.
func (s *Session) Notify(number uint64, callback func()) {
	s.node.mutex.Lock()
	isConfirmed := s.IsConfirmed(number)
	if !isConfirmed {
		s.waiters = append(s.waiters, waiter{number, callback})
	}
	s.node.mutex.Unlock()
	if isConfirmed {
		callback()
	}
}

// Wait is Notify for a goroutine. It returns ErrLost or the error of ctx.
func (s *Session) Wait(ctx context.Context, number uint64) error {
	if s.IsConfirmed(number) {
		return nil
	}
	confirmed := make(chan struct{})
	s.Notify(number, func() { close(confirmed) })
	select {
	case <-confirmed:
		return nil
	case <-s.lost:
		return ErrLost
	case <-ctx.Done():
		return ctx.Err()
	}
}

// PrepareTransfer has the session replicated even if takeover is disabled. It reports whether Transfer can succeed now.
func (s *Session) PrepareTransfer() bool {
	neededState := s.NeedsState()
	if s.isTransferPlanned.Store(true); !neededState {
		go s.owner.HandleStandbyChange()
	}
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	return s.session.CanTransfer()
}

// IsAdoptable reports whether a standby that is not stopping would take the session over.
func (s *Session) IsAdoptable() bool {
	s.node.mutex.Lock()
	defer s.node.mutex.Unlock()
	return s.session.IsAdoptable()
}

// Transfer gives the session, as of its latest commit, to its standby. The caller makes no commit
// meanwhile. Owner.HandleLoss is called if it returns nil, and the session continues after an error.
func (s *Session) Transfer() error {
	failure := make(chan struct{})
	s.node.mutex.Lock()
	err := s.session.Transfer()
	if err == nil {
		s.transferFailure = failure
	}
	s.node.mutex.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-s.lost:
		return nil
	case <-failure:
		return ErrRefused
	}
}

// sessionEffects implements commit.SessionEffects.
type sessionEffects Session

func (s *sessionEffects) HandleConfirmed(number uint64) {
	s.confirmedNumber.Store(number)
	s.waiters = slices.DeleteFunc(s.waiters, func(w waiter) bool {
		if w.number <= number {
			s.node.callbacks = append(s.node.callbacks, w.callback)
		}
		return w.number <= number
	})
}

func (s *sessionEffects) HandleLoss() {
	delete(s.node.sessions, (*Session)(s))
	s.waiters = nil
	close(s.lost)
	go s.owner.HandleLoss()
}

func (s *sessionEffects) HandleTransferFailure() { close(s.transferFailure) }

func (s *sessionEffects) ReadLog(request commit.LogRequest) {
	go func() {
		data, end, err := s.owner.ReadLog(request.Start, request.End)
		if err != nil {
			slog.Debug("a standby lacks the transcript of a session", "error", err)
			data, end = nil, request.Start
		}
		s.node.mutex.Lock()
		defer s.node.unlockAndNotify()
		s.session.HandleLog(request, data, end)
	}()
}
