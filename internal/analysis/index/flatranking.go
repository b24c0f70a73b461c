package index

import (
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// If the last rank is as rare as millions of other values, all must be counted. That is
// done by their 64-bit hashes, with a seed that attackers do not know, and only the texts of the leaders are read.

const (
	// bucketCount divides the hashes, so that the sums of a bucket stay in the processor's cache.
	bucketCount = 1 << 10
	// shareSizeFactor is the ratio of a value's memory to that of its hash, times the number of stripes that may be in memory.
	shareSizeFactor = 64
)

type hashCountsRequest struct {
	Filter Filter
	Field  string
	Seed   uint64
	// Share selects the buckets with that remainder by ShareCount.
	Share, ShareCount uint64
}

// hashCounts has pairs of a hash and a count in each bucket. A hash can repeat.
type hashCounts [bucketCount][]uint64

func hashValue(seed uint64, value fieldValue) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(seed)
	_, _ = digest.WriteString(value.text) // It never fails.
	if value.isDigest {
		return ^digest.Sum64()
	}
	return digest.Sum64()
}

var hashCountsQuery = defineScan("hash counts", func(t *transaction, request hashCountsRequest) *hashCounts {
	var counts hashCounts
	t.countValues(request.Filter, t.findScanner(request.Field, nil), func(value fieldValue, count int) {
		hash := hashValue(request.Seed, value)
		if bucket := hash % bucketCount; (stripe{index: request.Share, count: request.ShareCount}).containsKey(bucket) {
			counts[bucket] = append(counts[bucket], hash, uint64(count))
		}
	})
	return &counts
})

type leadersRequest struct {
	Filter Filter
	Field  string
	Seed   uint64
	Limit  int
	// Counts has the leading hashes. If TakesOthers is true, any other value has a count of 1.
	Counts      map[uint64]int
	TakesOthers bool
}

// leadersQuery returns the values of a stripe that rank highest by the counts of the request.
var leadersQuery = defineScan("leaders", func(t *transaction, request leadersRequest) tally {
	result := tally{Labels: t.labels}
	rankValue := func(value fieldValue) (ranked RankedValue, mayLead bool) {
		count, isLeading := request.Counts[hashValue(request.Seed, value)]
		ranked = RankedValue{Value: value.text, IsDigest: value.isDigest, SessionCount: max(count, 1)}
		hasRoom := len(result.Values) < request.Limit || request.Limit > 0 && compareRanks(ranked, result.Values[request.Limit-1]) < 0
		return ranked, hasRoom && (isLeading || request.TakesOthers)
	}
	mayLead := func(value fieldValue) bool { _, mayLead := rankValue(value); return mayLead }
	t.countValues(request.Filter, t.findScanner(request.Field, mayLead), func(value fieldValue, _ int) {
		if ranked, mayLead := rankValue(value); mayLead && !slices.Contains(result.Values, ranked) {
			result.Values = insertLimited(result.Values, ranked, request.Limit, compareRanks)
		}
	})
	return result
})

// rankByHashes takes the tallySum.totalSize of the values.
func (q *inquiry) rankByHashes(request tallyRequest, totalSize int) (values []RankedValue, labels map[string]string) {
	counting := hashCountsRequest{Filter: request.Filter, Field: request.Field, Seed: rand.Uint64(), ShareCount: uint64(min(totalSize/(shareSizeFactor*request.MaxSize)+1, bucketCount))}
	leaders, sums := leadersRequest{Filter: request.Filter, Field: request.Field, Seed: counting.Seed, Limit: request.Limit, Counts: map[uint64]int{}}, map[uint64]int{}
	// highest has the Limit highest counts above 1, in descending order.
	var highest []int
	for counting.Share = range counting.ShareCount {
		parts := hashCountsQuery.ask(q, counting)
		for bucket := range bucketCount {
			clear(sums)
			for _, part := range parts {
				for pair := range slices.Chunk(part[bucket], 2) {
					sums[pair[0]] += int(pair[1])
				}
			}
			for hash, count := range sums {
				if count > 1 && (len(highest) < request.Limit || count >= highest[request.Limit-1]) {
					leaders.Counts[hash], highest = count, insertLimited(highest, count, request.Limit, func(a, b int) int { return b - a })
				}
			}
		}
	}
	leaders.TakesOthers, labels = len(highest) < request.Limit, map[string]string{}
	counts := map[fieldValue]int{}
	for _, part := range leadersQuery.ask(q, leaders) {
		for _, value := range part.Values {
			counts[value.getKey()], labels[value.Value] = value.SessionCount, part.Labels[value.Value]
		}
	}
	return mergeCounts([]RankedValue{}, counts, request.Limit), labels
}
