package replica

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"decoysplice/internal/cluster/config"
)

const (
	// SubsetSize is the number of working nodes that a writer connects to.
	SubsetSize = 8
	// subsetMachineCount leaves a third machine for resends.
	subsetMachineCount = CopyCount + 1
)

// Ring holds the capture nodes in an order that all processes agree on. A
// writer uses consecutive nodes, so a node shares batches only with its
// neighbours, and repair is not all-to-all.
type Ring []config.Node

// NewRing orders captures by the hash of their names.
func NewRing(captures []config.Capture) Ring {
	ring := make(Ring, len(captures))
	for index, capture := range captures {
		ring[index] = capture.Node
	}
	slices.SortFunc(ring, func(a, b config.Node) int {
		return cmp.Compare(xxhash.Sum64String(a.Name), xxhash.Sum64String(b.Name))
	})
	return ring
}

// SelectSubset returns the nodes that a writer connects to. They start at
// position, a fraction of the ring. The subset grows past each node for which
// hasFailed is true.
func (r Ring) SelectSubset(position float64, hasFailed func(config.Node) bool) []config.Node {
	var subset []config.Node
	workingCount, machines := 0, make(map[string]bool)
	start := int(math.Round(position * float64(len(r))))
	for offset := 0; offset < len(r) && (workingCount < SubsetSize || len(machines) < subsetMachineCount); offset++ {
		candidate := r[(start+offset)%len(r)]
		subset = append(subset, candidate)
		if !hasFailed(candidate) {
			workingCount++
			machines[candidate.Machine] = true
		}
	}
	return subset
}

// FindPosition returns the position of the first node on machine, or fallback if it has none.
func (r Ring) FindPosition(machine string, fallback float64) float64 {
	index := slices.IndexFunc(r, func(candidate config.Node) bool { return candidate.Machine == machine })
	if index < 0 {
		return fallback
	}
	return float64(index) / float64(len(r))
}

// ListPeers returns the nodes other than name, nearest first.
func (r Ring) ListPeers(name string) []config.Node {
	origin := slices.IndexFunc(r, func(candidate config.Node) bool { return candidate.Name == name })
	if origin < 0 {
		return slices.Clone(r)
	}
	var peers []config.Node
	for distance := 1; 2*distance <= len(r); distance++ {
		peers = append(peers, r[(origin+distance)%len(r)])
		if 2*distance < len(r) {
			peers = append(peers, r[(origin+len(r)-distance)%len(r)])
		}
	}
	return peers
}
