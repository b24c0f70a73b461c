package pool

import (
	"math/rand/v2"
	"slices"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
)

// host is a decoy host: the unit that fails or pauses as a whole.
type host struct {
	config.DecoyHost
	agent  *agentLink
	health *hostHealth
}

// member is one decoy of the pool.
type member struct {
	config.Decoy
	host      *host
	available bool
	// load is the agent's latest report, and openCount counts this proxy's
	// opens less its closes since then.
	load      link.Load
	openCount int
}

// candidate is a member in the proxy's subset for one class.
type candidate struct {
	*member
	isPreferred bool
}

func (m candidate) hasSlots() bool { return !m.host.IsSingleSlot() }

// The cost of a decoy's load is its occupancy, plus utilizationWeight times the
// CPU utilization of its machine, in units of loadScale. A machine of half the
// speed then gets 0.6 times the slots. The occupancy is current, which keeps all
// proxies from choosing the same machine while the utilization lags.
const loadScale, utilizationWeight = 1 << 20, 2

// Each tailUnit of a host's tail latency costs as much as a full occupancy, up
// to maximumTail.
const tailUnit, maximumTail = 6 * time.Millisecond, 24 * time.Millisecond

// Penalties in ascending order. Each outweighs any load and all lower ones.
const (
	penaltySlowHost = 8 * loadScale << iota
	// A cheap decoy on the proxy's machine costs no packet on the network.
	penaltyRemote
	penaltyFailedBefore
	penaltySharedMachine
	penaltySharedAgent
	penaltySharedHost
	// A session that has used up a small pool gets a further connection to one
	// of its cheap decoys.
	penaltySecondLeg
	penaltyThirdLeg
	penaltyResetDue
	// The decoy would reset a departed visit, one with writes, or a slot that is in use.
	penaltyIdleEviction
	penaltyLostWrites
	penaltyEviction
	penaltySharedKernel
	penaltyOverdueHost
	penaltySilentHost
	penaltyExhausted
)

// preferenceMargin is by how much the load of a decoy outside the preferred
// agents must be lower for it to be chosen.
const preferenceMargin = loadScale / 8

var healthPenalties = [...]int{hostSlow: penaltySlowHost, hostOverdue: penaltyOverdueHost, hostSilent: penaltySilentHost}

func (p *Pool) listCandidatesLocked(request Request) []candidate {
	key := request.getClass()
	candidates, cached := p.classes[key]
	if !cached {
		for _, target := range p.members {
			if isPreferred, isInSubset := p.rankMemberLocked(target, key); isInSubset && target.host.ServesProtocol(target.Decoy, key.protocol) {
				candidates = append(candidates, candidate{member: target, isPreferred: isPreferred})
			}
		}
		p.classes[key] = candidates
	}
	isUnfit := func(option candidate) bool { return !option.host.CanShowMachine(option.Decoy, &request.Binding) }
	if slices.ContainsFunc(candidates, isUnfit) {
		return slices.DeleteFunc(slices.Clone(candidates), isUnfit)
	}
	return candidates
}

// selectMemberLocked returns the available decoy with the lowest cost, or nil. Ties
// are broken at random, so that proxies with equal reports choose differently.
func (p *Pool) selectMemberLocked(request Request) *member {
	names := request.Exclude
	if request.Tier == protocol.Cheap {
		names = slices.Concat(names, p.placements[request.Binding.SessionID])
	}
	var excluded []*member
	for _, name := range names {
		if found := p.members[name]; found != nil && found.Tier == request.Tier {
			excluded = append(excluded, found)
		}
	}
	var best *member
	var bestCost, tieCount int
	now, failedNames := time.Now(), p.failures[request.Binding.SessionID]
	candidates := p.listCandidatesLocked(request)
	needsSlot := !request.PrefersWholeVM && slices.ContainsFunc(candidates, candidate.hasSlots)
	for _, option := range candidates {
		if !option.available || slices.Contains(request.Exclude, option.Name) || needsSlot && !option.hasSlots() || request.needsWholeVM() && option.hasSlots() {
			continue
		}
		cost := option.computeCost(now, &request, excluded)
		if slices.Contains(failedNames, option.Name) {
			cost |= penaltyFailedBefore
		}
		switch {
		case best == nil || cost < bestCost:
			best, bestCost, tieCount = option.member, cost, 1
		case cost == bestCost:
			tieCount++
			if rand.IntN(tieCount) == 0 {
				best = option.member
			}
		}
	}
	return best
}

// removePlacement undoes one newLeaseLocked.
func (p *Pool) removePlacement(sessionID, decoyName string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target := p.members[decoyName]; target != nil {
		target.openCount--
	}
	if names := p.placements[sessionID]; len(names) == 1 {
		delete(p.placements, sessionID)
	} else {
		index := slices.Index(names, decoyName)
		p.placements[sessionID] = slices.Delete(names, index, index+1)
	}
}

// computeCost never rules a decoy out: one that was reported as exhausted may
// have had a session end since.
func (m candidate) computeCost(now time.Time, request *Request, excluded []*member) int {
	// An idle retained slot costs less than a session, since it uses no CPU.
	const sessionWeight = 4
	limit := m.host.GetSlotLimit(m.Decoy)
	sessionCount := max(m.load.SessionCount+m.openCount, 0)
	cost := min(loadScale, loadScale*(sessionWeight*sessionCount+m.load.IdleCount)/(sessionWeight*limit))
	cost += utilizationWeight * loadScale * m.load.CPUPercent / 100
	cost += int(loadScale * min(m.host.health.tail.computeLatency(now), maximumTail) / tailUnit)
	if !m.isPreferred {
		cost += preferenceMargin
	}
	cost |= healthPenalties[m.host.health.getState(now)]
	if m.Tier == protocol.Cheap && !m.host.agent.isLocal() {
		cost |= penaltyRemote
	}
	if request.PrefersWholeVM && !m.host.IsSingleSlot() {
		cost |= penaltySharedKernel
	}
	if m.load.IsResetDue {
		cost |= penaltyResetDue
	}
	if sessionCount+m.load.IdleCount >= limit+m.load.ExtraSlotCount {
		cost |= penaltyIdleEviction
		if !m.load.HasExpendableSlot {
			cost |= penaltyLostWrites
		}
	}
	if sessionCount >= limit {
		cost |= penaltyEviction
	}
	if m.load.ClaimedCount >= limit || request.Speculative && m.load.SessionCount >= limit {
		cost |= penaltyExhausted
	}
	for _, other := range excluded {
		if other.host.agent.node.Machine == m.host.agent.node.Machine {
			cost |= penaltySharedMachine
		}
		if other.host.agent == m.host.agent {
			cost |= penaltySharedAgent
		}
		if other.host == m.host {
			cost |= penaltySharedHost
		}
		if other == m.member && cost&penaltySecondLeg != 0 {
			cost |= penaltyThirdLeg
		} else if other == m.member {
			cost |= penaltySecondLeg
		}
	}
	return cost
}
