package mysql

import (
	"testing"
	"time"

	"decoysplice/internal/persona"
)

func TestProxiesIssueDisjointConnectionIDs(t *testing.T) {
	const proxyCount = 3
	isIssued := map[uint64]bool{}
	identity := &persona.Identity{BootTime: time.Now().Add(-time.Hour)}
	for proxyIndex := range proxyCount {
		identity.Seed[0]++ // This selects another counter, as another process has.
		for range 100 {
			id := issueConnectionID(identity, proxyIndex, proxyCount)
			if isIssued[id] {
				t.Fatalf("proxy %d repeats id %d", proxyIndex, id)
			}
			isIssued[id] = true
		}
	}
}
