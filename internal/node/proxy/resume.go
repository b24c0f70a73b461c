package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/base/snapshot"
	"decoysplice/internal/link"
	"decoysplice/internal/node/proxy/pool"
	"decoysplice/internal/protocol"
	"decoysplice/internal/session"
)

var errLegLost = errors.New("the leg was lost with the session's proxy")

// resumedLeg has either a lease or an error.
type resumedLeg struct {
	suspendedLeg
	lease *pool.Lease
	err   error
}

// suspendLegsLocked also returns the legs that it has suspended before an error.
func (r *relay) suspendLegsLocked() (legs []suspendedLeg, err error) {
	for _, l := range r.legs {
		// The reader looks at isSuspended only after it has had the mutex.
		token, err := l.lease.Suspend()
		l.isSuspended.Store(err == nil)
		if err != nil {
			return legs, fmt.Errorf("%w: leg %d has ended: %w", snapshot.ErrBusy, l.id, err)
		}
		queued := slices.Concat(l.outbox.batch, l.outbox.queue)
		legs = append(legs, suspendedLeg{id: l.id, request: l.request, token: token, unwritten: queued[len(queued)-(l.inputCount-token.InputCount):]})
	}
	return legs, nil
}

// resumeLegs fences the earlier owners of legs.
func (r *relay) resumeLegs(legs []suspendedLeg, leaseEpoch uint32, timeout time.Duration) []resumedLeg {
	ctx, cancel := context.WithTimeout(r.socket.ctx, timeout)
	defer cancel()
	results := make([]resumedLeg, len(legs))
	var calls sync.WaitGroup
	for index, suspended := range legs {
		calls.Go(func() {
			lease, err := r.resumeLease(ctx, suspended, leaseEpoch)
			results[index] = resumedLeg{suspendedLeg: suspended, lease: lease, err: err}
		})
	}
	calls.Wait()
	return results
}

func (r *relay) resumeLease(ctx context.Context, suspended suspendedLeg, leaseEpoch uint32) (*pool.Lease, error) {
	if suspended.token.Decoy == "" {
		return nil, errLegLost
	}
	request := r.addCallbacks(suspended.request)
	request.Detachable = false
	lease, err := r.server.decoys.Resume(ctx, request, suspended.token, leaseEpoch)
	for errors.Is(err, pool.ErrUnreachable) && !errors.Is(err, link.ErrEpochUsed) && r.isFullPrimary(suspended.id) && sleep.For(ctx, drainInterval) {
		lease, err = r.server.decoys.Resume(ctx, request, suspended.token, leaseEpoch)
	}
	if err == nil && lease.GetInputCount() != suspended.token.InputCount {
		err = fmt.Errorf("the decoy has received %d inputs, expected %d", lease.GetInputCount(), suspended.token.InputCount)
		return nil, errors.Join(err, lease.Close())
	}
	return lease, err
}

// isFullPrimary reports whether the session needs leg id, and so waits for a silent agent.
func (r *relay) isFullPrimary(id session.LegID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	primaryID, found := r.machine.GetPrimary()
	return found && primaryID == id && r.machine.GetTier() == protocol.Full
}

// continueSession makes the machine run again, with legs in place of those that
// were suspended.
func (r *relay) continueSession(legs []resumedLeg) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, resumed := range legs {
		r.installLegLocked(resumed)
	}
	r.owner.phase, r.owner.isEpochPending = ownerRunning, false
	r.splice.isEnabled = r.splice.isEnabled && len(legs) == 0
	r.stepLocked(func(now time.Duration) {
		for _, resumed := range legs {
			if resumed.err != nil {
				r.machine.HandleLegClosed(now, resumed.id, resumed.err)
			}
		}
	})
}

func (r *relay) installLegLocked(resumed resumedLeg) {
	previous := r.legs[resumed.id]
	switch {
	case resumed.err != nil:
		return
	case previous == nil: // It was closed meanwhile.
		resumed.lease.Close()
		return
	}
	(*effects)(r).CloseLeg(resumed.id)
	ctx, cancel := context.WithCancel(context.Background())
	l := &leg{
		id: resumed.id, cancelOpen: cancel, request: resumed.request,
		outputCount: resumed.token.OutputCount, inputCount: resumed.token.InputCount + len(resumed.unwritten),
	}
	r.legs[l.id] = l
	r.installLeaseLocked(l, resumed.lease)
	for _, input := range resumed.unwritten {
		r.requeueInputLocked(l, input)
	}
	go r.startReader(ctx, l)
}

func (r *relay) requeueInputLocked(l *leg, input protocol.Message) {
	r.machine.HandleSent(l.id, -input.Size())
	r.unwrittenInputSize += input.Size()
	r.enqueueLocked(&l.outbox, input)
}
