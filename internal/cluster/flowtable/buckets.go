package flowtable

// BucketCount is the largest number of hash buckets of a cell. Their map must fit in one netlink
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

func (t Table) selectCandidates(health map[string]Health) (candidates []Proxy, best rank) {
	best = rankLastResort
	for _, proxy := range t.Proxies {
		switch current := rankProxy(proxy, health[proxy.Name]); {
		case current > best:
			best, candidates = current, []Proxy{proxy}
		case current == best:
			candidates = append(candidates, proxy)
		}
	}
	return candidates, best
}

// AssignBuckets returns the proxy for the new flows of each bucket of one cell, or nil if
// all its proxies are dead. health is keyed by proxy name.
func (t Table) AssignBuckets(health map[string]Health) (buckets []Proxy) {
	candidates, _ := t.selectCandidates(health)
	var targets []target
	for _, proxy := range candidates {
		targets = append(targets, target{name: proxy.Name, weight: proxy.Weight})
	}
	for _, index := range assignEvenly(targets, t.countBuckets()) {
		buckets = append(buckets, candidates[index])
	}
	return buckets
}
