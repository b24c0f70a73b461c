package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/node/proxy/standby"
)

const (
	// restTimeout bounds the wait of a transfer for its last checkpoint.
	restTimeout = time.Second
	// stopTransferTimeout bounds the transfers of a proxy that stops.
	stopTransferTimeout = 5 * time.Second
	// The delay between their attempts doubles.
	minStopRetryDelay, maxStopRetryDelay = 20 * time.Millisecond, 640 * time.Millisecond
	// exitDelay lets the sessions that close instead do so, and a standby report that it is stopping too.
	exitDelay = time.Second
)

var (
	errSessionClosing = errors.New("the session is closing")
	errProxyStopped   = errors.New("proxy stopped")
)

// ownerPhase says whether a relay may act on its session.
type ownerPhase int

const (
	ownerRunning ownerPhase = iota
	// ownerActivating makes events wait for the machine that replaces a dormant one.
	ownerActivating
	// ownerInDoubt makes events and commits wait, since another proxy may have the session.
	ownerInDoubt
)

// ownership is guarded by the relay's mutex.
type ownership struct {
	// epoch is immutable. The switch, the agents and the readers of the log each ignore an owner with an older one.
	epoch uint32
	phase ownerPhase
	// injections is locked from before the last checkpoint of a transfer until its outcome.
	injections sync.RWMutex
}

// transferState is guarded by the relay's mutex.
type transferState struct {
	// isPlanned gives the standby even a long transcript.
	isPlanned bool
	// isUrgent omits a transcript that needs a copy in the background, for which a stop has no time.
	isUrgent bool
	// confirmed, if not nil, makes the next commit the last one, and gets its outcome.
	confirmed chan error
}

// needsTranscript reports whether the standby gets a long transcript of size, which only a failover would use.
func (t *transferState) needsTranscript(size int64) bool {
	return t.isPlanned && (!t.isUrgent || size <= commitLogLimit)
}

func (r *relay) waitUntilRunningLocked() {
	for r.owner.phase != ownerRunning && r.closeReason == "" {
		r.progress.Wait()
	}
}

// transferSession is a takeover on request. After an error, the session continues here.
func (r *relay) transferSession(ctx context.Context) error {
	defer r.recoverPanic()
	session := r.planTransfer()
	if session == nil {
		return errSessionClosing
	}
	if !session.PrepareTransfer() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return errors.Join(standby.ErrNoStandby, r.commits.lastErr)
	}
	if !r.owner.injections.TryLock() {
		return errNotAtRest
	}
	defer r.owner.injections.Unlock()
	err := r.makeLastCommit(ctx)
	if err == nil {
		err = session.Transfer()
	}
	if err == nil {
		r.dropSession()
	}
	return r.endTransfer(err)
}

func (r *relay) planTransfer() *standby.Session {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if k, isUrgent := &r.commits, r.server.moves.ctx.Err() != nil; !k.transfer.isPlanned || isUrgent && !k.transfer.isUrgent {
		k.transfer.isPlanned, k.transfer.isUrgent, k.isEager = true, isUrgent, true
		r.socket.queue.isCommitDue.Store(true)
		r.commitIfDueLocked()
	}
	return r.commits.session
}

// makeLastCommit leaves the session in ownerInDoubt if it succeeds.
func (r *relay) makeLastCommit(ctx context.Context) error {
	confirmed := make(chan error, 1)
	r.mutex.Lock()
	r.commits.transfer.confirmed, r.commits.encoder.switchAddress = confirmed, netip.Addr{}
	r.socket.queue.isCommitDue.Store(true)
	r.commitIfDueLocked()
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeoutCause(ctx, restTimeout, errNotAtRest)
	defer cancel()
	select {
	case err := <-confirmed:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// joinTransferLocked makes next the last commit, if a transfer waits for one.
func (r *relay) joinTransferLocked(next *pendingCommit) {
	k := &r.commits
	switch confirmed := k.transfer.confirmed; {
	case confirmed == nil:
	case next.buffers == nil:
		confirmed <- fmt.Errorf("the session cannot move: %w", k.lastErr)
	default:
		next.confirmed, r.owner.phase = confirmed, ownerInDoubt
		next.requiredSequence = r.socket.log.GetPosition().LastSequence // The successor then repeats no record.
	}
	k.transfer.confirmed = nil
}

func (r *relay) endTransfer(err error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.commits.transfer.confirmed = nil
	if r.owner.phase == ownerInDoubt {
		r.owner.phase = ownerRunning
		r.stepLocked(func(time.Duration) {})
	}
	return err
}

// handleStop moves the session of a proxy that stops, and closes it if no other proxy can continue it.
func (c *connection) handleStop() {
	r, finished := c.relay.Load(), make(chan error, 1)
	if r == nil {
		c.abortSession(errProxyStopped)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTransferTimeout)
	defer cancel()
	go func() { finished <- r.repeatTransfer(ctx) }()
	select {
	case err := <-finished:
		if err == nil {
			return
		}
	case <-ctx.Done():
	}
	if r.isAdoptable() {
		time.Sleep(exitDelay)
	}
	if r.isAdoptable() {
		exitForTakeover()
	}
	c.abortSession(errProxyStopped)
}

// repeatTransfer gives up before ctx ends if the session is over, or if no proxy accepts sessions.
func (r *relay) repeatTransfer(ctx context.Context) error {
	for delay := minStopRetryDelay; ; delay = min(2*delay, maxStopRetryDelay) {
		err := r.transferSession(ctx)
		if err == nil || errors.Is(err, errSessionClosing) || !r.server.standbys.HasAvailableStandby() || !sleep.For(ctx, delay) {
			return err
		}
	}
}

func (r *relay) isAdoptable() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.commits.session != nil && r.commits.session.IsAdoptable()
}

// exitForTakeover ends the process as a crash does, so that the standbys take its remaining sessions over.
// An orderly end would close their sockets and leases.
func exitForTakeover() {
	slog.Warn("leaving the sessions that could not be transferred to a takeover")
	os.Exit(0)
}

// dropSession ends a session that has another owner, without a packet. That owner may
// not have reached the agents yet, so the decoys wait for it for one grace period.
func (c *connection) dropSession() {
	c.keepsLeases.Store(true)
	c.hasMoved.Store(true)
	c.socket.abandon()
	if r := c.socket.committer.Load(); r != nil {
		r.commits.markEnded()
	}
	c.abortSession(errors.New("moved"))
	c.server.scheduleReconciliation()
}

func (c *connection) getSessionID() record.SessionID {
	id, _ := record.Parse(c.binding.SessionID) // A connection has a valid one.
	return id
}
