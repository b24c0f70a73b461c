package pool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/protocol"
)

const (
	// attemptLimit is the number of decoys that one Open tries.
	attemptLimit = 4
	// hedgeDelay is the longest time after which an unanswered attempt gets a
	// competitor. It doubles for each further one.
	hedgeDelay = 100 * time.Millisecond
)

// attempt is one request to one decoy.
type attempt struct {
	target *member
	lease  *Lease
	err    error

	overdue, finished bool // guarded by Pool.mutex
}

// Open leases a session on the least loaded decoy that accepts it. It does not
// wait for a slot to become free. ctx applies only to the call. Unless ctx
// ends, an error wraps ErrUnavailable.
func (p *Pool) Open(ctx context.Context, request Request) (*Lease, error) {
	results, returned := make(chan *attempt), make(chan struct{})
	defer close(returned)
	request.Exclude = slices.Clip(request.Exclude)
	failure := ErrUnavailable
	for startedCount, pendingCount := 0, 0; ; {
		var latest *attempt
		var hedge <-chan time.Time
		if startedCount < attemptLimit {
			latest = p.startAttempt(request, results, returned)
		}
		if latest != nil {
			request.Exclude = append(request.Exclude, latest.target.Name)
			hedge = time.After(latest.target.host.getHedgeDelay(request) << pendingCount)
			startedCount++
			pendingCount++
		}
		if pendingCount == 0 {
			return nil, fmt.Errorf("tier %s, persona %q, protocol %q: %w",
				request.Tier, request.Binding.Persona, request.Binding.Protocol, failure)
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.lease, nil
			}
			pendingCount--
			failure = fmt.Errorf("%w: decoy %s: %w", ErrUnavailable, result.target.Name, result.err)
		case <-hedge:
			p.markOverdue(latest)
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// getHedgeDelay is fixed for a cheap decoy, because in a small pool an early
// competitor would be a second connection to one of the session's voters. For a
// speculative lease, it would waste a slot that no attacker waits for.
func (h *host) getHedgeDelay(request Request) time.Duration {
	if request.Tier == protocol.Cheap || request.Speculative {
		return hedgeDelay
	}
	return h.opens.computeDelay(request.Binding.Protocol)
}

// startAttempt returns nil if no decoy is left to try. The attempt outlives
// the Open that started it, so that a silent decoy stays overdue until it
// answers or its link expires.
func (p *Pool) startAttempt(request Request, results chan<- *attempt, returned <-chan struct{}) *attempt {
	target, client := p.selectMember(request)
	if target == nil {
		return nil
	}
	forget := sync.OnceFunc(func() { p.removePlacement(request.Binding.SessionID, target.Name) })
	detector := target.host.detector
	started := &attempt{target: target, lease: &Lease{decoyName: target.Name, detector: detector, forget: forget}}
	go func() {
		openTime := time.Now()
		detector.observeRequest()
		started.lease.Leg, started.err = client.Open(context.Background(), link.OpenRequest{
			Decoy:       target.Name,
			Binding:     request.Binding,
			Speculative: request.Speculative,
			Returning:   request.Returning,
			Detachable:  request.Detachable,
		})
		detector.observeResponse()
		p.markFinished(started)
		if started.err == nil && target.Tier == protocol.Full {
			target.host.opens.addSample(request.Binding.Protocol, time.Since(openTime))
		}
		if started.err != nil {
			forget()
		} else {
			p.observeOpen(target, request, time.Since(openTime))
			if request.HandleSuspicion != nil {
				detector.addWatcher(started.lease, request.HandleSuspicion)
			}
		}
		select {
		case results <- started:
		case <-returned:
			if started.err == nil {
				started.lease.Close()
			}
		}
	}()
	return started
}

func (p *Pool) markOverdue(pending *attempt) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !pending.finished {
		pending.overdue = true
		pending.target.host.overdueCount++
		pending.target.host.agent.overdueCount++
	}
}

func (p *Pool) markFinished(pending *attempt) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	pending.finished = true
	if pending.overdue {
		pending.target.host.overdueCount--
		pending.target.host.agent.overdueCount--
	}
}
