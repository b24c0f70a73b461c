package pki

import (
	"context"
	"sync"
	"time"
)

// catchUp is the state of a node's credentials while they may lack revocations.
type catchUp struct {
	// released is closed when users may connect, and confirmed once no revocation is missing.
	released, confirmed chan struct{}
	confirm             func()
}

// ExpectRevocations marks the revocations as incomplete until ConfirmRevocations. The handshakes
// of users wait until releaseUsers is called, for at most timeout. Those of nodes never wait.
func (c *Credentials) ExpectRevocations(timeout time.Duration) (releaseUsers func()) {
	state := &catchUp{released: make(chan struct{}), confirmed: make(chan struct{})}
	state.confirm = sync.OnceFunc(func() { close(state.confirmed) })
	releaseUsers = sync.OnceFunc(func() { close(state.released) })
	time.AfterFunc(timeout, releaseUsers)
	c.catchUp.Store(state)
	return releaseUsers
}

// ConfirmRevocations follows ExpectRevocations, and may be repeated.
func (c *Credentials) ConfirmRevocations() { c.catchUp.Load().confirm() }

// WaitForRevocations follows ExpectRevocations, and returns at ConfirmRevocations or the end of ctx.
func (c *Credentials) WaitForRevocations(ctx context.Context) {
	select {
	case <-c.catchUp.Load().confirmed:
	case <-ctx.Done():
	}
}

// MayLackRevocations is true between ExpectRevocations and ConfirmRevocations.
func (c *Credentials) MayLackRevocations() bool {
	state := c.catchUp.Load()
	if state == nil {
		return false
	}
	select {
	case <-state.confirmed:
		return false
	default:
		return true
	}
}

func (c *Credentials) waitForRelease() {
	if state := c.catchUp.Load(); state != nil {
		<-state.released
	}
}
