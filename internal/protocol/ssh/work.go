package ssh

import "decoysplice/internal/protocol"

// runLimitedWork is for public-key operations that a client can repeat on one
// connection. It releases the mutex, so that output continues during the wait, and
// work may thus use only what the reading goroutine owns. The message's handler must have changed nothing before.
func (t *transport) runLimitedWork(work func() error) error {
	limiter, ok := t.host.(protocol.WorkLimiter)
	if !ok {
		return work()
	}
	t.scheduleFlush()
	t.pendingPayload = t.lastPayload
	t.mutex.Unlock()
	defer func() {
		t.mutex.Lock()
		t.pendingPayload = nil
	}()
	return limiter.RunLimitedWork(work)
}
