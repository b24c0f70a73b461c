package proxy

import (
	"log/slog"

	"decoysplice/internal/capture/record"
)

// largeLogSize is the size of a transcript whose session must not delay the others' repair.
const largeLogSize = 256 << 10

// restoreCopies gives the candidates' earlier records a second copy, if one was lost with their
// proxy's machine. It closes each one's channel afterwards.
func (t *takeover) restoreCopies() map[*relay]<-chan struct{} {
	groups := []struct {
		sessions []record.SessionID
		done     chan struct{}
	}{{done: make(chan struct{})}, {done: make(chan struct{})}}
	completions := map[*relay]<-chan struct{}{}
	for r, state := range t.candidates {
		group := &groups[min(state.transcriptSize/largeLogSize, 1)]
		group.sessions, completions[r] = append(group.sessions, r.getSessionID()), group.done
	}
	go func() {
		for _, group := range groups {
			if err := t.capture.ReplicateSessions(t.moves.ctx, t.settings.Load().deployment.Captures, group.sessions); err != nil {
				slog.Warn("sessions continue without the copies on several capture machines", "error", err)
			}
			close(group.done)
		}
	}()
	return completions
}

// waitForCopies counts as a wait for the log, and so has the same timeouts.
func (c *capturedConn) waitForCopies(restored <-chan struct{}) {
	c.barrierWait.beginWait()
	defer c.barrierWait.endWait()
	select {
	case <-restored:
	case <-c.ctx.Done():
	}
}
