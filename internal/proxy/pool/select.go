package pool

import (
	"math/rand/v2"
	"slices"
	"time"

	"decoysplice/internal/agent/link"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// host is a decoy host: the unit that fails or pauses as a whole.
type host struct {
	config.DecoyHost
	agent    *agentLink
	detector *silenceDetector
	// overdueCount counts the opens that have been unanswered for hedgeDelay.
	overdueCount int
	slowness     slowness
	opens        hedgeEstimator
}

// member is one decoy of the pool.
type member struct {
	config.Decoy
	host      *host
	available bool
	// load is the agent's latest report, and openCount counts this proxy's
	// opens since then.
	load      link.Load
	openCount int
}

// Penalties in ascending order. Each outweighs any load and all lower ones.
const (
	loadScale = 1 << (20 + iota)
	penaltySlowHost
	penaltySharedAgent
	penaltySharedHost
	// A session that has used up a small pool gets a further connection to one
	// of its cheap decoys.
	penaltySecondLeg
	penaltyThirdLeg
	penaltyEviction
	penaltyOverdueAgent
	penaltyOverdueHost
	penaltySuspectHost
	penaltyExhausted
)

func (p *Pool) listCandidatesLocked(request Request) []*member {
	if request.Returning {
		if holder := p.members[p.retained[link.NewReturnKey(request.Binding)].decoyName]; holder != nil && !holder.Drained {
			return []*member{holder}
		}
		return nil
	}
	key := request.getClass()
	candidates, cached := p.classes[key]
	if !cached {
		for _, candidate := range p.members {
			if candidate.host.agent.isInSubset && !candidate.Drained && candidate.Tier == key.tier && candidate.Persona == key.persona &&
				candidate.host.ServesProtocol(candidate.Decoy, key.protocol) {
				candidates = append(candidates, candidate)
			}
		}
		p.classes[key] = candidates
	}
	return candidates
}

// selectMember returns the available decoy with the lowest cost, or nil. Ties
// are broken at random, so that proxies with equal reports choose differently.
func (p *Pool) selectMember(request Request) (*member, *link.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sessionID, names := request.Binding.SessionID, request.Exclude
	if request.Tier == protocol.Cheap {
		names = slices.Concat(names, p.placements[sessionID])
	}
	var excluded []*member
	for _, name := range names {
		if found := p.members[name]; found != nil {
			excluded = append(excluded, found)
		}
	}
	var best *member
	var bestCost, tieCount int
	now := time.Now()
	for _, candidate := range p.listCandidatesLocked(request) {
		if !candidate.available || slices.Contains(request.Exclude, candidate.Name) {
			continue
		}
		cost := candidate.computeCost(now, request.Speculative, excluded)
		if best == nil || cost < bestCost {
			best, bestCost, tieCount = candidate, cost, 1
		} else if cost == bestCost {
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = candidate
			}
		}
	}
	if best == nil {
		return nil, nil
	}
	best.openCount++
	p.placements[sessionID] = append(p.placements[sessionID], best.Name)
	return best, best.host.agent.client
}

// removePlacement undoes one selectMember.
func (p *Pool) removePlacement(sessionID, decoyName string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if names := p.placements[sessionID]; len(names) == 1 {
		delete(p.placements, sessionID)
	} else {
		index := slices.Index(names, decoyName)
		p.placements[sessionID] = slices.Delete(names, index, index+1)
	}
}

// computeCost never rules a decoy out: one that was reported as exhausted may
// have had a session end since.
func (m *member) computeCost(now time.Time, speculative bool, excluded []*member) int {
	// An idle retained slot costs less than a session, since it uses no CPU.
	const sessionWeight = 4
	limit := m.GetSessionLimit()
	sessionCount := m.load.SessionCount + m.openCount
	cost := min(loadScale, loadScale*(sessionWeight*sessionCount+m.load.IdleCount)/(sessionWeight*limit))
	if m.host.slowness.isSlow(now) {
		cost |= penaltySlowHost
	}
	if sessionCount >= limit {
		cost |= penaltyEviction
	}
	if m.load.ClaimedCount >= limit || speculative && m.load.SessionCount >= limit {
		cost |= penaltyExhausted
	}
	if m.host.agent.overdueCount > 0 {
		cost |= penaltyOverdueAgent
	}
	if m.host.overdueCount > 0 {
		cost |= penaltyOverdueHost
	}
	if m.host.detector.isSuspect.Load() {
		cost |= penaltySuspectHost
	}
	for _, other := range excluded {
		if other.host.agent == m.host.agent {
			cost |= penaltySharedAgent
		}
		if other.host == m.host {
			cost |= penaltySharedHost
		}
		if other == m && cost&penaltySecondLeg != 0 {
			cost |= penaltyThirdLeg
		} else if other == m {
			cost |= penaltySecondLeg
		}
	}
	return cost
}
