package sandbox

import (
	"context"
	"errors"
	"fmt"

	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/decoy/sandbox/intercept"
)

var errReset = errors.New("the sandbox has been reset")

// Reset returns the sandbox to its state after Start, for another Bind. It must have
// had at most one session. After a success, only the result reaches the sandbox, so
// no late request of the old session can run there. After an error, the caller must
// close s. journal/slot-reset.md has the review.
func (s *Sandbox) Reset(ctx context.Context) (*Sandbox, error) {
	s.interceptor.SetHooks(intercept.Hooks{})
	errLastingState := errors.New("the sandbox may have network state, IPC objects or synthetic processes")
	if s.interceptor.HasLastingState() {
		return nil, errLastingState
	}
	next := newSandbox(s.instance, s.control.revoke())
	s.cancel(errReset)
	if ended := s.lastSession.Load(); ended != nil {
		ended.releaseChannels()
	}
	if _, err := next.call(ctx, &control.Reset{}, 0); err != nil {
		return nil, fmt.Errorf("reset sandbox: %w", err)
	}
	// Programs ran until the guest killed them.
	if s.interceptor.HasLastingState() {
		return nil, errLastingState
	}
	s.processes.running.Clear()
	s.group.SetNice(0)
	return next, nil
}

// releaseChannels returns when the ended session holds no pipe or terminal.
func (s *session) releaseChannels() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, open := range s.channels {
		open.end()
	}
}
