package pool

import (
	"context"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// attemptLimit is the number of decoys that one Open tries.
const attemptLimit = 4

// An escalated session waits for a whole machine no longer than an unsupported input is held.
const wholeMachineTimeout, wholeMachineRetryInterval = 5 * time.Second, 100 * time.Millisecond

// attempt is one request to one decoy.
type attempt struct {
	target *member
	lease  *Lease
	err    error
	// overdue is closed if the decoy has not answered within the hedge delay.
	overdue chan struct{}
}

// Open leases a session on the least loaded decoy that accepts it. It waits
// for a whole machine to become free, but not for a slot. ctx applies only to the call. Unless ctx
// ends, an error wraps ErrUnavailable.
func (p *Pool) Open(ctx context.Context, request Request) (*Lease, error) {
	if request.Slot.Decoy != "" {
		request.Decoy = request.Slot.Decoy
	}
	if request.Decoy != "" {
		return p.leaseNamedDecoy(ctx, request, func(client *link.Client, converted link.OpenRequest) (*link.Leg, error) {
			return client.Open(ctx, converted)
		})
	}
	for deadline := time.Now().Add(wholeMachineTimeout); ; {
		lease, err := p.tryEvictions(ctx, request)
		if err == nil || ctx.Err() != nil || request.Speculative || time.Now().After(deadline) || !p.hasOnlyWholeMachines(request) {
			return lease, err
		}
		sleep.For(ctx, wholeMachineRetryInterval)
	}
}

func (p *Pool) hasOnlyWholeMachines(request Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates := p.listCandidatesLocked(request)
	return len(candidates) > 0 && !slices.ContainsFunc(candidates, candidate.hasSlots)
}

func (p *Pool) tryDecoys(ctx context.Context, request Request) (*Lease, error) {
	results, returned := make(chan *attempt), make(chan struct{})
	defer close(returned)
	request.Exclude = slices.Clip(request.Exclude)
	failure := ErrUnavailable
	for startedCount, pendingCount := 0, 0; ; {
		var latest *attempt
		var overdue <-chan struct{}
		if startedCount < attemptLimit {
			latest = p.startAttempt(request, pendingCount, results, returned)
		}
		if latest != nil {
			request.Exclude, overdue = append(request.Exclude, latest.target.Name), latest.overdue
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
			if !link.IsRefusal(failure, link.ErrNeedsEviction) {
				failure = fmt.Errorf("%w: decoy %s: %w", ErrUnavailable, result.target.Name, result.err)
			}
		case <-overdue:
		case <-time.After(referenceHold / 2): // The pending hosts may have become silent.
			if request.protection != link.ProtectNothing && p.needsEviction(request, failure) {
				return nil, failure
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// computeHedgeDelay is fixed for a cheap decoy, because in a small pool an early
// competitor would be a second connection to one of the session's voters. For a
// speculative lease, it would waste a slot that no attacker waits for.
// On a whole machine, it costs a reset.
func (m *member) computeHedgeDelayLocked(request Request) time.Duration {
	delay := maximumHedgeDelay
	switch {
	case m.host.IsSingleSlot():
		delay = referenceHold
	case request.Tier == protocol.Full && !request.Speculative:
		delay = m.host.health.computeHedgeDelay(request.getClass())
	}
	return delay + ComputeHoldExtension(m.load.Speed)/2 + m.load.Speed.OpenTime
}

// startAttempt returns nil if no decoy is left to try. The hedge delay doubles
// with each pending attempt. The attempt outlives the Open that started it, so
// that its host stays overdue until it answers or its link ends.
func (p *Pool) startAttempt(request Request, pendingCount int, results chan<- *attempt, returned <-chan struct{}) *attempt {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isCompetitorLocked(request) {
		request.protection = link.ProtectVisits
	}
	target := p.selectMemberLocked(request)
	if target == nil {
		return nil
	}
	p.latestHosts[target.Tier].Store(target.host.health)
	client := target.host.agent.client
	started := &attempt{target: target, lease: p.newLeaseLocked(request.Binding.SessionID, target), overdue: make(chan struct{})}
	hedgeDelay := target.computeHedgeDelayLocked(request) << pendingCount
	go func() {
		p.runAttempt(started, client, request, hedgeDelay)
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

func (p *Pool) runAttempt(started *attempt, client *link.Client, request Request, hedgeDelay time.Duration) {
	health, startTime := started.target.host.health, time.Now()
	hedge := time.AfterFunc(hedgeDelay, func() {
		health.overdueCount.Add(1)
		close(started.overdue)
	})
	health.observeRequest()
	leg, err := client.Open(context.Background(), request.convertFor(started.target))
	health.observeResponse()
	isInTime := hedge.Stop()
	if !isInTime {
		health.overdueCount.Add(-1)
	}
	started.err = err
	started.lease.completeOpen(request, leg, err)
	if err == nil {
		p.observeOpen(health, request.getClass(), time.Since(startTime))
	}
}

func (p *Pool) observeOpen(health *hostHealth, key class, latency time.Duration) {
	const sampleLimit = 60 * time.Millisecond // It keeps one outlier from making a host slow.
	latency = min(latency, sampleLimit)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, typical := time.Now(), p.typicalOpens[key]
	typical.addSample(now, latency, poolWindowSize)
	p.typicalOpens[key] = typical
	health.observeOpen(key, latency, typical.mean)
}
