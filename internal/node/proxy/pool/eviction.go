package pool

import (
	"context"
	"slices"

	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// tryEvictions lets a decoy reset a departed visit only if none has capacity, and
// close a connected one only if none has a departed visit to reset.
func (p *Pool) tryEvictions(ctx context.Context, request Request) (*Lease, error) {
	for request.protection = link.ProtectVisits; ; request.protection-- {
		lease, err := p.tryDecoys(ctx, request)
		mayRetry := request.needsWholeVM() || p.needsEviction(request, err) && !p.followsDivergence(request)
		if err == nil || ctx.Err() != nil || request.protection == request.getLowestProtection() || !mayRetry {
			return lease, err
		}
	}
}

// getLowestProtection lets only an escalation close a connected visit.
func (r Request) getLowestProtection() link.Protection {
	if r.transfer == link.TransferRestore {
		return link.ProtectConnections
	}
	return link.ProtectNothing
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

// followsDivergence reports whether a replay that saves no write has failed on a working
// machine. It rarely succeeds on another, and so is not worth a visit's writes.
func (p *Pool) followsDivergence(request Request) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return request.Tier == protocol.Full && !request.Binding.IsReplacement && slices.ContainsFunc(request.Exclude, p.isWorkingMachineLocked)
}

// isCompetitorLocked reports whether the session has or awaits another working machine of the requested kind.
func (p *Pool) isCompetitorLocked(request Request) bool {
	return request.Tier == protocol.Full && slices.ContainsFunc(p.placements[request.Binding.SessionID], func(name string) bool {
		return p.isWorkingMachineLocked(name) && (!request.PrefersWholeVM || p.members[name].host.IsSingleSlot())
	})
}

// isWorkingMachineLocked reports whether decoyName is a full machine that answers or is being reset.
func (p *Pool) isWorkingMachineLocked(decoyName string) bool {
	target := p.members[decoyName]
	return target != nil && target.Tier == protocol.Full && target.available && (target.load.IsResetDue || !target.host.health.isSilent.Load())
}
