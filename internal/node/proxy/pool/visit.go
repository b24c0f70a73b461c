package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/visit"
)

// ErrSlotUnreachable reports that a visit's slot may still exist, but does not answer.
var ErrSlotUnreachable = errors.New("the visit's slot is unreachable")

// OpenInSlot leases a further session in request.Slot, also on a drained decoy. It
// waits until ctx ends for an agent or a host that is silent, and with
// request.HasWrites also for an agent that restarts. An error wraps
// visit.ErrSlotGone or ErrSlotUnreachable unless the slot has refused the session.
func (p *Pool) OpenInSlot(ctx context.Context, request Request) (*Lease, error) {
	request.Tier = protocol.Full
	retry := backoff.Backoff{Minimum: 20 * time.Millisecond, Maximum: time.Second}
	for p.findAgent(request.Slot.Decoy) != nil {
		lease, err := p.Open(ctx, request)
		switch isSilent := errors.Is(err, ErrUnreachable) || link.IsRefusal(err, link.ErrHostNotReady); {
		case err == nil:
			return lease, nil
		case link.IsRefusal(err, visit.ErrSlotGone):
			return nil, visit.ErrSlotGone
		case errors.Is(context.Cause(ctx), context.Canceled), !isSilent && errors.Is(err, link.ErrRefused):
			return nil, err
		case ctx.Err() == nil && (isSilent || request.HasWrites):
			sleep.For(ctx, retry.RecordFailure())
		default:
			return nil, fmt.Errorf("%w: %w", ErrSlotUnreachable, err)
		}
	}
	return nil, fmt.Errorf("%w: the decoy is removed", visit.ErrSlotGone)
}

// ChangeSlot returns visit.ErrSlotGone if the slot's agent knows that it is destroyed.
func (p *Pool) ChangeSlot(ctx context.Context, binding protocol.Binding, slot visit.Slot, action link.SlotAction) error {
	leg, err := p.openOnSlotAgent(ctx, link.OpenRequest{Binding: binding, Slot: slot, SlotAction: action})
	if err == nil {
		leg.Close()
	}
	return err
}

// openOnSlotAgent returns visit.ErrSlotGone if the agent of request.Slot, or its host, knows that it is destroyed.
func (p *Pool) openOnSlotAgent(ctx context.Context, request link.OpenRequest) (*link.Leg, error) {
	request.Decoy, request.Replaceable = request.Slot.Decoy, true
	agent := p.findAgent(request.Decoy)
	if agent == nil {
		return nil, fmt.Errorf("%w: the inventory has no decoy %q", ErrUnavailable, request.Decoy)
	}
	leg, err := p.OpenOnAgent(ctx, agent.node.Name, request)
	if link.IsRefusal(err, visit.ErrSlotGone) {
		return nil, visit.ErrSlotGone
	}
	return leg, err
}

func (p *Pool) findAgent(decoyName string) *agentLink {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target := p.members[decoyName]; target != nil {
		return target.host.agent
	}
	return nil
}

// HasFreeSlot reports whether, by the agents' last reports, request would evict nothing.
func (p *Pool) HasFreeSlot(request Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	return slices.ContainsFunc(p.listCandidatesLocked(request), func(option candidate) bool {
		return option.available && option.computeCost(now, &request, nil) < penaltyIdleEviction
	})
}
