package proxy

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/session"
	"decoysplice/internal/visit"
)

const (
	// copyLegNumber is above the number of any leg of the state machine.
	copyLegNumber = 1 << 20
	// detachedCopyLimit bounds the closed sessions whose copies wait for a slot. The
	// writes of further ones stay in their backups until a connection needs them.
	detachedCopyLimit = 4096
	// attachedCopyTimeout is how long a closed session waits for its copy, beyond the lease grace period.
	attachedCopyTimeout = 5 * time.Second
	// copyStallLimit is the number of stalled copies after which each attempt is a final one.
	copyStallLimit = 2
)

var errCopyDeferred = errors.New("no connection has needed the session's writes")

// copierState belongs to copyWrites, of which a session runs one at a time.
type copierState struct {
	// done is nil before the first copy.
	done chan struct{}
	// contended is signalled when another connection begins to wait.
	contended                chan struct{}
	cancel                   context.CancelFunc
	attemptCount, stallCount int
	// err is the result of the latest attempt.
	err error
	// isDetached is set if the copy outlives the session, and ends the visit's membership.
	isDetached bool
}

// defersCopy is true for a generic protocol. Each of its requests may write, and a
// scanner's must not occupy a full host, so they wait for the visit's next connection.
func (c *connection) defersCopy() bool {
	_, isGeneric := c.settings.deployment.Protocols[c.binding.Protocol]
	return isGeneric
}

// presumesWrites is true for a generic protocol without read_only, whose writes cannot be
// told from a scanner's requests. They take only a free machine, and delay no connection for one.
func (c *connection) presumesWrites() bool {
	return c.defersCopy() && c.settings.readOnlyPatterns[c.binding.Protocol] == nil
}

// isCopyUrgent reports whether a connection or a drain waits for the copy.
func (r *relay) isCopyUrgent() bool {
	return r.visit.member.GetStatus().IsContended || r.server.moves.isDrained.Load()
}

func (r *relay) wakeCopier() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case r.visit.copier.contended <- struct{}{}:
	default:
	}
}

// buildCopyRequest can evict another slot only for a connection that waits.
func (r *relay) buildCopyRequest() pool.Request {
	return pool.Request{
		Tier: protocol.Full, Binding: r.binding, Speculative: !r.visit.member.GetStatus().IsContended, HasWrites: true, EncodeHostKeys: r.encodeHostKeys,
		NeedsFreeSlot: r.presumesWrites(),
	}
}

func (r *relay) startCopyLocked() {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	r.visit.phase, r.visit.copier.done, r.visit.copier.cancel = visitCopying, done, cancel
	r.visit.copier.contended = make(chan struct{}, 1)
	go func() {
		defer close(done)
		defer cancel()
		defer r.recoverPanic()
		r.copyWrites(ctx)
	}()
}

// copyWrites gives the visit a slot with the writes of a cheap session that no
// follower has reproduced. That slot never answers the session itself. An open
// session makes one attempt. A closed one keeps the token until the visit ends.
func (r *relay) copyWrites(ctx context.Context) {
	copier, retry := &r.visit.copier, backoff.Backoff{Minimum: 50 * time.Millisecond, Maximum: 30 * time.Second}
	for demandTime := time.Now(); ; {
		switch {
		case errors.Is(copier.err, session.ErrIrreproducible):
		case r.defersCopy() && r.visit.member.GetStatus().HasBackup() && !r.isCopyUrgent():
			copier.err = errCopyDeferred
		default:
			copier.err = r.copyToNewSlot(ctx)
		}
		if r.visit.member.GetStatus().IsContended {
			demandTime = time.Now()
		}
		hasExpired := ctx.Err() != nil || time.Since(demandTime) > max(r.settings.deployment.ReturnTTL, r.server.settings.Load().deployment.ReturnTTL)
		mustRetry := r.finishCopyAttempt(copier.err, hasExpired || errors.Is(copier.err, session.ErrIrreproducible))
		if !mustRetry {
			return
		}
		for retryTime := time.Now().Add(retry.RecordFailure()); time.Now().Before(retryTime); {
			select {
			case <-ctx.Done():
			case <-copier.contended:
			case <-time.After(min(time.Until(retryTime), yieldInterval)):
			}
			if ctx.Err() != nil || r.isCopyUrgent() {
				break
			}
		}
	}
}

// copyToNewSlot does nothing in a deployment without a full machine for the session.
func (r *relay) copyToNewSlot(ctx context.Context) error {
	request := r.buildCopyRequest()
	if !r.server.decoys.HasCandidates(request) {
		return nil
	}
	r.mutex.Lock()
	err := r.machine.CheckCopy()
	r.visit.copier.attemptCount++
	request.Binding.Leg = copyLegNumber*(1+int(r.owner.epoch)) + r.visit.copier.attemptCount
	r.mutex.Unlock()
	if err != nil && r.visit.member.GetStatus().HasSlot() {
		return nil // Each write withdraws the slot, so a lost proxy has published this one after the last.
	} else if err != nil {
		return err
	}
	openContext, cancel := context.WithTimeout(ctx, r.getVisitTimeout())
	defer cancel()
	lease, err := r.server.decoys.Open(openContext, request)
	if err != nil {
		return err
	}
	defer lease.Close()
	lease.Claim(func() {})
	replay, err := r.beginCopy(lease.Decoy())
	if replay == nil {
		return err
	}
	if err := r.runCopy(ctx, replay, lease); err != nil {
		if errors.Is(err, session.ErrCopyStalled) {
			r.visit.copier.stallCount++
		}
		return err
	}
	lease.Retain()
	if err := r.confirmSlot(visit.Slot{Decoy: lease.Decoy(), SessionID: r.binding.SessionID, Leg: request.Binding.Leg}); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.machine.MarkCopied(replay); err != nil {
		return err
	}
	r.publishSlotLocked(lease, request.Binding.Leg)
	return nil
}

// beginCopy makes the session acknowledge no further write. It returns no copy if a follower was faster.
func (r *relay) beginCopy(decoyName string) (*session.Copy, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.machine.SetVisitToken(false)
	if !r.machine.HasUnsavedWrites() {
		return nil, nil
	}
	// A command may be far slower in a slot than on the emulator.
	stallTimeout := r.getVisitTimeout() * time.Duration(1+r.visit.copier.stallCount)
	if r.presumesWrites() {
		stallTimeout = lateYieldTimeout // The connection that waits must not reach its own timeout.
	}
	replay, err := r.machine.NewCopy(time.Since(r.binding.StartTime), decoyName, stallTimeout)
	if err == nil && r.visit.copier.stallCount >= copyStallLimit {
		replay.MarkFinalAttempt()
	}
	return replay, err
}

// finishCopyAttempt leaves the visit of a closed session without a slot if isFinal is set with an error.
func (r *relay) finishCopyAttempt(err error, isFinal bool) (mustRetry bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil && !errors.Is(err, errCopyDeferred) && r.presumesWrites() && (r.visit.member.GetStatus().IsContended || errors.Is(err, session.ErrIrreproducible)) {
		r.discardPresumedWrites(r.binding.SessionID, err)
		r.machine.DiscardWrites()
		err = nil
	}
	switch {
	case r.closeReason != "" && err != nil && (!isFinal || r.hasMoved.Load()):
		return !r.hasMoved.Load()
	case r.closeReason != "":
		switch status := r.visit.member.GetStatus(); {
		case err == nil:
		case status.HasBackup() && (!errors.Is(err, session.ErrIrreproducible) || r.machine.IsPinned()):
			status.Backup.IsFinal = true
			r.visit.member.ReplaceBackup(status.Backup)
		default:
			r.visit.member.ReplaceBackup(visit.Backup{})
			slog.Warn("a visit's writes have reached no slot", "session", r.binding.SessionID, "error", err)
		}
		r.visit.member.Release()
		r.releaseBackupLocked()
	case err == nil:
		r.machine.MarkSaved()
		r.splitVisitLocked()
	default:
		r.visit.phase = visitHolding
		r.machine.SetVisitToken(true)
		r.scheduleYieldLocked()
		go r.wakeMachine()
	}
	return false
}

// discardPresumedWrites lets the visit continue on the cheap tier without the requests of the session writerID.
func (c *connection) discardPresumedWrites(writerID string, cause error) {
	c.visit.member.DiscardWrites(writerID)
	c.server.visitWarnings.Do(func() {
		slog.Warn("a visit continues without its earlier requests; set read_only to make it wait", "protocol", c.binding.Protocol, "session", writerID, "cause", cause)
	})
}

// saveAbortedSession starts the copy of a session that has ended without a last step of its machine.
func (r *relay) saveAbortedSession() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sharesMachine() && !r.hasMoved.Load() && r.machine.HasUnsavedWrites() {
		r.machine.HandleAbort(r.closeReason)
		r.advanceVisitLocked()
	}
}

// replaceUnconfirmedSlot starts a copy unless the agent confirms the slot that a closed
// session has published, since the request to retain it may have been lost with the link.
func (r *relay) replaceUnconfirmedSlot() {
	r.mutex.Lock()
	mayCopy := r.sharesMachine() && r.visit.phase != visitCopying && r.machine.CanCopyWrites()
	r.mutex.Unlock()
	if !mayCopy || r.hasMoved.Load() {
		return
	}
	member, sessionID := r.visit.member, r.binding.SessionID
	status := member.GetStatus()
	if status.Slot.SessionID != sessionID || status.Writer != sessionID {
		return
	}
	err := r.confirmSlot(status.Slot)
	if err == nil || r.server.moves.ctx.Err() != nil {
		return
	}
	if errors.Is(err, visit.ErrSlotGone) {
		member.RemoveSlot(status.Slot, true)
		member.Hold()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if member.GetStatus().CanPublish(sessionID) {
		r.machine.MarkUnsaved()
		r.startCopyLocked()
	}
}

// releaseTranscript ends a session. A copy that takes long continues without it.
func (r *relay) releaseTranscript() {
	r.saveAbortedSession()
	r.replaceUnconfirmedSlot()
	copier := &r.visit.copier
	if copier.isDetached = copier.done != nil && (r.defersCopy() || !r.waitForAttachedCopy()); !copier.isDetached {
		r.transcript.Close()
		return
	}
	if r.server.detachedCopyCount.Add(1) > detachedCopyLimit {
		copier.cancel()
	}
	go r.waitForDetachedCopy()
}

func (r *relay) waitForAttachedCopy() (isDone bool) {
	select {
	case <-r.visit.copier.done:
		return true
	case <-time.After(r.settings.deployment.Sessions.LeaseGracePeriod + attachedCopyTimeout):
		r.Record(event.Refusal{Request: "visit", Detail: "the session's writes are in no slot yet"})
		return false
	}
}

func (r *relay) waitForDetachedCopy() {
	defer r.server.detachedCopyCount.Add(-1)
	<-r.visit.copier.done
	r.transcript.Close()
	r.visit.member.Leave()
}
