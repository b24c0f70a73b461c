package proxy

import (
	"net/netip"
	"testing"
	"time"

	"decoysplice/internal/base/fairshare"
	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

type idleOccupant chan struct{}

func (idleOccupant) getSourceKey() netip.Addr       { return netip.IPv6Loopback() }
func (idleOccupant) measureIdleTime() time.Duration { return fairshare.IdleBudget }
func (o idleOccupant) closeAsIdle()                 { close(o) }

func TestDrainedSessionEvictsNobody(t *testing.T) {
	var a admission
	limits, idle := config.Sessions{ConnectionLimit: 1, SourceConnectionLimit: 2}, make(idleOccupant)
	testenv.RequireNoError(t, a.admitOccupant(idle, limits, true))
	err := a.admitOccupant(make(idleOccupant), limits, false)
	if _, isKept := a.occupants[idle]; err == nil || !isKept {
		t.Fatalf("admission without eviction gives %v, expected an error and no change", err)
	}
	testenv.RequireNoError(t, a.admitOccupant(make(idleOccupant), limits, true))
	<-idle
}
