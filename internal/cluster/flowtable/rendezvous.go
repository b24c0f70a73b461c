package flowtable

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// target is a proxy that gets buckets, or a cell that gets shards.
type target struct {
	name   string
	weight int
}

// assignEvenly returns an index in targets for each of keyCount keys, or nil without targets.
//
// It uses weighted rendezvous hashing, so a change of targets moves few keys,
// with a quota that keeps each target within one key above its share.
func assignEvenly(targets []target, keyCount int) []int {
	if len(targets) == 0 {
		return nil
	}
	totalWeight := 0
	for _, candidate := range targets {
		totalWeight += candidate.weight
	}
	assignedCounts, indexes := make([]int, len(targets)), make([]int, keyCount)
	for key := range indexes {
		indexes[key] = selectTarget(targets, key, func(index int) bool { return assignedCounts[index]*totalWeight < keyCount*targets[index].weight })
		assignedCounts[indexes[key]]++
	}
	return indexes
}

func selectTarget(targets []target, key int, isEligible func(index int) bool) (bestIndex int) {
	bestScore := math.Inf(-1)
	for index, candidate := range targets {
		if !isEligible(index) {
			continue
		}
		hash := xxhash.Sum64(binary.BigEndian.AppendUint16([]byte(candidate.name), uint16(key)))
		uniform := float64(hash>>11+1) / (1 << 53)
		if score := math.Log(uniform) / float64(candidate.weight); score > bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}
