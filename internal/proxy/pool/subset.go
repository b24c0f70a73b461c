package pool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/protocol"
)

// subsetSize is the number of agents on which a proxy opens new sessions, for each class.
const subsetSize = 64

// class identifies interchangeable decoys.
type class struct {
	tier     protocol.Tier
	persona  string
	protocol string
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
		classes[index] = class{tier: settings.Tier, persona: settings.Persona, protocol: name}
	}
	return classes
}

// selectSubset returns the names of the agents that a proxy uses. Rendezvous
// hashing spreads proxies evenly and changes little when the inventory does.
func selectSubset(proxyName string, inventory []config.Agent) map[string]bool {
	weights := map[class]map[string]uint64{}
	for _, agent := range inventory {
		weight := xxhash.Sum64String(proxyName + "\x00" + agent.Name)
		for _, parent := range agent.Hosts {
			for _, settings := range parent.Decoys {
				for _, key := range listClasses(parent, settings) {
					if weights[key] == nil {
						weights[key] = map[string]uint64{}
					}
					weights[key][agent.Name] = weight
				}
			}
		}
	}
	subset := map[string]bool{}
	for _, byName := range weights {
		names := slices.SortedFunc(maps.Keys(byName), func(a, b string) int { return cmp.Compare(byName[a], byName[b]) })
		for _, name := range names[:min(len(names), subsetSize)] {
			subset[name] = true
		}
	}
	return subset
}

// hasFullMachine reports whether agent can retain slots. A returning attacker may
// reach any proxy, so each proxy has a link to each such agent.
func hasFullMachine(agent config.Agent) bool {
	return slices.ContainsFunc(agent.Hosts, func(parent config.DecoyHost) bool {
		return slices.ContainsFunc(parent.Decoys, func(settings config.Decoy) bool { return settings.Tier == protocol.Full })
	})
}
