package replica

import (
	"fmt"
	"slices"
	"testing"

	"decoysplice/internal/cluster/config"
)

func newTestRing(nodeCount int) Ring {
	captures := make([]config.Capture, nodeCount)
	for index := range captures {
		captures[index].Name, captures[index].Machine = fmt.Sprint("capture-", index), fmt.Sprint(index)
	}
	return NewRing(captures)
}

func TestEvenlySpacedWritersShareNodesEqually(t *testing.T) {
	for _, size := range []struct{ writerCount, nodeCount int }{{10, 20}, {10, 16}, {3, 24}, {100, 26}, {7, 201}} {
		ring, writerCounts := newTestRing(size.nodeCount), make([]int, size.nodeCount)
		for index := range size.writerCount {
			for _, member := range ring.SelectSubset(float64(index)/float64(size.writerCount), func(config.Node) bool { return false }) {
				writerCounts[slices.Index(ring, member)]++
			}
		}
		if slices.Max(writerCounts)-slices.Min(writerCounts) > 1 {
			t.Errorf("%+v: the nodes have %v writers, expected a difference of at most 1", size, writerCounts)
		}
	}
}

func TestNodesOfASubsetAreNearPeers(t *testing.T) {
	for _, nodeCount := range []int{2, 3, 10, 201} {
		ring := newTestRing(nodeCount)
		for index := range 50 {
			subset := ring.SelectSubset(float64(index)/50, func(config.Node) bool { return false })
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
