package pool

import (
	"slices"

	"decoysplice/internal/protocol"
)

// Ready reports whether every decoy that is not drained has an available decoy
// of the same tier, persona and protocols.
func (p *Pool) Ready() bool { return p.hasAvailableDecoys(1) }

// IsReadyForVotes is like Ready, but requires the three cheap decoys of a vote
// where that many are configured.
func (p *Pool) IsReadyForVotes() bool { return p.hasAvailableDecoys(3) }

func (p *Pool) hasAvailableDecoys(cheapCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	configuredCounts, availableCounts := map[class]int{}, map[class]int{}
	for _, target := range p.members {
		for _, key := range listClasses(target.host.DecoyHost, target.Decoy) {
			if _, isInSubset := p.rankMemberLocked(target, key); !isInSubset {
				continue
			}
			if configuredCounts[key]++; target.available {
				availableCounts[key]++
			}
		}
	}
	for key, configuredCount := range configuredCounts {
		if count := availableCounts[key]; count == 0 || key.tier == protocol.Cheap && count < min(cheapCount, configuredCount) {
			return false
		}
	}
	return len(configuredCounts) > 0
}

// IsConnected reports whether any cheap decoy can start a session.
func (p *Pool) IsConnected() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, agents := range p.subsets {
		if key.tier != protocol.Cheap {
			continue
		}
		for name := range agents {
			if slices.ContainsFunc(p.agents[name].members, func(target *member) bool { return target.Tier == protocol.Cheap && target.available && !target.Drained }) {
				return true
			}
		}
	}
	return false
}

// HasAvailableDecoy reports whether a decoy of the tier, persona and protocol is available.
func (p *Pool) HasAvailableDecoy(tier protocol.Tier, personaName, protocolName string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	candidates := p.listCandidatesLocked(Request{Tier: tier, Binding: protocol.Binding{Persona: personaName, Protocol: protocolName}})
	return slices.ContainsFunc(candidates, func(option candidate) bool { return option.available })
}
