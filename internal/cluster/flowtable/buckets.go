package flowtable

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
)

// BucketCount is the number of hash buckets. Their map must fit in one netlink
// attribute of 64 KiB, at 28 bytes an element.
const BucketCount = 2048

// Health is the result of one switch's probes of one proxy.
type Health string

const (
	// Unknown means that the first probe has no result yet.
	Unknown Health = "unknown"
	// Ready means that the proxy accepts sessions.
	Ready Health = "ready"
	// Unready means that it answers probes and cannot accept sessions.
	Unready Health = "unready"
	// Silent means that it may be busy, paused or unreachable. It keeps its flows.
	Silent Health = "silent"
	// Dead means that its process has exited, or that it was silent for the
	// eviction timeout, or its kernel for the loss timeout. Its flows go to other proxies, which reset them.
	Dead Health = "dead"
)

// rank orders proxies as destinations of new flows. Only the best rank that has
// a proxy gets any, so a load that delays all probes does not close the service.
type rank int

const (
	rankNever rank = iota
	rankLastResort
	rankDrained
	rankBusy
	rankReady
)

func rankProxy(proxy Proxy, health Health) rank {
	switch {
	case health == Dead:
		return rankNever
	case health == Ready && !proxy.Drained:
		// Membership is ignored: it is stale while the controllers are down.
		return rankReady
	case health == Silent && proxy.Registered && !proxy.Drained:
		return rankBusy
	case health == Ready:
		return rankDrained
	default:
		return rankLastResort
	}
}

func (t Table) selectCandidates(health map[string]Health) []Proxy {
	var candidates []Proxy
	best := rankLastResort
	for _, proxy := range t.Proxies {
		switch current := rankProxy(proxy, health[proxy.Name]); {
		case current > best:
			best, candidates = current, []Proxy{proxy}
		case current == best:
			candidates = append(candidates, proxy)
		}
	}
	return candidates
}

// AssignBuckets returns the proxy for the new flows of each bucket, or nil if
// all proxies are dead. health is keyed by proxy name.
//
// It uses weighted rendezvous hashing, so a change of candidates moves few
// buckets, with a quota that keeps each proxy within one bucket above its share.
func (t Table) AssignBuckets(health map[string]Health) []Proxy {
	candidates := t.selectCandidates(health)
	if len(candidates) == 0 {
		return nil
	}
	totalWeight := 0
	for _, proxy := range candidates {
		totalWeight += proxy.Weight
	}
	assignedCounts := make([]int, len(candidates))
	buckets := make([]Proxy, BucketCount)
	for bucket := range buckets {
		bestIndex, bestScore := 0, math.Inf(-1)
		for index, proxy := range candidates {
			if assignedCounts[index]*totalWeight >= BucketCount*proxy.Weight {
				continue
			}
			if score := scoreProxy(proxy, bucket); score > bestScore {
				bestIndex, bestScore = index, score
			}
		}
		assignedCounts[bestIndex]++
		buckets[bucket] = candidates[bestIndex]
	}
	return buckets
}

func scoreProxy(proxy Proxy, bucket int) float64 {
	hash := xxhash.Sum64(binary.BigEndian.AppendUint16([]byte(proxy.Name), uint16(bucket)))
	uniform := float64(hash>>11+1) / (1 << 53)
	return math.Log(uniform) / float64(proxy.Weight)
}
