package controller

import (
	"cmp"
	"math"
	"slices"

	"decoysplice/internal/cluster/control"
)

// findIdentityConflict compares digest, which the proxy caller reports, with those of the other registered proxies.
func (s *snapshot) findIdentityConflict(caller, digest string) control.IdentityConflict {
	var names []string
	digests, counts := map[string]string{caller: digest}, map[string]int{}
	for _, proxy := range s.deployment.Proxies {
		if proxy.Name != caller {
			digests[proxy.Name] = s.members[proxy.Name].report.IdentityDigest
		}
		if digests[proxy.Name] != "" {
			names = append(names, proxy.Name)
			counts[digests[proxy.Name]]++
		}
	}
	getRevision := func(name string) int64 { return cmp.Or(s.members[name].firstRevision, math.MaxInt64) }
	reference := slices.MinFunc(names, func(a, b string) int {
		return cmp.Or(counts[digests[b]]-counts[digests[a]], cmp.Compare(getRevision(a), getRevision(b)))
	})
	if digests[reference] == digest {
		return control.IdentityConflict{}
	}
	return control.IdentityConflict{Peer: reference}
}
