package pool

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/agent/visit"
	"decoysplice/internal/base/backoff"
	"decoysplice/internal/base/sleep"
	"decoysplice/internal/protocol"
)

// OpenInSlot leases a further session in request.Slot, also on a drained decoy.
// It waits until ctx ends
// for an agent or a host that is silent. An error wraps visit.ErrSlotGone if the
// slot is destroyed, or was still silent at the deadline of ctx.
func (p *Pool) OpenInSlot(ctx context.Context, request Request) (*Lease, error) {
	request.Tier, request.Decoy = protocol.Full, request.Slot.Decoy
	retry := backoff.Backoff{Minimum: 20 * time.Millisecond, Maximum: time.Second}
	for p.hasDecoy(request.Decoy) {
		lease, err := p.Open(ctx, request)
		switch {
		case err == nil:
			return lease, nil
		case isRefusal(err, visit.ErrSlotGone):
			return nil, visit.ErrSlotGone
		case errors.Is(ctx.Err(), context.Canceled):
			return nil, err
		case ctx.Err() == nil && (errors.Is(err, ErrUnreachable) || isRefusal(err, link.ErrHostNotReady)):
			sleep.For(ctx, retry.RecordFailure())
		case ctx.Err() == nil && errors.Is(err, link.ErrRefused):
			return nil, err // by the server in the slot
		default:
			return nil, fmt.Errorf("%w: %w", visit.ErrSlotGone, err)
		}
	}
	return nil, fmt.Errorf("%w: the decoy is removed", visit.ErrSlotGone)
}

// isRefusal compares texts, since a refusal crosses the link as its text.
func isRefusal(err, reason error) bool {
	return errors.Is(err, link.ErrRefused) && strings.Contains(err.Error(), reason.Error())
}

func (p *Pool) hasDecoy(decoyName string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.members[decoyName] != nil
}

// HasCandidates reports whether the inventory has a decoy for request, even a drained or unavailable one.
func (p *Pool) HasCandidates(request Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.members {
		if target.Tier == request.Tier && target.Persona == request.Binding.Persona && target.host.ServesProtocol(target.Decoy, request.Binding.Protocol) {
			return true
		}
	}
	return false
}
