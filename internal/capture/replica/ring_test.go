package replica

import (
	"fmt"
	"slices"
	"testing"

	"decoysplice/internal/config"
)

func TestNodesOfASubsetAreNearPeers(t *testing.T) {
	for _, nodeCount := range []int{2, 3, 10, 201} {
		captures := make([]config.Capture, nodeCount)
		for index := range captures {
			captures[index].Name, captures[index].Machine = fmt.Sprint("capture-", index), fmt.Sprint(index)
		}
		ring := NewRing(captures)
		for index := range 50 {
			subset := ring.SelectSubset(fmt.Sprint("proxy-", index), func(config.Node) bool { return false })
			peers := ring.ListPeers(subset[0].Name)
			if len(subset) != min(nodeCount, SubsetSize) || len(peers) != nodeCount-1 {
				t.Fatalf("%d nodes: subset has %d nodes and there are %d peers", nodeCount, len(subset), len(peers))
			}
			for _, member := range subset[1:] {
				if rank := slices.Index(peers, member); rank < 0 || rank >= 2*SubsetSize {
					t.Fatalf("%d nodes: %s has rank %d among the peers of %s", nodeCount, member.Name, rank, subset[0].Name)
				}
			}
		}
	}
}
