package proxy

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/proxy/pool"
)

const (
	// copyLegNumber is above the number of any leg of the state machine.
	copyLegNumber = 1 << 20
	// detachedCopyLimit bounds the transcripts that a proxy keeps for closed sessions.
	detachedCopyLimit = 4096
)

// copierState belongs to copyWrites, of which a session runs one at a time.
type copierState struct {
	// done is nil before the first copy.
	done         chan struct{}
	cancel       context.CancelFunc
	attemptCount int
	// err is the result of the latest attempt.
	err error
	// isDetached is set if the copy outlives the session, and ends the visit's membership.
	isDetached bool
}

// buildCopyRequest can evict another slot only for a connection that waits.
func (r *relay) buildCopyRequest() pool.Request {
	return pool.Request{
		Tier: protocol.Full, Binding: r.binding, Speculative: !r.visit.member.GetStatus().IsContended, HasWrites: true, EncodeHostKeys: r.encodeHostKeys,
	}
}

func (r *relay) startCopyLocked() {
	ctx, cancel := context.WithTimeout(context.Background(), r.settings.deployment.ReturnTTL)
	done := make(chan struct{})
	r.visit.phase, r.visit.copier.done, r.visit.copier.cancel = visitCopying, done, cancel
	go func() {
		defer close(done)
		defer cancel()
		defer r.recoverPanic()
		r.copyWrites(ctx)
	}()
}

// copyWrites gives the visit a slot with the writes of a cheap session that no
// follower has reproduced. That slot never answers the session itself. An open
// session makes one attempt. A closed one keeps the token until ctx ends.
func (r *relay) copyWrites(ctx context.Context) {
	copier, retry := &r.visit.copier, backoff.Backoff{Minimum: 50 * time.Millisecond, Maximum: 30 * time.Second}
	for {
		if !errors.Is(copier.err, errCopyDiffers) {
			copier.err = r.copyToNewSlot(ctx)
		}
		mustRetry := r.finishCopyAttempt(copier.err)
		if !mustRetry {
			return
		}
		for retryTime := time.Now().Add(retry.RecordFailure()); time.Now().Before(retryTime); {
			sleep.For(ctx, min(time.Until(retryTime), yieldInterval))
			if ctx.Err() != nil {
				slog.Warn("a visit ended before its writes had a slot", "session", r.binding.SessionID, "error", copier.err)
				return
			}
			if r.visit.member.GetStatus().IsContended {
				break
			}
		}
	}
}

// copyToNewSlot does nothing in a deployment without a full machine for the session.
func (r *relay) copyToNewSlot(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.getVisitTimeout())
	defer cancel()
	request := r.buildCopyRequest()
	if !r.server.decoys.HasCandidates(request) {
		return nil
	}
	r.visit.copier.attemptCount++
	request.Binding.Leg = copyLegNumber + r.visit.copier.attemptCount
	lease, err := r.server.decoys.Open(ctx, request)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { lease.Close() })
	lease.Claim(func() {})
	endOffset, isUnsaved := r.suspendCommands()
	if !isUnsaved { // A follower was faster.
		return nil
	}
	if err := r.repeatInputs(ctx, lease, endOffset); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.publishSlotLocked(lease, request.Binding.Leg)
	return nil
}

// suspendCommands returns an offset in the transcript after which no write is acknowledged.
func (r *relay) suspendCommands() (endOffset int64, isUnsaved bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.machine.SetVisitToken(false)
	return r.transcript.Size(), r.machine.HasUnsavedWrites()
}

func (r *relay) finishCopyAttempt(err error) (mustRetry bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.closeReason != "" {
		if err == nil {
			r.visit.member.Release()
		}
		return err != nil && !r.hasMoved.Load()
	}
	if err == nil {
		r.machine.MarkSaved()
		r.splitVisitLocked()
		return false
	}
	r.visit.phase = visitHolding
	r.machine.SetVisitToken(true)
	r.scheduleYieldLocked()
	go r.wakeMachine()
	return false
}

// releaseTranscript ends a session. A copy that takes long continues without it.
func (r *relay) releaseTranscript() {
	r.step(func(time.Duration) {}) // The machine's last step may still hold the mutex.
	copier := &r.visit.copier
	if copier.done != nil {
		select {
		case <-copier.done:
		case <-time.After(r.settings.deployment.Sessions.LeaseGracePeriod + scriptTimeout):
			r.Record(event.Refusal{Request: "visit", Detail: "the session's writes are in no slot yet"})
			copier.isDetached = true
			go r.waitForDetachedCopy()
			return
		}
	}
	r.transcript.Close()
}

func (r *relay) waitForDetachedCopy() {
	copyCount := r.server.detachedCopyCount.Add(1)
	defer r.server.detachedCopyCount.Add(-1)
	if copyCount > detachedCopyLimit {
		r.visit.copier.cancel()
	}
	<-r.visit.copier.done
	r.transcript.Close()
	r.visit.member.Leave()
}
