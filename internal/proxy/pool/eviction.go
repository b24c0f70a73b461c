package pool

import (
	"context"
	"slices"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/protocol"
)

// tryEvictions lets a decoy reset a departed visit only if none has capacity, and
// close a connected one only if none has a departed visit to reset.
func (p *Pool) tryEvictions(ctx context.Context, request Request) (*Lease, error) {
	for request.protection = link.ProtectVisits; ; request.protection-- {
		lease, err := p.tryDecoys(ctx, request)
		if err == nil || ctx.Err() != nil || request.protection == link.ProtectNothing || !request.needsWholeVM() && !p.needsEviction(request, err) {
			return lease, err
		}
	}
}

// needsWholeVM applies to the first round, since a free slot is no substitute for a
// whole machine that a departed visit can yield.
func (r Request) needsWholeVM() bool { return r.PrefersWholeVM && r.protection == link.ProtectVisits }

func (p *Pool) needsEviction(request Request, failure error) bool {
	if !link.IsRefusal(failure, link.ErrNeedsEviction) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.isCompetitorLocked(request)
}

// isCompetitorLocked reports whether the session has or awaits another slot on a host
// that answers or is being reset. A second one is not worth a visit's writes.
func (p *Pool) isCompetitorLocked(request Request) bool {
	return request.Tier == protocol.Full && slices.ContainsFunc(p.placements[request.Binding.SessionID], func(name string) bool {
		other := p.members[name]
		return other != nil && other.Tier == protocol.Full && other.available && (other.load.IsResetDue || !other.host.health.isSilent.Load())
	})
}
