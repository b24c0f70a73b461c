package agent

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"decoysplice/internal/cluster/config"
	"decoysplice/internal/link"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

const fakeCommandTime = 80 * time.Millisecond

// fakeGuest implements vm.Machine and backend.
type fakeGuest struct {
	table      *leaseTable
	host       *hostState
	resetCount atomic.Int64
	// refusesSessions lasts until a reset.
	refusesSessions atomic.Bool
}

func (g *fakeGuest) Reset(context.Context) (context.Context, error) {
	g.resetCount.Add(1)
	g.refusesSessions.Store(false)
	return context.Background(), nil
}

func (*fakeGuest) Close() error { return nil }

func (g *fakeGuest) monitorHost(ctx context.Context) {
	g.table.setReady(g.host, true)
	<-ctx.Done()
	g.table.setReady(g.host, false)
}

func (g *fakeGuest) openSession(*lease, link.OpenRequest) (protocol.Conn, error) {
	if g.refusesSessions.Load() {
		return nil, errors.New("out of memory")
	}
	return &fakeShell{}, nil
}

// fakeShell answers each Read after fakeCommandTime.
type fakeShell struct{ channel uint32 }

func (s *fakeShell) Write(inputs ...protocol.Message) error {
	s.channel = inputs[0].Channel
	return nil
}

func (s *fakeShell) Read() (protocol.Message, error) {
	time.Sleep(fakeCommandTime)
	return protocol.Message{Channel: s.channel, Kind: shell.KindData, Data: []byte("Linux\n"), Flags: protocol.End}, nil
}

func (*fakeShell) Close() error { return nil }

func startFakeGuest(t *testing.T) *fakeGuest {
	g := &fakeGuest{table: newLeaseTable(returnTTL), host: newHostState(config.DecoyHost{
		VM: &config.VM{Lifetime: time.Hour, DrainTimeout: time.Hour}, Decoys: []config.Decoy{{Name: "decoy", Tier: protocol.Full}},
	})}
	g.host.backend, g.host.contained = g, true
	g.table.setHosts([]*hostState{g.host})
	supervisor := newVMSupervisor(g.table, g.host, Options{GracePeriod: 30 * time.Second})
	supervisor.machine = g
	t.Cleanup(startWorker(t.Context(), supervisor.run))
	g.expectResetCountAfter(t, time.Second, 1)
	return g
}

func (g *fakeGuest) expectResetCountAfter(t *testing.T, delay time.Duration, expected int64) {
	t.Helper()
	time.Sleep(delay)
	if count := g.resetCount.Load(); count != expected {
		t.Fatalf("%d resets, expected %d", count, expected)
	}
}

func (g *fakeGuest) getLoad() link.Load {
	status, _ := g.table.buildStatus()
	return status.Loads["decoy"]
}

func TestGuestIsResetAfterItsLifetimeAndItsLastVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startFakeGuest(t)
		held := grantLease(t, g.table, newRequest(1))
		g.table.retainSlot(held)
		g.expectResetCountAfter(t, time.Hour, 1)
		if load := g.getLoad(); !load.IsResetDue || load.Speed.CommandTime != fakeCommandTime {
			t.Errorf("the load is %+v, expected a drain and the command time %s", load, fakeCommandTime)
		}
		g.table.releaseLease(held)
		g.expectResetCountAfter(t, returnTTL-time.Second, 1)
		g.expectResetCountAfter(t, 5*time.Second, 2)
	})
}

func TestDrainTimeoutEndsTheRemainingVisits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startFakeGuest(t)
		held := grantLease(t, g.table, newRequest(1))
		g.expectResetCountAfter(t, 2*time.Hour+time.Minute, 2)
		if held.ctx.Err() == nil {
			t.Error("a lease outlived the reset")
		}
	})
}

func TestGuestThatRunsNoCommandIsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startFakeGuest(t)
		g.refusesSessions.Store(true)
		g.expectResetCountAfter(t, (failedProbeLimit-1)*probeInterval, 1)
		g.expectResetCountAfter(t, 2*probeInterval, 2)
	})
}
