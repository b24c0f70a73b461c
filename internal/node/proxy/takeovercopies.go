package proxy

import (
	"log/slog"
	"sync"
	"time"

	"decoysplice/internal/capture/record"
	"decoysplice/internal/node/proxy/standby"
)

const (
	// largeLogSize is the size of a transcript whose session must not delay the others' repair.
	largeLogSize = 256 << 10
	// copyTimeout ends the wait while two capture machines are silent. The background repair makes the copies then.
	copyTimeout = 3 * time.Second
)

// copyQueue collects the sessions for the next request to the capture nodes while one is under way.
type copyQueue struct {
	mutex    sync.Mutex
	sessions []record.SessionID
	done     chan struct{}
	// requestMutex is held during a request.
	requestMutex sync.Mutex
}

// restoreCopies gives the earlier records of a session a second copy, if one was lost with its
// proxy's machine. It closes the result afterwards.
func (s *server) restoreCopies(a *restoredSession) <-chan struct{} {
	if a.adoption.Cause == standby.CauseDrain {
		return nil
	}
	q := &s.copyQueues[min(a.state.transcriptSize/largeLogSize, 1)]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sessions = append(q.sessions, a.getSessionID()); len(q.sessions) == 1 {
		q.done = make(chan struct{})
		go s.requestCopies(q)
	}
	return q.done
}

func (s *server) requestCopies(q *copyQueue) {
	q.requestMutex.Lock()
	defer q.requestMutex.Unlock()
	q.mutex.Lock()
	sessions, done := q.sessions, q.done
	q.sessions = nil
	q.mutex.Unlock()
	defer close(done)
	if err := s.capture.ReplicateSessions(s.moves.ctx, s.placement.Load().cell.Captures, sessions); err != nil {
		slog.Warn("sessions continue without the copies on several capture machines", "error", err)
	}
}

// waitForCopies takes a result of restoreCopies.
func (c *capturedConn) waitForCopies(restored <-chan struct{}) {
	if restored == nil {
		return
	}
	select {
	case <-restored:
	case <-time.After(copyTimeout):
	case <-c.ctx.Done():
	}
}
