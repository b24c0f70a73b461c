package pool

import (
	"maps"
	"slices"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// A proxy opens new sessions on subsetSize agents of each class. It prefers the
// first of them, so that its frames share packets: three for the cheap decoys of
// a vote, and two full ones. All three grow with the number of agents per proxy.
const (
	subsetSize          = 6
	preferredCheapCount = 3
	preferredFullCount  = 2
)

// Position is that of a proxy among all, and among those of its cell. The zero value is the only proxy.
type Position struct {
	Index, Count             int
	Cell                     string
	IndexInCell, CountInCell int
}

// subset has the names of its agents as keys, and true for the preferred ones.
type subset map[string]bool

// class identifies interchangeable decoys.
type class struct {
	tier     protocol.Tier
	persona  string
	protocol string
	// isWhole gives whole machines subsets of their own. A request does not set it.
	isWhole bool
}

// listClasses returns the classes in which a decoy takes sessions. An empty
// protocol stands for all protocols of a bundled decoy.
func listClasses(parent config.DecoyHost, settings config.Decoy) []class {
	protocols := settings.Protocols
	switch {
	case settings.Drained:
		return nil
	case len(protocols) > 0:
	case parent.External != nil:
		protocols = slices.Collect(maps.Keys(parent.External.Services))
	default:
		protocols = []string{""}
	}
	classes := make([]class, len(protocols))
	for index, name := range protocols {
		classes[index] = class{tier: settings.Tier, persona: settings.Persona, protocol: name, isWhole: parent.IsSingleSlot()}
	}
	return classes
}

// selectSubsets places a class's agents on a ring, and the proxies evenly around
// it. A proxy takes those from its own machine on, or else from its position.
// Unlike a hash, that gives each agent the same number of proxies. A ring of cheap decoys has
// only the agents of the cell and the shared ones, unless those have the class on fewer than two machines.
func selectSubsets(inventory []config.Agent, machine string, position Position) map[class]subset {
	rings := map[class][]config.Node{}
	for _, agent := range inventory {
		served := map[class]bool{}
		for _, parent := range agent.Hosts {
			for _, settings := range parent.Decoys {
				for _, key := range listClasses(parent, settings) {
					served[key] = true
				}
			}
		}
		for key := range served {
			rings[key] = append(rings[key], agent.Node)
		}
	}
	subsets := map[class]subset{}
	for key, ring := range rings {
		proxyIndex, proxyCount := position.Index, max(position.Count, 1)
		local := slices.DeleteFunc(slices.Clone(ring), func(node config.Node) bool { return node.Cell != position.Cell && node.Cell != config.SharedCell })
		isRedundant := slices.ContainsFunc(local, func(node config.Node) bool { return node.Machine != local[0].Machine })
		if key.tier == protocol.Cheap && isRedundant && len(local) < len(ring) {
			ring, proxyIndex, proxyCount = local, position.IndexInCell, max(position.CountInCell, 1)
		}
		startIndex := proxyIndex * len(ring) / proxyCount
		ring = slices.Concat(ring[startIndex:], ring[:startIndex])
		startIndex = max(slices.IndexFunc(ring, func(node config.Node) bool { return node.Machine == machine }), 0)
		scale := func(count int) int { return max(count, (count*len(ring)+proxyCount-1)/proxyCount) }
		preferredCount := scale(preferredFullCount)
		if key.tier == protocol.Cheap {
			preferredCount = scale(preferredCheapCount)
		}
		subsets[key] = subset{}
		for rank := range min(len(ring), scale(subsetSize)) {
			subsets[key][ring[(startIndex+rank)%len(ring)].Name] = rank < preferredCount
		}
	}
	return subsets
}

// rankMemberLocked reports whether target takes this proxy's sessions of a class.
func (p *Pool) rankMemberLocked(target *member, requested class) (isPreferred, isInSubset bool) {
	for _, key := range listClasses(target.host.DecoyHost, target.Decoy) {
		if key.tier == requested.tier && key.persona == requested.persona && (key.protocol == requested.protocol || key.protocol == "") {
			isPreferred, isInSubset = p.subsets[key][target.host.agent.node.Name]
		}
	}
	return isPreferred, isInSubset
}
