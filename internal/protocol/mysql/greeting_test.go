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

func TestConnectionIDsRiseAcrossProxies(t *testing.T) {
	const proxyCount, connectionInterval = 3, 20 * time.Millisecond
	bootTime, previousID := time.Now().Add(-time.Hour), uint64(0)
	for _, proxyIndex := range []int{0, 0, 0, 0, 2, 1, 1, 0} {
		bootTime = bootTime.Add(-connectionInterval)
		id := issueConnectionID(&persona.Identity{BootTime: bootTime, Seed: [32]byte{byte(proxyIndex), 1}}, proxyIndex, proxyCount)
		if id <= previousID {
			t.Fatalf("proxy %d issues id %d after id %d", proxyIndex, id, previousID)
		}
		previousID = id
	}
}
